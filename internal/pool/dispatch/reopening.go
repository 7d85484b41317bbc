package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/reduce"
)

// An agent runs what it was drawn for before any fresh work, so that few blocks are ever half done. A million reopened
// blocks would therefore stop all other jobs, if all had tasks. So they wait in their backlogs, and only so many are
// open at a time as fill a share of the slots. Their draws are as fair as any: only the time of each is put off.

const (
	// While jobs run, the rechecks of all sealed jobs have recheckShare of the slots between them, and any that are idle.
	recheckShare = 1.0 / 8
	// Otherwise they have idleRechecks for each slot. More would only stand in the next job's way.
	idleRechecks = 2
	// A reopened block is taken to fill at most widestBlock slots.
	widestBlock = 4
)

// hasRoomToReopen reports whether another block of the job's backlog may have a task.
func (d *Dispatcher) hasRoomToReopen(w *work) bool {
	q := &w.backlog
	if q.open >= max(minReopened, reopenedPerSlot*w.roster.census.slots) {
		return false
	}
	if !w.job.Sealed() {
		return !d.othersHaveFreshWork(w) || q.slotsInUse(w) < d.slotsFor(w, min(w.analyst.fraction, 0.5))
	}
	share := float64(idleRechecks)
	if d.running > 0 {
		share = recheckShare + d.everyone.census.idleShare
	}
	lent := w.lender != nil && !w.lender.retired && q.slotsInUse(w) < d.slotsFor(w, w.lender.analyst.fraction)
	return lent || d.recheckSlots < d.slotsFor(w, share)
}

func (d *Dispatcher) othersHaveFreshWork(w *work) bool {
	return d.anyUncut && slices.ContainsFunc(d.work, func(other *work) bool { return other != w && other.hasFreshWork() })
}

// slotsFor returns how many slots' worth of a job's blocks keep a share of the fleet at work. Short ones spend most of their time on the way.
func (d *Dispatcher) slotsFor(w *work, share float64) float64 {
	const onTheWay = 2 * latency
	slots := max(share*float64(d.everyone.census.slots), 1)
	if w.outlook.shardTime > 0 {
		slots *= 1 + onTheWay/w.outlook.shardTime
	}
	return slots
}

// slotsInUse leaves out the tasks for which nobody can be drawn, since they may wait for days.
func (q *backlog) slotsInUse(w *work) float64 {
	return float64(q.slots) * float64(max(q.open-len(w.waiting), 0)) / float64(max(q.open, 1))
}

func slotsOf(span reduce.Block) int { return int(min(span.Size(), widestBlock)) }

// countRecheckSlots is for each tick. Until the next, [Dispatcher.countAsReopened] adds to it.
func (d *Dispatcher) countRecheckSlots() {
	d.recheckSlots = 0
	for _, w := range d.work {
		if w.job.Sealed() {
			d.recheckSlots += w.backlog.slotsInUse(w)
		}
	}
}

// countAsReopened follows a task's first draw.
func (d *Dispatcher) countAsReopened(t *task) {
	if t.Waived() || t.place < 0 {
		return
	}
	q := &t.work.backlog
	t.fromBacklog, q.open, q.slots = true, q.open+1, q.slots+slotsOf(t.span)
	if t.work.job.Sealed() && !t.waiting {
		d.recheckSlots += float64(slotsOf(t.span))
	}
}

// leaveBacklog lets another block of the backlog have a task.
func (t *task) leaveBacklog() {
	if q := &t.work.backlog; t.fromBacklog {
		t.fromBacklog, q.open, q.slots = false, q.open-1, q.slots-slotsOf(t.span)
	}
}
