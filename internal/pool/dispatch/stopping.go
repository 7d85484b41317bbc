package dispatch

import "github.com/tidepool-compute/tidepool/reduce"

// These rules keep a job's work of use if it is stopped early, by itself or with a sweep.

const (
	// A job that will end within stoppableSeconds is not worth stopping.
	stoppableSeconds = 30
	// A few slow first runs make a job of short shards seem longer than that. So its first startSeconds of work are not kept for a stop.
	// A sweep's variants get no such start, since theirs would add up.
	startSeconds = 1
)

// keptSize bounds a block that the servers do not need to be large, for pages of some least level. One that is larger than the kept
// subtrees of a job which ends at the next shard in order would have to be run again for that job.
func (w *work) keptSize(least reduce.LeastLevel) float64 {
	isStarting := w.hasShortShards() && !w.job.Order().Abreast && float64(w.uncut.next())*w.outlook.shardTime < w.tuning.spedUp(startSeconds)*float64(w.slots())
	if (w.outlook.horizon < w.tuning.spedUp(stoppableSeconds) || isStarting) && !w.job.Bulky() {
		return float64(uint64(1) << least.KeptLevel(w.contract, w.contract.Shards))
	}
	return float64(uint64(1) << least.KeptLevel(w.contract, w.uncut.next()+1))
}

// Slots returns how many a job can count on. For one that is not running, that is the whole fleet's.
func (d *Dispatcher) Slots(job uint64) int {
	if w := d.workByID[job]; w != nil {
		return w.slots()
	}
	return d.everyone.census.slots
}

func (w *work) slots() int {
	return whole(float64(w.roster.census.slots)*w.analyst.Fraction(), w.roster.census.slots)
}
