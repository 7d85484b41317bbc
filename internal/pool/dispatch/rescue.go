package dispatch

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/trust"
)

// rescue draws another agent for a lease that would end too late, in so many seconds. A running lease goes on, and the first answer wins.
func (d *Dispatcher) rescue(l *lease, finish float64) {
	switch t := l.task; {
	case t.side: // nobody else is drawn for those
		if d.now-l.agent.stoppedAt > ReconnectSeconds && (!l.agent.Connected() || !l.running()) {
			d.withdraw(l)
		}
	case t.span.Start > t.work.runsTo():
		d.reassign([]*lease{l})
	case l.isSpareSeat(), l.grant.IsSeat() && t.awaitsPanel():
		d.watchSeat(l, finish)
	case l.late || d.now < l.rescueAt || d.pace.steps > d.pace.stepLimit+stepsToFinish:
	case finish > t.allowed(0) && (t.work.outlook.shardTime > 0 || d.seemsLost(l, finish)):
		d.rescueIfWorthIt(l, finish)
	}
}

// seemsLost stands in for the deadline of a job whose cost is not known. All of its runs may simply be long, so only
// a few can be overdue at a time. Copies of those cost next to nothing, and their times give the others a deadline.
func (d *Dispatcher) seemsLost(l *lease, finish float64) bool {
	switch a, w := l.agent, l.task.work; {
	case w.uncut.shards > 0 || w.job.Order().Abreast && d.shardsBehind(w) > 0: // it is far from its end
		return !a.Connected() && d.now-a.stoppedAt > max(d.tuning.spedUp(maxBlindPatience), ReconnectSeconds)
	case a.stoppedAt != never:
		return d.now-a.stoppedAt > ReconnectSeconds
	case l.running():
		return l.task.place < minTimings && d.overdueBy(l, a.expects(l.task)) > 0
	default:
		return a.isInDoubt() || finish > l.task.blindPatience(a)
	}
}

// mustAwaitItsDraw gives those who were last drawn for a block time to run it, once it has had its choice of candidates.
// Until then only those candidates may rescue it. It goes by an ordinary block, since a gambler can claim any time for its own.
// An urgent lease is not sent while another waits for the slot, and its time counts only from then on.
func (l *lease) mustAwaitItsDraw(now float64) bool {
	const patience = 2
	t, census, since := l.task, &l.task.work.roster.census, l.task.drawnAt
	if l.urgent {
		since = max(since, l.sentAt)
	}
	usual := t.meanSeconds() / min(float64(t.span.Size()), math.Floor(census.meanSlots)) / census.medianSpeed
	return now < since+patience*usual && t.HasHadItsChoice()
}

func (d *Dispatcher) rescueIfWorthIt(l *lease, finish float64) {
	t, work, within := l.task, d.likelySeconds(l.task), finish-latency/2
	if finish <= t.allowed(work) {
		return
	}
	if l.running() && t.runsAreCheap(work) && !t.holdsUpEarlyLook() && !d.hasSpare(t) {
		within *= worthHedging
	}
	switch period := min(finish, t.retryPeriod(work)); {
	case l.agent.stoppedAt == never && l.mustAwaitItsDraw(d.now):
		d.replace(l, within, period, d.chooseAgain)
	case d.worthADraw(t, work, finish, within), d.isGone(l.agent) && len(t.work.roster.census.panel) == 0:
		d.replace(l, within, period, d.choose)
	}
}

func (d *Dispatcher) isGone(a *agent) bool {
	return !a.Connected() && d.now-a.stoppedAt > ReconnectSeconds
}

func (t *task) retryPeriod(work float64) float64 {
	return max(t.atBest(work), minBlindPatience*latency)
}

// replace chooses an agent to take a lease's place. If that one would not end within some seconds, the lease is left alone for half of a period.
func (d *Dispatcher) replace(l *lease, within, period float64, choose func(*task) trust.Grant) {
	t := l.task
	l.late = true // so that another machine of its owner may be drawn
	if l.running() && t.seconds() == 0 && d.overdueBy(l, 0) > 0 {
		l.agent.doubt()
	}
	other := choose(t)
	switch {
	case other.Machine() == nil && l.agent.stoppedAt != never:
		d.supply(t) // which searches harder, and goes on trying
	case other.Machine() == nil || d.finishOn(d.agentOf(other.Machine()), t, d.workToPlace(t)) > within:
		t.passOver(other)
		l.late, l.rescueAt = false, d.now+period/2
	default:
		if !l.agent.Connected() || !l.running() && !l.keepsItsPlace() {
			d.withdraw(l)
			t.passOver(l.grant) // its agent is paid for, and may be idle by the job's end
		}
		d.owe(other, t)
		d.supply(t)
	}
}

// keepsItsPlace reports whether a late lease that waits for a slot should stay, as a spare. On a busy pool its successor must
// wait for one too, and may well wait longer. That costs a second run, so it is only for a block that a job's end waits for.
func (l *lease) keepsItsPlace() bool {
	t := l.task
	return l.state == held && t.work.outlook.urgent && (t.work.nearlyEmpty() || t.HasHadItsChoice())
}

// hasSpare reports whether a late lease of the task may yet stand in for another.
func (d *Dispatcher) hasSpare(t *task) bool {
	return slices.ContainsFunc(t.leases, func(l *lease) bool {
		return l.late && l.running() && l.agent.stoppedAt == never && d.overdueBy(l, l.agent.expects(t)) <= 0
	})
}

// worthADraw reports whether a draw is likely to find an agent that would end a run of the task within some seconds.
// One in vain costs risk, and when the whole fleet is late, all would be. To ask the census's panel makes nobody a candidate.
func (d *Dispatcher) worthADraw(t *task, work, finish, within float64) bool {
	panel, needed := t.work.roster.census.panel, 1
	if t.firstIndex != 0 && (len(t.passedOver) == 0 || !t.runsAreCheap(work)) {
		if !t.Affordable() && finish <= d.worthAThirdVote(t, work) {
			return false
		}
		needed = (len(panel)-1)/drawTries + 1
	}
	for i := 0; i < len(panel) && needed > 0; i++ {
		if !d.isStalled(panel[i]) && d.finishOn(panel[i], t, work) <= within {
			needed--
		}
	}
	return needed == 0
}
