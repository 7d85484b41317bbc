package dispatch

import (
	"math"

	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// A lease of unknown cost is overdue within maxBlindPatience seconds, and past that
	// each copy of it blindBackOff times later, so that a shard of hours gets only a few.
	minBlindPatience, maxBlindPatience, blindBackOff = 2, 30, 8
	// An overdue lease is expected to need overdueFactor times as long again as it is overdue.
	overdueFactor = 8
	// A lease that has outrun its estimate, but is not overdue, is expected to need this share of it again.
	lastStretch = 0.25
	// Time that a lease spends waiting for others may be extraSlack times what was expected.
	extraSlack = 2.5
	// valuePatience is how many seconds an answer may take to be counted, with its value.
	valuePatience = 10
)

func (a *agent) capacity() float64 { return a.speed * float64(a.Capacity.Slots) }

// expects returns how long the task should take the agent.
func (a *agent) expects(t *task) float64 { return t.seconds() / a.speed }

func (a *agent) hasLease(job uint64, span reduce.Block) bool {
	return find(a.held, job, span) != nil || find(a.owed, job, span) != nil || find(a.uncounted, job, span) != nil
}

// overdueBy returns how long ago a running lease should have ended at the latest.
func (d *Dispatcher) overdueBy(l *lease) float64 {
	t := l.task
	patience, blind := l.agent.expects(t)*d.tuning.KnownSlack, t.seconds() == 0
	switch {
	case blind:
		patience = t.work.blindPatience()
	case t.measured == 0:
		patience = l.agent.expects(t) * d.tuning.UnknownSlack
	}
	// Each lease that is late already lengthens it, since the shard may simply be a long one.
	for _, other := range t.leases {
		switch {
		case !other.late || other == l:
		case blind && patience >= maxBlindPatience:
			patience *= blindBackOff
		default:
			patience *= 2
		}
	}
	return d.now - l.startedAt - extraSlack*l.extra - patience - d.tuning.Latency.Seconds()
}

// blindPatience goes by whatever times the job has had, though they are too few for a mean.
// With none, silence on many blocks shows that they are long, but on a few it shows nothing.
func (w *work) blindPatience() float64 {
	seconds := max(w.job.ShardSeconds(), w.guessSeconds/float64(max(w.guesses, 1)))
	if seconds == 0 && !w.nearlyEmpty() {
		return maxBlindPatience
	}
	return max(minBlindPatience, min(seconds*maxCostSurprise, maxBlindPatience))
}

// nearlyEmpty reports whether so few of the job's blocks are open that copies of them cost next to nothing.
func (w *work) nearlyEmpty() bool { return len(w.tasks) < minTimings }

// remaining returns how much longer a held lease should keep its slot.
func (d *Dispatcher) remaining(l *lease) float64 {
	expected := l.agent.expects(l.task)
	if !l.running() {
		return expected
	}
	if expected == 0 {
		return d.now - l.startedAt // as long again, or other jobs' leases would wait behind it without end
	}
	if overdue := d.overdueBy(l); overdue > 0 {
		return expected + overdueFactor*overdue
	}
	return max(l.startedAt+l.extra+expected-d.now, lastStretch*expected)
}

// likelySeconds returns the work that a task's unfinished runs suggest: somewhat more than they have done.
func (d *Dispatcher) likelySeconds(t *task) (seconds float64) {
	for _, l := range t.leases {
		if l.running() {
			seconds = max(seconds, (1+lastStretch)*(d.now-l.startedAt-l.extra)*l.agent.speed)
		}
	}
	return seconds
}

// stalled reports whether the agent has stopped answering: all its slots hold overdue leases.
func (d *Dispatcher) stalled(a *agent) bool {
	overdue := 0
	for _, l := range a.held {
		if !l.running() {
			continue
		}
		if l.task.seconds() == 0 || d.overdueBy(l) <= 0 {
			return false
		}
		overdue++
	}
	return overdue >= a.Capacity.Slots
}

// wait returns how long a new lease would wait for one of the agent's slots.
// It is infinite if the agent has stalled.
func (d *Dispatcher) wait(a *agent, urgent bool) float64 {
	if len(a.held)+len(a.owed) < a.Capacity.Slots {
		return 0
	}
	if d.stalled(a) {
		return math.Inf(1)
	}
	seconds := 0.0
	for _, l := range a.held {
		switch {
		case !urgent || l.urgent || l.running() && l.span.Size() == 1:
			seconds += d.remaining(l)
		case l.running():
			seconds += min(d.remaining(l), l.task.work.shardSeconds()/a.speed)
		}
	}
	for _, l := range a.owed {
		if !urgent || l.urgent {
			seconds += a.expects(l.task)
		}
	}
	return seconds / float64(a.Capacity.Slots)
}

// allowed returns in how many seconds a run of the task must end so as not to hold its job up.
func (d *Dispatcher) allowed(t *task) float64 {
	horizon := max(d.horizon(t.work)-d.tuning.TailMargin*t.work.shardTime(), d.tuning.TailFloor*t.work.shardTime())
	if t.firstIndex == 0 && !t.side && !t.work.job.Screening() {
		horizon /= 2 // its confirmation comes after it
	}
	return max(horizon, d.atBest(t)) + d.tuning.Latency.Seconds()
}

// atBest returns how long the task would take the fastest agent that a draw is likely to find.
func (d *Dispatcher) atBest(t *task) float64 {
	return t.seconds() / quantile(t.work.roster.census.speeds, d.tuning.TopQuantile)
}

// fastEnough returns the speed of the agents that get a job's last shards. The fewer are left, the faster.
func (d *Dispatcher) fastEnough(w *work) float64 {
	census := &w.roster.census
	needed := float64(w.urgentAhead+w.uncut.shards) / float64(max(census.slots, 1))
	return quantile(census.speeds, max(d.tuning.FastQuantile, min(1-needed, d.tuning.FastestQuantile)))
}
