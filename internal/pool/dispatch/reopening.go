package dispatch

import (
	"cmp"
	"slices"
)

// An agent runs what it was drawn for before any fresh work, so that few blocks are ever half done. A million reopened
// blocks would therefore stop all other jobs, if all had tasks. So on a busy pool they leave their backlogs only as fast
// as a share of the fleet can run them. Their draws are as fair as any: only the time of each is put off.

const (
	// While jobs run, the rechecks of all ended jobs have recheckShare of the fleet between them, and whatever is idle.
	recheckShare = 1.0 / 8
	// Otherwise they keep idleRechecks open for each slot. More would only stand in the next job's way.
	idleRechecks = 2
)

// rechecking is what the rechecks of all ended jobs have in common.
type rechecking struct {
	// credit is in seconds of work. open counts their tasks, but for those that find nobody, and may wait for days.
	credit float64
	open   int
}

// fundReopening gives the backlogs their shares of some seconds. A recheck has that of a job which waits for it, besides its part of the pool's.
func (d *Dispatcher) fundReopening(works []*work, elapsed float64) {
	const mostOfOneJob = 0.5 // its analyst's other jobs may be the ones with fresh work
	census, r := &d.everyone.census, &d.rechecking
	fund := func(credit *float64, share, seconds float64) {
		*credit = min(*credit+share*census.capacity*seconds, share*census.capacity*max(seconds, retryInterval))
	}
	fund(&r.credit, recheckShare+census.idleShare, elapsed)
	r.open = d.total.rechecks
	for _, w := range works {
		share := min(w.analyst.Fraction(), mostOfOneJob)
		if !w.job.Running() {
			share = 0
		}
		if w.lender != nil && !w.lender.retired {
			share = w.lender.analyst.Fraction()
		}
		fund(&w.backlog.credit, share, max(elapsed, d.now-w.tendedAt))
	}
}

// hasRoomToReopen reports whether another block of the job's backlog may have a task.
func (d *Dispatcher) hasRoomToReopen(w *work) bool {
	switch q := &w.backlog; {
	case d.pace.isSpent(): // its votes come from the same budget as a fresh block's, and an old block is often far smaller
		return false
	case q.open >= max(minReopened, reopenedPerSlot*w.roster.census.slots), w.fillsSlots(q.open-len(w.waiting), reopenedPerSlot*w.roster.census.slots):
		return false
	case q.credit > 0:
		return true
	case w.job.Running():
		return !d.anyUncut || !d.othersHaveFreshWork(w)
	case d.total.busy > 0:
		return d.rechecking.credit > 0
	}
	return !w.fillsSlots(d.rechecking.open, idleRechecks*d.everyone.census.slots)
}

func (d *Dispatcher) othersHaveFreshWork(w *work) bool {
	return slices.ContainsFunc(d.shares.All(), func(a *account) bool {
		return slices.ContainsFunc(a.Party.inTurn, func(other *work) bool { return other != w && other.hasFreshWork() })
	})
}

// fillsSlots reports whether so many of the job's tasks keep some slots at work. Short ones spend most of their time on the way.
func (w *work) fillsSlots(tasks, slots int) bool {
	needed := float64(max(slots, 1))
	if w.outlook.shardTime > 0 {
		needed = min(needed*(1+latency/w.outlook.shardTime), max(needed, minReopened))
	}
	return float64(tasks) >= needed
}

// countAsReopened follows a task's first draw.
func (d *Dispatcher) countAsReopened(t *task) {
	if t.Waived() || t.place < 0 {
		return
	}
	q, ended := &t.work.backlog, !t.work.job.Running()
	t.fromBacklog, q.open = true, q.open+1
	if t.waiting {
		return
	}
	switch work := cmp.Or(t.seconds(), d.lastCost) * float64(t.missing); {
	case q.credit > 0:
		q.credit -= work
	case ended && d.total.busy > 0:
		d.rechecking.credit -= work
	}
	if ended {
		d.rechecking.open++
	}
}

// leaveBacklog lets another block of the backlog have a task.
func (t *task) leaveBacklog() {
	if t.fromBacklog {
		t.fromBacklog = false
		t.work.backlog.open--
	}
}
