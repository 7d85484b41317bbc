package ledger

import (
	"fmt"
	"math"
	"slices"
)

// Speeds and costs only steer the dispatcher. They are in no digest, so it does no harm if
// coordinators round them differently, and their rules can change without a new version.
//
// Times show only how fast workers are against each other. If all speeds and all costs
// doubled, every time would be explained as well. So nothing that agents report holds the
// speeds' common level in place, and three rules must: the steps on a block cancel, no speed
// passes a bound, and each fades a little towards 1.
const (
	// settledTimings is how many blocks it takes until a worker's speed moves no more slowly.
	settledTimings = 6
	// maxSpeedStep bounds, in doublings, how far one stall can seem to be from the truth.
	maxSpeedStep = 2
	// maxLogSpeed bounds, in doublings, how far any speed is from 1.
	maxLogSpeed = 6
	// speedFade is the share of those doublings that each block takes back.
	speedFade = 0.001
	// costWindowShards is about how many recent shards a job's mean cost reflects.
	costWindowShards = 10_000
	// No shard's cost is taken to be under a nanosecond, or over three years.
	minShardSeconds, maxShardSeconds = 1e-9, 1e8
)

// Speed returns how fast the worker has been on confirmed blocks. A new worker has speed 1.
func (w *Worker) Speed() float64 { return math.Exp2(w.record.LogSpeed) }

// ShardSeconds returns the mean time of a confirmed shard on a worker of speed 1, or zero if that is not known.
func (j *Job) ShardSeconds() float64 { return j.record.ShardSeconds }

// TimedShards returns how many shards' times are behind that mean.
func (j *Job) TimedShards() uint64 {
	if j.record.ShardSeconds == 0 {
		return 0
	}
	return j.record.TimedShards
}

// A timing is what one voter's time says that a block costs, in doublings of a second.
type timing struct {
	worker  *Worker
	logCost float64
}

// measure learns from a block that has just been accepted. Its voters ran the
// same shards, so their times give their relative speeds whatever those shards
// cost. A worker that answers at once without computing is never measured.
func (book *voteBook) measure(j *Job, b *block) {
	var space [4]timing
	timings, sum, weights := space[:0], 0.0, 0.0
	for _, v := range b.Votes {
		if isRight(b, v) && v.Seconds > 0 {
			w := book.voter(v)
			logCost := math.Log2(float64(min(v.Seconds, math.MaxFloat32))) + w.record.LogSpeed
			weight := float64(1 + 2*min(w.record.TimedBlocks, settledTimings))
			timings, sum, weights = append(timings, timing{w, logCost}), sum+weight*logCost, weights+weight
		}
	}
	if len(timings) > 0 {
		book.adjustSpeeds(timings, sum/weights)
		j.addCost(math.Exp2(sum/weights), spanOf(b).Size())
	}
}

// adjustSpeeds moves each worker towards the speed at which its time would give the agreed cost.
//
// If one step is too large, all shrink by the same factor. To clip only that one would leave
// the rest uncancelled: with three voters and one stall, each such block would raise all speeds.
func (book *workerBook) adjustSpeeds(timings []timing, agreed float64) {
	scale := 1.0
	for _, t := range timings {
		gap := agreed - t.logCost
		room := maxLogSpeed - t.worker.record.LogSpeed*math.Copysign(1, gap)
		if limit := min(maxSpeedStep, room); math.Abs(gap) > limit {
			scale = min(scale, limit/math.Abs(gap))
		}
	}
	for _, t := range timings {
		r := t.worker.record
		gain := 2 / float64(2+min(r.TimedBlocks, settledTimings))
		r.LogSpeed = (1 - speedFade) * (r.LogSpeed + gain*scale*(agreed-t.logCost))
		r.TimedBlocks = min(r.TimedBlocks+1, settledTimings)
		book.saveWorker(t.worker)
	}
}

func (j *Job) addCost(seconds float64, shards uint64) {
	perShard := max(minShardSeconds, min(seconds/float64(shards), maxShardSeconds))
	weight := float64(shards) / float64(shards+min(j.TimedShards(), costWindowShards))
	j.record.ShardSeconds += weight * (perShard - j.record.ShardSeconds)
	j.record.TimedShards += shards
}

// These two are false of a NaN.
func (w *Worker) hasSaneSpeed() bool { return math.Abs(w.record.LogSpeed) <= maxLogSpeed }
func (j *Job) hasSaneCost() bool {
	return j.record.ShardSeconds >= 0 && j.record.ShardSeconds <= maxShardSeconds
}

// repairSpeeds is for ledgers of earlier releases, whose speeds could drift without bound. If
// any has, all start afresh, and so do the costs that were measured by them.
func (l *Ledger) repairSpeeds() {
	drifted := slices.ContainsFunc(l.inMemory, func(w *Worker) bool { return !w.hasSaneSpeed() })
	if drifted {
		for _, w := range l.inMemory {
			w.record.LogSpeed = 0
			l.saveWorker(w)
		}
	}
	for _, j := range l.jobs {
		if drifted || !j.hasSaneCost() {
			j.record.ShardSeconds = 0
			l.saveJob(j)
		}
	}
}

// CheckEstimates names a speed or a cost that is out of bounds. Simulators call it at every step.
func (l *Ledger) CheckEstimates() error {
	for _, w := range l.inMemory {
		if !w.hasSaneSpeed() {
			return fmt.Errorf("worker %d has the speed %g", w.id, w.Speed())
		}
	}
	for _, j := range l.open {
		if !j.hasSaneCost() {
			return fmt.Errorf("a shard of job %d costs %g seconds", j.ID(), j.ShardSeconds())
		}
	}
	return nil
}
