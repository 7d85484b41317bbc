package dispatch

import "github.com/tidepool-compute/tidepool/reduce"

// These rules keep a job's work of use if it is stopped early, by itself or with a sweep.

const (
	// A job that will end within stoppableSeconds is not worth stopping.
	stoppableSeconds = 30
	// Jobs that run abreast have the fleet for turnSeconds each, since an agent loads a kernel anew for each job that it turns to.
	turnSeconds = 2
	firstTurn   = 32 // shards
)

// keptLevel bounds a new block. One that is larger than the kept subtrees of a job
// which ends at the next shard in order would have to be run again for that job. Short shards soon are.
func (w *work) keptLevel(wanted uint8) uint8 {
	if wanted == 0 || (w.outlook.horizon < stoppableSeconds || w.hasShortShards()) && !w.job.Bulky() {
		return wanted
	}
	return min(wanted, reduce.KeptLevel(w.contract, w.uncut.next()+1))
}

// takeTurns puts a job that runs abreast behind those that have come less far, once its turn is over.
// The first turns are short, so that no job is ever much more than twice as far as another.
func (w *work) takeTurns() {
	if !w.job.Order().Abreast {
		return
	}
	turn := float64(max(w.lead, firstTurn))
	if cost := w.shardSeconds(); cost > 0 {
		turn = min(turn, turnSeconds*w.roster.census.capacity/cost)
	}
	if cut := w.contract.Shards - w.uncut.shards; float64(cut) >= float64(w.lead)+turn {
		w.lead = cut
		w.analyst.sortWork()
	}
}

// Slots returns how many a job can count on. For one that is not running, that is the whole fleet's.
func (d *Dispatcher) Slots(job uint64) int {
	if w := d.workByID[job]; w != nil {
		return w.slots()
	}
	return d.everyone.census.slots
}

func (w *work) slots() int {
	return whole(float64(w.roster.census.slots)*w.analyst.fraction, w.roster.census.slots)
}
