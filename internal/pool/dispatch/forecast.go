package dispatch

import (
	"math"
	"slices"
)

const (
	// A lease of unknown cost is overdue within maxBlindPatience seconds, and past that
	// each copy of it blindBackOff times later, so that a shard of hours gets only a few.
	minBlindPatience, maxBlindPatience, blindBackOff = 2, 30, 8
	// What is overdue is expected to need overdueFactor times as long again as it is overdue.
	overdueFactor = 8
)

var never = math.Inf(1)

func (a *agent) capacity() float64 { return a.speed * float64(a.slots) }

// expects returns how long the task should take the agent, once it has started.
// A block's shards spread over the slots, but it lasts as long as its longest.
func (a *agent) expects(t *task) float64 { return t.seconds() * t.serialShare(a.slots) / a.speed }

func (t *task) serialShare(slots int) float64 {
	if t.span.Level == 0 {
		return 1
	}
	return max(t.longestShare, 1/float64(min(t.span.Size(), uint64(slots))))
}

// ran returns how long a lease has run. It is negative if the lease has not started.
func (d *Dispatcher) ran(l *lease) float64 {
	a, until := l.agent, d.now
	if a.attached {
		until = min(until, a.stoppedAt)
	}
	if l.standsAside() && l.task.work.outlook.shardTime > 0 { // with no time to go by, a long load must seem overdue too
		until = min(until, max(a.loadingSince, l.sentAt))
	}
	return until - l.startedAt
}

// overdueBy returns how long ago a running lease should have ended at the latest.
func (d *Dispatcher) overdueBy(l *lease, expected float64) float64 {
	t, patience := l.task, expected*knownSlack
	switch {
	case expected == 0:
		patience = t.work.blindPatience()
	case t.measured == 0:
		patience = expected * unknownSlack
	}
	// Each lease that is late already lengthens it, since the shard may simply be a long one.
	for _, other := range t.leases {
		switch {
		case !other.late || other == l:
		case expected == 0 && patience >= maxBlindPatience:
			patience *= blindBackOff
		case other.agent.stoppedAt == never:
			patience *= 2
		}
	}
	return d.ran(l) - patience - latency
}

// blindPatience goes by whatever times the job has had, though they are too few for a mean.
// With none, silence on many blocks shows that they are long, but on a few it shows nothing.
func (w *work) blindPatience() float64 {
	if w.costs.all.count == 0 && !w.nearlyEmpty() {
		return maxBlindPatience
	}
	return max(minBlindPatience, min(w.costs.all.value/w.roster.census.medianSpeed*maxCostSurprise, maxBlindPatience))
}

// nearlyEmpty reports whether so few of the job's blocks are open that copies of them cost next to nothing.
func (w *work) nearlyEmpty() bool { return len(w.tasks) < minTimings }

// remaining returns how much longer a running lease should take, once its agent works.
func (d *Dispatcher) remaining(l *lease) float64 {
	expected, ran := l.agent.expects(l.task), d.ran(l)
	if expected == 0 {
		return max(ran, 0) // as long again, or other jobs' leases would wait behind it without end
	}
	if ran > expected {
		if overdue := d.overdueBy(l, expected); overdue > 0 {
			return lastStretch*ran + overdueFactor*overdue
		}
	}
	return max(expected-max(ran, 0), lastStretch*max(expected, ran))
}

// stalled reports whether the agent has stopped answering: it is full, and all that it runs is overdue.
func (d *Dispatcher) stalled(a *agent) bool {
	inTime := func(l *lease) bool { return l.running() && d.overdueBy(l, a.expects(l.task)) <= 0 }
	return a.busySlots >= a.slots && !slices.ContainsFunc(a.held, inTime)
}

// absence returns how much longer an agent should stay paused or away.
func (d *Dispatcher) absence(a *agent) float64 {
	switch gone := d.now - a.stoppedAt; {
	case gone < 0:
		return 0
	case a.attached:
		return d.usualPause.left(gone)
	default:
		return max(usual{seconds: ReconnectSeconds}.left(gone), gone)
	}
}

// firstFreeSlot returns in how many seconds the agent could start a lease that was first in its line.
func (d *Dispatcher) firstFreeSlot(a *agent) float64 {
	if a.busySlots < a.slots {
		return d.absence(a)
	}
	return d.absence(a) + d.firstEnd(a)
}

