package dispatch

import (
	"math"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// One answer can seem at most maxSpeedSurprise doublings faster or slower than was expected.
	maxSpeedSurprise = 2
	// A bias follows one answer for each biasWindow agents, and at least as many.
	biasWindow = 16
	// An agent's speed stays within maxSpeedRatio times that in the ledger, and counts in
	// the fleet's capacity for at most as many times the median.
	maxSpeedRatio = 16
	// An agent in doubt is taken to be doubtFactor times as slow.
	doubtFactor = 8
	// No shard is believed to have run for over longestReported seconds, which is a year.
	longestReported = 365 * 24 * 3600
	// No value is believed to be larger than maxValueBytes.
	maxValueBytes = 64 << 20
)

// habits are what has been learnt of the fleet as a whole.
type habits struct {
	// The errors, in doublings, that all answers have lately had in common: with a known cost, and with only a mean.
	knownBias, unknownBias float64
	usualPause             usual
}

// clock learns from how long a lease took.
func (d *Dispatcher) clock(l *lease, answer Answer) {
	t, w, a := l.task, l.task.work, l.agent
	shards, seconds := float64(t.span.Size()), d.believedSeconds(l, answer.Seconds)
	if seconds == 0 || !l.showsSpeed() {
		return
	}
	l.seconds = float32(seconds)
	w.throughput.add(t.seconds(), shards)

	speed := a.SpeedNow()
	switch {
	case t.measured > 0:
		d.learnSpeed(a, t.measured/seconds, knownGain, &d.knownBias)
	case t.seconds() > 0 && w.costs.all.count >= float64(min(w.roster.census.slots, len(w.tasks))):
		// Sooner, the mean would be that of the cheapest shards, which come in first.
		d.learnSpeed(a, t.seconds()/seconds, min(unknownGain*math.Sqrt(shards), knownGain), &d.unknownBias)
	}
	work := seconds * a.SpeedNow()
	l.charge(work)
	if t.side || t.measured > 0 {
		return
	}
	w.costs.all.add(seconds*speed, shards)
	if w.contract.Shards < smallRegionShards {
		w.costs.trend.add(t.span.Start, seconds*speed/shards)
	}
	w.costs.valueBytes.add(float64(min(answer.ValueBytes, maxValueBytes)), 1)
	if t.scout {
		w.costs.scoutsOut, w.costs.scoutsBack = w.costs.scoutsOut-1, w.costs.scoutsBack+1
	}
	if t.scout || w.hasShortShards() {
		t.region.add(seconds*speed, shards)
	}
	t.book(-1)
	t.measured = max(work, t.seconds()/maxCostSurprise)
	if longest := answer.LongestSeconds / seconds; longest > 0 {
		t.longestShare = min(longest, 1)
	}
	t.book(+1)
	if w.outlook.shardTime == 0 {
		d.assess(w)
	}
}

// learnSpeed moves an agent's speed part of the way to what one answer has shown.
//
// What all agents seem to show alike is an error in the costs, and is left out. Most shards are
// shorter than the mean, for example, and the last to be confirmed are those that were thought
// shortest. Speeds and costs are learnt from each other, so such a bias would feed on itself.
func (d *Dispatcher) learnSpeed(a *agent, shown, gain float64, bias *float64) {
	surprise := max(-maxSpeedSurprise, min(math.Log2(shown/a.timedSpeed)-*bias, maxSpeedSurprise))
	learnt := a.timedSpeed * math.Exp2(gain*surprise)
	a.timedSpeed = max(a.Speed()/maxSpeedRatio, min(learnt, a.Speed()*maxSpeedRatio))
	if a.timedSpeed == learnt { // or the same surprise would come again and again
		*bias += surprise / float64(biasWindow+d.everyone.Size()/biasWindow)
		*bias = max(-maxSpeedSurprise, min(*bias, maxSpeedSurprise))
	}
	a.Weigh(a.timedSpeed)
}

// recordedSpeed returns a worker's speed in the ledger. A new one is taken to be ordinary.
func (d *Dispatcher) recordedSpeed(w *ledger.Worker) float64 {
	if w.TimedBlocks() == 0 {
		return d.everyone.census.medianSpeed
	}
	return w.Speed()
}

// doubt takes an agent to be slow until it is next heard from. One that has gone
// without a word would otherwise look idle, and attract the most pressing work.
func (a *agent) doubt() { a.Weigh(a.timedSpeed / doubtFactor) }

func (a *agent) isInDoubt() bool { return a.SpeedNow() != a.timedSpeed }

// stop notes that an agent has paused, or lost its connection. It keeps its leases.
func (d *Dispatcher) stop(a *agent) { a.stoppedAt = min(a.stoppedAt, d.now) }

// resume notes that an agent works again. If it had paused, its shards have stood still.
func (d *Dispatcher) resume(a *agent, hadPaused bool) {
	if stood := d.now - a.stoppedAt; stood > 0 && hadPaused {
		d.usualPause.add(stood)
		for _, l := range a.held {
			d.excuse(l, stood)
		}
	}
	a.stoppedAt = never
}

// excuse takes some seconds off a lease's running time. There is a limit, or an
// agent could keep a lease for ever by pausing or by reporting no progress.
func (d *Dispatcher) excuse(l *lease, seconds float64) {
	const waits = 4
	if l.running() {
		seconds = min(seconds, max(waits*(d.usualPause.seconds+l.task.work.usualLoad.seconds)+l.agent.expects(l.task)-l.excused, 0))
		l.startedAt, l.excused = l.startedAt+seconds, l.excused+seconds
	}
}

// Progress says that the shards of a worker's lease have run for some seconds in all, and whether one waits
// for data. It tells a new leader what an adopted lease has done, and the old one what a lost connection hid.
func (d *Dispatcher) Progress(now time.Duration, id ledger.WorkerID, job uint64, span reduce.Block, seconds float64, loading bool) {
	d.now = now.Seconds()
	defer d.fillWanted()
	a := d.heardFrom(id)
	l := find(a.held, job, span)
	if l == nil || !(seconds >= 0) {
		return
	}
	if loading {
		d.beginLoad(a, l.task.work)
	} else {
		d.endLoad(a, l.task.work, 0)
	}
	d.startNext(a)
	d.wantFill(a)
	if !l.running() {
		return
	}
	ran := seconds / float64(l.width())
	if l.adopted {
		l.startedAt -= max(min(ran, l.agent.expects(l.task))-d.ran(l), 0)
	}
	d.excuse(l, max(d.ran(l)-ran, 0))
	l.reportedExtra = float32(min(ran, longestReported) - (min(d.now, a.stoppedAt) - l.startedAt))
}
