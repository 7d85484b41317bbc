package dispatch

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
)

const (
	minCheckPeriod = 0.02
	// A visit that has begun may take stepsToFinish more than its straggler check has left.
	stepsToFinish = 4096
	// valuePatience is how many seconds an answer may take to be counted, with its value.
	valuePatience = 10
)

// checkPeriod returns how often the job's leases should be looked at: the nearer its end, the more often.
func (d *Dispatcher) checkPeriod(w *work) float64 {
	o := &w.outlook
	switch {
	case o.shardTime == 0 && w.nearlyEmpty():
		return minBlindPatience / checksPerShard
	case o.shardTime == 0:
		return max(retryInterval, (d.now-w.lastCut)/checksPerShard)
	}
	period := min(o.horizon, o.deadline) / checksPerHorizon
	if w.early.isInForce() {
		period /= earlyChecks
	}
	return max(o.shardTime/checksPerShard, period, minCheckPeriod)
}

// checkStragglers goes round a job's tasks, and visits the agents that have them. That takes the place of a timer for each lease.
func (d *Dispatcher) checkStragglers(w *work, elapsed float64, maxSteps float64) {
	period, all := d.checkPeriod(w), float64(len(w.tasks))
	w.checksDue = min(w.checksDue+all*elapsed/period, all)
	if d.pace.yields {
		return
	}
	d.pace.stepLimit = d.pace.steps + maxSteps
	defer func() { d.pace.stepLimit = never }()
	for ; w.checksDue >= 1 && len(w.tasks) > 0 && d.pace.steps <= d.pace.stepLimit; w.checksDue-- {
		w.nextToCheck = (w.nextToCheck + 1) % len(w.tasks)
		if w.nextToCheck%prefetch.Batch == 0 {
			prefetchHolders(w.tasks[w.nextToCheck:min(w.nextToCheck+prefetch.Batch, len(w.tasks))])
		}
		t := w.tasks[w.nextToCheck]
		d.pace.steps++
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
	prefetchLine(line)
	d.reweigh(a)
	absence, ahead := d.absence(a), 0.0
	firstFree := d.firstFreeSlot(a)
	for _, l := range line {
		d.pace.steps++
		switch {
		case l.running():
			if l.task.seconds() == 0 {
				l.charge(max(l.charged, d.ran(l)*a.SpeedNow()))
			}
			d.rescue(l, absence+d.loadLeft(a, l.task.work)+d.remaining(l))
		case l.state != held && l.state != owed:
		case l.urgent:
			d.rescue(l, d.holdUp(a, l.task.work)+firstFree+a.expects(l.task))
		default:
			d.rescue(l, d.holdUp(a, l.task.work)+firstFree+ahead/a.capacity()+a.expects(l.task))
			if l.state != ended {
				ahead += l.work
			}
		}
	}
	d.wantFill(a)
}

// CheckAbsence is for simulators, and reports whether a worker that has gone still has leases, and whether a block counts on one of them.
// It names a block that does so long after a machine that works could have had it.
func (d *Dispatcher) CheckAbsence(id ledger.WorkerID) (hasLeases, isAwaited bool, err error) {
	a := d.agent(id)
	if a == nil || a.Connected() || !d.started {
		return false, false, nil
	}
	for _, l := range slices.Concat(a.held, a.owed) {
		t, w := l.task, l.task.work
		if hasLeases = true; l.late || t.side || w.retired {
			continue
		}
		isAwaited = true
		slowest := 0.0
		for _, other := range w.roster.census.panel {
			slowest = max(slowest, d.finishOn(other, t, d.workToPlace(t)))
		}
		limit := w.outlook.longest + 2*d.checkPeriod(w) + t.retryPeriod(d.workToPlace(t)) + slowest/overdueFactor
		if gone := d.now - a.stoppedAt; gone > limit+checkOfAbsent {
			return true, true, fmt.Errorf("%v of job %d waits for worker %d, which has been gone for %.0f s", t.span, w.id, id, gone)
		}
	}
	return hasLeases, isAwaited, nil
}
