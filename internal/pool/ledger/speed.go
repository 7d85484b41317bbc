package ledger

import "math"

// These figures only steer the dispatcher, so it does no harm if coordinators
// on different processors round them differently.
const (
	// settledTimings is how many blocks it takes until a worker's speed moves no more slowly.
	settledTimings = 6
	// maxSpeedStep bounds, in doublings, how far one stall can seem to be from the truth.
	maxSpeedStep = 2
	// costWindowShards is about how many recent shards a job's mean cost reflects.
	costWindowShards = 10_000
)

// Speed returns how fast the worker has been on confirmed blocks. A new worker has speed 1.
func (w *Worker) Speed() float64 { return math.Exp2(w.record.LogSpeed) }

// measure learns from a block that has just been accepted. Its voters ran the
// same shards, so their times give their relative speeds whatever those shards
// cost. A worker that answers at once without computing is never measured.
func (l *Ledger) measure(j *Job, b *block) {
	timed := func(v *vote) bool { return isRight(b, v) && v.Seconds > 0 }
	logCost := func(v *vote) float64 { return math.Log2(float64(v.Seconds)) + l.voter(v).record.LogSpeed }

	var sum, weights float64
	for _, v := range b.Votes {
		if timed(v) {
			weight := float64(1 + 2*min(l.voter(v).record.TimedBlocks, settledTimings))
			sum, weights = sum+weight*logCost(v), weights+weight
		}
	}
	if weights == 0 {
		return
	}
	agreed := sum / weights
	for _, v := range b.Votes {
		if w := l.voter(v); timed(v) {
			gain := 2 / float64(2+min(w.record.TimedBlocks, settledTimings))
			w.record.LogSpeed += gain * max(-maxSpeedStep, min(agreed-logCost(v), maxSpeedStep))
			w.record.TimedBlocks = min(w.record.TimedBlocks+1, settledTimings)
			l.saveWorker(w)
		}
	}

	size := spanOf(b).Size()
	j.record.TimedShards += size
	weight := float64(size) / float64(min(j.record.TimedShards, costWindowShards+size))
	j.record.ShardSeconds += weight * (math.Exp2(agreed)/float64(size) - j.record.ShardSeconds)
}