// firstEnd returns how much longer the first of the agent's running leases should take.
func (d *Dispatcher) firstEnd(a *agent) float64 {
	seconds := never
	for _, l := range a.held {
		if l.running() && !l.standsAside() {
			seconds = min(seconds, d.remaining(l))
		}
	}
	return seconds
}

// holdUp returns how much longer the agent could start nothing of the job, even in a free slot.
//
// Whatever makes [Dispatcher.fill] keep a lease back must show here, and grow while it lasts. Otherwise two agents
// that never answer could each be owed the other's late leases, which would seem about to start for ever.
func (d *Dispatcher) holdUp(a *agent, w *work) float64 {
	seconds := d.loadLeft(a, w)
	if a.busySlots < a.slots && !a.hasSpareMemory(w.contract.MemoryBytes) {
		seconds += d.firstEnd(a)
	}
	if a.isBackedUp() {
		seconds += overdueFactor * max(d.now-a.uncounted[0].startedAt-valuePatience, 0)
	}
	return seconds
}

// longestWait returns no less than [Dispatcher.firstFreeSlot] does, from a look at one lease and not at all of them.
func (d *Dispatcher) longestWait(a *agent) float64 {
	if a.busySlots < a.slots {
		return d.absence(a)
	}
	for _, l := range slices.Backward(a.held[:min(a.slots, len(a.held))]) {
		if l.running() && !l.standsAside() {
			return d.absence(a) + d.remaining(l)
		}
	}
	return never
}

// surelyInTime reports whether the agent could do all that it has, and then some work of a task, in half
// the seconds allowed. That holds for most of a job, and saves working out its queue.
func (d *Dispatcher) surelyInTime(a *agent, t *task, work, allowed float64) bool {
	return d.holdUp(a, t.work)+d.longestWait(a)+(a.heldWork+a.owedWork)/a.capacity()+work/a.speed < allowed/2
}

// stepsToQueue is what a draw pays to consider the agent.
func (a *agent) stepsToQueue() float64 { return float64(4 + 2*len(a.held)) }

// A queue is what a new lease would meet at an agent.
type queue struct {
	// In how many seconds it could start, ahead of what the agent is owed.
	wait, waitIfUrgent float64
	owedWork, speed    float64
	slots              int
}

func (d *Dispatcher) queueOf(a *agent) queue {
	wait := d.firstFreeSlot(a)
	q := queue{wait: wait, waitIfUrgent: wait, owedWork: a.owedWork, speed: a.speed, slots: a.slots}
	for _, l := range a.held {
		if !l.running() {
			q.wait += l.work / a.capacity()
			if l.urgent {
				q.waitIfUrgent += l.work / a.capacity()
			}
		}
	}
	for i := 0; i < len(a.owed) && a.owed[i].urgent; i++ {
		q.waitIfUrgent += a.owed[i].work / a.capacity()
	}
	return q
}

// roughQueueOf reads none of the agent's leases while the leader is overloaded. All of them seem
// late then, so each draw takes all its tries, and reading their leases would be a third of the leader's work.
func (d *Dispatcher) roughQueueOf(a *agent) queue {
	if !d.pace.overloaded {
		return d.queueOf(a)
	}
	wait := d.absence(a)
	if a.busySlots >= a.slots {
		wait += a.heldWork/a.capacity()/2 + (lastStretch+overdueFactor)*max(d.now-a.dueAt, 0)
	}
	return queue{wait: wait, waitIfUrgent: wait, owedWork: a.owedWork, speed: a.speed, slots: a.slots}
}

// finish returns in how many seconds the agent would have done some work of a task. It runs the longest of
// what it is owed first. So a new lease must be in time itself, and must leave all the others in time too.
func (q *queue) finish(t *task, work float64) float64 {
	own := work * t.serialShare(q.slots) / q.speed
	if t.urgent() {
		return q.waitIfUrgent + own
	}
	return q.wait + max(own, (q.owedWork+work)/(q.speed*float64(q.slots)))
}

// likelySeconds returns the work to allow for, in a further run of the task. A run that has outlasted its
// estimate may have met a long shard.
func (d *Dispatcher) likelySeconds(t *task) float64 {
	seconds := t.seconds()
	for _, l := range t.leases {
		if l.running() && l.agent.attached {
			done := d.ran(l) * l.agent.speed
			if t.measured > 0 {
				done = min(done, 2*t.measured)
			}
			seconds = max(seconds, done)
		}
	}
	return seconds
}
