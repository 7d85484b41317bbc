package dispatch

import "slices"

// rescue draws another agent for a lease that would end too late, in so many seconds. A running lease goes on, and the first answer wins.
func (d *Dispatcher) rescue(l *lease, finish float64) {
	switch t := l.task; {
	case t.side: // nobody else is drawn for those
		if d.now-l.agent.stoppedAt > ReconnectSeconds && (!l.agent.attached || !l.running()) {
			d.withdraw(l)
		}
	case t.span.Start > t.work.runsTo():
		d.reassign([]*lease{l})
	case l.late || d.now < t.rescueAt || d.pace.steps > d.pace.stepLimit+stepsToFinish:
	case t.mustAwaitItsDraw(d.now) && l.agent.stoppedAt == never:
	case t.work.outlook.horizon == never:
		d.rescueBlindly(l)
	case finish > t.allowed(0): // most are in time, which saves reading the task's other runs
		d.rescueIfWorthIt(l, finish)
	}
}

// mustAwaitItsDraw gives those who were last drawn for a block time to run it, once it has had its choice of candidates.
// That is never less than a block usually takes, since a gambler can claim that its own was short.
func (t *task) mustAwaitItsDraw(now float64) bool {
	const patience = 2
	return now < t.drawnAt+patience*max(t.seconds(), t.meanSeconds())/t.work.roster.census.medianSpeed && t.HasHadItsChoice()
}

func (d *Dispatcher) rescueIfWorthIt(l *lease, finish float64) {
	t, work, within := l.task, d.likelySeconds(l.task), finish-latency/2
	if finish <= t.allowed(work) {
		return
	}
	if l.running() && t.runsAreCheap(work) && !t.holdsUpEarlyLook() && !d.hasSpare(t) {
		within *= worthHedging
	}
	if d.worthADraw(t, work, finish, within) {
		d.replace(l, min(finish, t.retryPeriod(work)), func(b *agent) bool { return d.finishOn(b, t, d.workToPlace(t)) <= within })
	}
}

// rescueBlindly is for a job whose cost is not known. Many copies of its blocks are worth only agents that have nothing to do.
func (d *Dispatcher) rescueBlindly(l *lease) {
	t, w := l.task, l.task.work
	if w.uncut.shards == 0 && d.blindlyOverdue(l.agent) {
		retry := t.retryPeriod(d.likelySeconds(t))
		l.agent.doubt()
		d.replace(l, retry, func(b *agent) bool { return !d.blindlyOverdue(b) && (w.nearlyEmpty() || b.busySlots < b.slots) })
	}
}

func (t *task) retryPeriod(work float64) float64 {
	return max(t.atBest(work), minBlindPatience*latency)
}

// replace draws an agent to take a lease's place. If that one will not do, the task is left alone for half of a period.
func (d *Dispatcher) replace(l *lease, period float64, willDo func(*agent) bool) {
	t := l.task
	l.late = true // so that another machine of its owner may be drawn
	other := d.choose(t)
	switch {
	case other.Machine() == nil && l.agent.stoppedAt != never:
		d.supply(t) // which searches harder, and goes on trying
	case other.Machine() == nil || !willDo(d.agentOf(other.Machine())):
		t.passOver(other)
		l.late, t.rescueAt = false, d.now+period/2
	default:
		if !l.running() || !l.agent.attached {
			d.withdraw(l)
		}
		d.owe(other, t)
		d.supply(t)
	}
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

func (d *Dispatcher) blindlyOverdue(a *agent) bool {
	return d.now-a.stoppedAt > ReconnectSeconds ||
		slices.ContainsFunc(a.held, func(l *lease) bool { return l.running() && d.overdueBy(l, a.expects(l.task)) > 0 })
}
