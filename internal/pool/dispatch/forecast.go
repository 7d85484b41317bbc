package dispatch

import (
	"cmp"
	"math"
)

const (
	// A lease of unknown cost is overdue within maxBlindPatience seconds, and past that
	// each copy of it blindBackOff times later, so that a shard of hours gets only a few.
	minBlindPatience, maxBlindPatience, blindBackOff = 2, 30, 8
	// No hint makes that longer than maxHintedPatience.
	maxHintedPatience = 600
	// What is overdue is expected to need overdueFactor times as long again as it is overdue.
	overdueFactor = 8
)

var never = math.Inf(1)

func (a *agent) capacity() float64 { return a.SpeedNow() * float64(a.Slots()) }

// expects returns how long the task should take the agent, once it has started.
// A block's shards spread over the slots, but it lasts as long as its longest.
func (a *agent) expects(t *task) float64 {
	return t.seconds() * t.serialShare(a.Slots()) / a.SpeedNow()
}

func (t *task) serialShare(slots int) float64 {
	if t.span.Level == 0 {
		return 1
	}
	return max(t.longestShare, 1/float64(min(t.span.Size(), uint64(slots))))
}

// ran returns how long a lease has run. It is negative if the lease has not started.
func (d *Dispatcher) ran(l *lease) float64 {
	a, until := l.agent, d.now
	if a.Connected() {
		until = min(until, a.stoppedAt)
	}
	if l.standsAside() && l.task.work.outlook.shardTime > 0 { // with no time to go by, a long load must seem overdue too
		until = min(until, max(a.loadingSince, l.sentAt))
	}
	return until - l.startedAt
}

// slack returns after how many times its expected time a run of the task is overdue, or zero if nothing is expected.
func (t *task) slack() float64 {
	switch {
	case t.measured > 0:
		return knownSlack
	case t.meanSeconds() > 0:
		return unknownSlack
	}
	return 0
}

// overdueBy returns how long ago a running lease should have ended at the latest.
func (d *Dispatcher) overdueBy(l *lease, expected float64) float64 {
	t, patience := l.task, expected*l.task.slack()
	if expected == 0 {
		patience = t.blindPatience(l.agent)
	}
	// Each lease that is late already lengthens it, since the shard may simply be a long one.
	for _, other := range t.leases {
		switch {
		case !other.late || other == l:
		case expected == 0 && patience >= d.tuning.spedUp(maxBlindPatience):
			patience *= blindBackOff
		case other.agent.stoppedAt == never:
			patience *= 2
		}
	}
	return d.ran(l) - patience - latency
}

// blindPatience goes by the job's hint, or else by whatever times it has had, though they are too few for a mean.
// With neither, silence on many blocks shows that they are long, but on a few it shows nothing.
func (t *task) blindPatience(a *agent) float64 {
	tuning := t.work.tuning
	least, most := tuning.spedUp(minBlindPatience), tuning.spedUp(maxBlindPatience)
	switch w := t.work; {
	case w.costs.hint > 0:
		work := max(w.costs.hint, w.costs.all.value) * float64(t.span.Size()) * t.slowdown()
		return max(least, min(unknownSlack*work*t.serialShare(a.Slots())/a.timedSpeed, tuning.spedUp(maxHintedPatience)))
	case w.costs.all.count == 0 && !w.nearlyEmpty():
		return most
	default:
		return max(least, min(w.costs.all.value/w.roster.census.medianSpeed*maxCostSurprise, most))
	}
}

// nearlyEmpty reports whether so few of the job's blocks are open that copies of them cost next to nothing.
func (w *work) nearlyEmpty() bool { return len(w.tasks) < minTimings }

// remaining returns how much longer a running lease should take, once its agent works.
func (d *Dispatcher) remaining(l *lease) float64 {
	expected, ran := l.agent.expects(l.task), d.ran(l)
	if ran > expected {
		if overdue := d.overdueBy(l, expected); overdue > 0 {
			return lastStretch*ran + overdueFactor*overdue
		}
	}
	return timeLeft(expected, ran)
}

// timeLeft returns how much longer a run that is not overdue should take.
func timeLeft(expected, ran float64) float64 {
	return max(expected-max(ran, 0), lastStretch*max(expected, ran))
}

// A workload sums up the leases that an agent holds, so that a draw can weigh the agent without reading them.
// [Dispatcher.startNext] works it out afresh whenever they change.
type workload struct {
	// Its running leases fill busySlots, or could use more, and book so much memory.
	busySlots int
	booked    uint64
	// aside counts those that wait for a load.
	aside int
	// The work of those that have not started, and of the urgent among them.
	waitingWork, urgentWork float64
	// When the lease began that should end first, and how long it should take. From overdueAt on, all that run are overdue.
	firstBegan, firstTakes, overdueAt float64
}

