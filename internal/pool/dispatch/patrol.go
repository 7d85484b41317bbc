package dispatch

import "slices"

const (
	minPatrolPeriod = 0.02
	// A visit that has begun may take stepsToFinish more than its patrol has left.
	stepsToFinish = 4096
	// valuePatience is how many seconds an answer may take to be counted, with its value.
	valuePatience = 10
)

// patrolPeriod returns how often the job's leases should be looked at: the nearer its end, the more often.
func (d *Dispatcher) patrolPeriod(w *work) float64 {
	o := &w.outlook
	switch {
	case o.shardTime == 0 && w.nearlyEmpty():
		return minBlindPatience / patrolsPerShard
	case o.shardTime == 0:
		return max(retryInterval, (d.now-w.lastCut)/patrolsPerShard)
	}
	period := min(o.horizon, o.deadline) / patrolsPerHorizon
	if w.early.end > 0 {
		period /= earlyPatrols
	}
	return max(o.shardTime/patrolsPerShard, period, minPatrolPeriod)
}

// patrol goes round a job's tasks, and visits the agents that have them. That takes the place of a timer for each lease.
func (d *Dispatcher) patrol(w *work, elapsed float64, maxSteps float64) {
	period, all := d.patrolPeriod(w), float64(len(w.tasks))
	w.patrolDebt = min(w.patrolDebt+all*elapsed/period, all)
	if d.pace.yields {
		return
	}
	d.stepLimit = d.steps + maxSteps
	defer func() { d.stepLimit = never }()
	for ; w.patrolDebt >= 1 && len(w.tasks) > 0 && d.steps <= d.stepLimit; w.patrolDebt-- {
		w.patrolNext = (w.patrolNext + 1) % len(w.tasks)
		d.prefetchPatrol(due(d, w.tasks, w.patrolNext), d.now-period*0.9)
		t := w.tasks[w.patrolNext]
		d.steps++
		for i := 0; i < len(t.leases); i++ {
			if a := t.leases[i].agent; d.now-a.visitedAt >= period*0.9 {
				d.visit(a)
			}
		}
		d.stopAwaitingTheAbsent(t)
	}
}

// visit finds the agent's leases that would hold their jobs up, and has others take them.
func (d *Dispatcher) visit(a *agent) {
	d.shed(a)
	a.visitedAt = d.now
	for _, l := range slices.Backward(a.uncounted) {
		if !l.late && d.now-l.startedAt > valuePatience {
			l.late = true
			d.supply(l.task)
		}
	}

	var space [32]*lease
	line := append(append(space[:0], a.held...), a.owed...)
	absence, ahead := d.absence(a), 0.0
	firstFree := d.firstFreeSlot(a)
	for _, l := range line {
		switch d.steps++; {
		case l.running():
			if l.task.seconds() == 0 {
				l.charge(max(l.charged, d.ran(l)*a.speed))
			}
			d.rescue(l, absence+d.loadLeft(a, l.task.work)+d.remaining(l))
		case l.state != held && l.state != owed:
		case l.urgent:
			d.rescue(l, d.holdUp(a, l.task.work)+firstFree+a.expects(l.task))
		case !d.rescue(l, d.holdUp(a, l.task.work)+firstFree+ahead/a.capacity()+a.expects(l.task)):
			ahead += l.work
		}
	}
	d.fill(a)
}

// rescue draws another agent for a lease that would finish too late. A running
// lease goes on, and the first answer wins. It reports whether the lease is gone.
func (d *Dispatcher) rescue(l *lease, finish float64) (moved bool) {
	t, w := l.task, l.task.work
	blind := w.outlook.horizon == never
	switch {
	case t.side:
		return d.dropIfAbandoned(l)
	case t.span.Start > w.runsTo():
		d.reassign([]*lease{l})
		return true
	case blind && (w.uncut.shards > 0 || !d.blindlyOverdue(l.agent)):
		return false
	case blind:
		finish = never
	case finish <= t.allowed(0): // as most are, which saves a look at the task's other runs
		return false
	}
	if l.late || d.now < t.rescueAt || d.steps > d.stepLimit+stepsToFinish {
		return false
	}
	work := d.likelySeconds(t)
	if !blind && finish <= t.allowed(work) {
		return false
	}
	worthwhile := finish - latency/2
	if l.running() && t.runsAreCheap(work) && !t.holdsUpEarlyLook() && !d.hasSpare(t) {
		worthwhile *= worthHedging
	}
	if !blind && !d.worthADraw(t, work, finish, worthwhile) {
		return false
	}

	if blind {
		l.agent.doubt()
	}
	l.late = true // so that another machine of its owner may be drawn
	other := d.choose(t)
	if other.Machine() == nil && l.agent.stoppedAt != never {
		d.supply(t) // which searches harder, and goes on trying
		return false
	}
	// With no cost to go by, many copies are worth only agents that have nothing to do.
	onlyIdle := blind && !w.nearlyEmpty()
	var b *agent
	if other.Machine() != nil {
		b = d.agentOf(other.Machine())
	}
	if b == nil || d.finishOn(b, t, d.workToPlace(t)) > worthwhile || blind && d.blindlyOverdue(b) || onlyIdle && b.busySlots >= b.slots {
		t.passOver(other)
		l.late, t.rescueAt = false, d.now+min(finish, max(t.atBest(work), minBlindPatience*latency))/2
		return false
	}
	if moved = !l.running() || !l.agent.attached; moved {
		d.withdraw(l)
	}
	d.owe(other, t)
	d.supply(t)
	return moved
}

// hasSpare reports whether a late lease of the task may yet stand in for another.
func (d *Dispatcher) hasSpare(t *task) bool {
	return slices.ContainsFunc(t.leases, func(l *lease) bool {
		return l.late && l.running() && l.agent.stoppedAt == never && d.overdueBy(l, l.agent.expects(t)) <= 0
	})
}

// worthADraw reports whether a draw is likely to find an agent that would end a run of the task within some seconds.
// One in vain costs looks. When the whole fleet is late, as behind a slow leader, all would be.
func (d *Dispatcher) worthADraw(t *task, work, finish, within float64) bool {
	share := t.work.roster.census.shareWithin(t, work, within)
	if t.firstIndex == 0 || len(t.passedOver) > 0 && t.runsAreCheap(work) {
		return share > 0
	}
	return share*float64(drawTries) >= 1 && (t.Affordable() || finish > d.worthAThirdVote(t, work))
}

// dropIfAbandoned ends a side task whose agent has gone. Nobody else is drawn for it.
func (d *Dispatcher) dropIfAbandoned(l *lease) bool {
	abandoned := d.now-l.agent.stoppedAt > ReconnectSeconds && (!l.agent.attached || !l.running())
	if abandoned {
		d.withdraw(l)
	}
	return abandoned
}

func (d *Dispatcher) blindlyOverdue(a *agent) bool {
	return d.now-a.stoppedAt > ReconnectSeconds ||
		slices.ContainsFunc(a.held, func(l *lease) bool { return l.running() && d.overdueBy(l, a.expects(l.task)) > 0 })
}
