package dispatch

import (
	"math"
	"slices"
)

const (
	// Every agent is visited patrolsPerHorizon times in what is left of a job, but at
	// most patrolsPerShard times in a shard's time, and within these bounds in seconds.
	patrolsPerHorizon, patrolsPerShard = 8, 4
	minPatrolPeriod, maxPatrolPeriod   = 0.02, 2
	// maxVisitsPerSecond keeps patrols to a small part of one core, however large the fleet.
	maxVisitsPerSecond = 100_000
	// A lease is moved or copied only to an agent that would need under worthMoving of its remaining time.
	worthMoving = 0.8
)

func (d *Dispatcher) patrolPeriod() float64 {
	period := float64(maxPatrolPeriod)
	for _, w := range d.work {
		if cost := w.shardTime(); cost > 0 {
			period = min(period, max(cost/patrolsPerShard, d.horizon(w)/patrolsPerHorizon))
		} else {
			period = min(period, max(retryInterval, (d.now-w.lastCut)/patrolsPerShard))
		}
	}
	return max(period, minPatrolPeriod, float64(len(d.everyone.agents))/maxVisitsPerSecond)
}

// patrol visits the agents in turn, and those that have just gone. That takes the place of a timer for each lease.
func (d *Dispatcher) patrol(elapsed float64) {
	attached, all := len(d.everyone.agents), len(d.everyone.agents)+len(d.away)
	d.patrolDebt = min(d.patrolDebt+elapsed/d.patrolPeriod()*float64(all), float64(all))
	for ; d.patrolDebt >= 1; d.patrolDebt-- {
		if d.patrolNext = (d.patrolNext + 1) % all; d.patrolNext < attached {
			d.visit(d.everyone.agents[d.patrolNext])
		} else {
			d.visit(d.away[d.patrolNext-attached])
		}
	}
}

// visit finds the agent's leases that would hold their jobs up, and gives it more if it has room.
func (d *Dispatcher) visit(a *agent) {
	for _, l := range slices.Backward(a.uncounted) {
		if !l.late && d.now-l.startedAt > valuePatience {
			l.late = true
			d.supply(l.task)
		}
	}

	var space [8]*lease
	queue := append(append(space[:0], a.held...), a.owed...)
	ahead := 0.0 // seconds until a slot is free
	for _, l := range queue {
		if l.state != held && l.state != owed {
			continue
		}
		if l.running() && l.task.seconds() == 0 {
			l.charge(max(l.charged, (d.now-l.startedAt)*a.speed))
		}
		seconds := d.remaining(l)
		finish := seconds
		switch {
		case l.running():
		case l.urgent && l.state == owed:
			finish = d.wait(a, true)
		default:
			finish += ahead
		}
		if !d.rescue(l, finish) {
			ahead += seconds / float64(max(a.Capacity.Slots, 1))
		}
	}
	d.fill(a)
}

// rescue draws another agent for a lease that would finish too late. A running
// lease goes on, and the first answer wins. It reports whether the lease is gone.
func (d *Dispatcher) rescue(l *lease, finish float64) (moved bool) {
	t := l.task
	if t.side || l.late {
		return false
	}
	if t.span.Start > t.work.runsTo() {
		d.reassign([]*lease{l})
		return true
	}
	if t.seconds() == 0 {
		if t.work.uncut.shards > 0 || !d.blindlyOverdue(l.agent) {
			return false
		}
		finish = math.Inf(1)
	}
	worthwhile := worthMoving*finish - d.tuning.Latency.Seconds()/2
	if d.samples > maxSamplesAtOnce/2 || t.seconds() > 0 && (finish <= d.allowed(t) || d.atBest(t) > worthwhile) {
		return false
	}

	other := d.choose(t)
	// With no cost to go by, many copies are worth only agents that have nothing to do.
	onlyIdle := t.seconds() == 0 && !t.work.nearlyEmpty()
	if other.agent == nil || other.finish > worthwhile || onlyIdle && len(other.agent.held) >= other.agent.Capacity.Slots {
		d.samples += vainRescueSamples
		return false
	}
	if moved = !l.running(); moved {
		d.withdraw(l)
	} else {
		l.late = true
	}
	d.owe(other, t)
	d.supply(t)
	return moved
}

func (d *Dispatcher) blindlyOverdue(a *agent) bool {
	return slices.ContainsFunc(a.held, func(l *lease) bool { return l.running() && d.overdueBy(l) > 0 })
}