func (a *agent) noteRunning(l *lease, now float64) {
	if l.standsAside() {
		a.aside++
		return
	}
	takes := l.work / a.SpeedNow() / float64(l.width())
	due := l.startedAt + float64(l.slack)*takes + latency
	if l.slack == 0 { // its cost was not known
		takes, due = 0, never
	}
	if a.busySlots == 0 || timeLeft(takes, now-l.startedAt) < timeLeft(a.firstTakes, now-a.firstBegan) {
		a.firstBegan, a.firstTakes = l.startedAt, takes
	}
	a.busySlots, a.booked, a.overdueAt = a.busySlots+l.width(), a.booked+l.memory*uint64(l.width()), max(a.overdueAt, due)
}

func (a *agent) noteWaiting(l *lease) {
	a.waitingWork += l.work
	if l.urgent {
		a.urgentWork += l.work
	}
}

// reweigh brings the agent's workload up to date with what has been learnt of its tasks since they were sent.
func (d *Dispatcher) reweigh(a *agent) {
	for _, l := range a.held {
		l.work, l.slack = cmp.Or(l.task.seconds(), l.work), float32(l.task.slack())
	}
	d.startNext(a)
}

// isStalled reports whether the agent has stopped answering: it is full, and all that it runs is overdue.
func (d *Dispatcher) isStalled(a *agent) bool { return a.busySlots >= a.Slots() && d.now > a.overdueAt }

// firstEnd returns how much longer the first of the agent's running leases should take, once it works.
func (d *Dispatcher) firstEnd(a *agent) float64 {
	until := min(d.now, a.stoppedAt)
	return timeLeft(a.firstTakes, until-a.firstBegan) + overdueFactor*max(until-a.overdueAt, 0)
}

// firstFreeSlot returns in how many seconds the agent could start a lease that was first in its line.
func (d *Dispatcher) firstFreeSlot(a *agent) float64 {
	if a.busySlots < a.Slots() {
		return d.absence(a)
	}
	return d.absence(a) + d.firstEnd(a)
}

// absence returns how much longer an agent should stay paused or away.
func (d *Dispatcher) absence(a *agent) float64 {
	switch gone := d.now - a.stoppedAt; {
	case gone < 0:
		return 0
	case a.Connected():
		return d.usualPause.left(gone)
	default:
		return max(usual{seconds: ReconnectSeconds}.left(gone), gone)
	}
}

// holdUp returns how much longer the agent could start nothing of the job, even in a free slot.
//
// Whatever makes [Dispatcher.fill] keep a lease back must show here, and grow while it lasts. Otherwise two agents
// that never answer could each be owed the other's late leases, which would seem about to start for ever.
func (d *Dispatcher) holdUp(a *agent, w *work) float64 {
	seconds := d.loadLeft(a, w)
	if a.busySlots < a.Slots() && !a.hasSpareMemory(w.contract.MemoryBytes) {
		seconds += d.firstEnd(a)
	}
	if a.isBackedUp() {
		seconds += overdueFactor * max(d.now-a.uncounted[0].startedAt-valuePatience, 0)
	}
	return seconds
}

// stepsToQueue is what a draw pays to consider the agent.
func (a *agent) stepsToQueue() float64 { return float64(4 + 2*len(a.held)) }

// finishOn returns in how many seconds the agent would have done some work of a task. It runs the longest of
// what it is owed first. So a new lease must be in time itself, and must leave all the others in time too.
func (d *Dispatcher) finishOn(a *agent, t *task, work float64) float64 {
	wait, own := d.holdUp(a, t.work)+d.firstFreeSlot(a), work*t.serialShare(a.Slots())/a.SpeedNow()
	if !t.urgent() {
		return wait + a.waitingWork/a.capacity() + max(own, (a.owedWork+work)/a.capacity())
	}
	ahead := a.urgentWork
	for i := 0; i < len(a.owed) && a.owed[i].urgent; i++ {
		if !a.owed[i].givesWayTo(t) {
			ahead += a.owed[i].work
		}
	}
	return wait + ahead/a.capacity() + own
}

// likelySeconds returns the work to allow for, in a further run of the task. A run that has outlasted its
// estimate may have met a long shard.
func (d *Dispatcher) likelySeconds(t *task) float64 {
	seconds := t.seconds()
	for _, l := range t.leases {
		if l.running() && l.agent.Connected() {
			done := d.ran(l) * l.agent.SpeedNow()
			if t.measured > 0 {
				done = min(done, 2*t.measured)
			}
			seconds = max(seconds, done)
		}
	}
	return seconds
}
