package fleet

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
)

// A job's first runsInTurn go one at a time. None waits for over half of its shard's time, unless mostOutOfTurn are running already.
// In an overloaded process all runs are late, and each would take an instance and a thread.
const runsInTurn, mostOutOfTurn = 4096, 256

// kernelTurns keeps each small job to one instance of its kernel.
//
// Stand-ins share a process. If all who were given a job ran its kernel at once, it would get an instance for each core. An
// instance costs far more than a run, and those of ten sweeps' jobs are more than one process can hold.
type kernelTurns struct {
	byJob     sync.Map // of *kernelTurn, by two bytes of its contract's hash, which bounds their number
	outOfTurn atomic.Int64
}

type kernelTurn struct {
	runs  atomic.Int64
	taken chan struct{}
}

// take is for a shard that is to last for some time. The caller calls end once its kernel has run.
func (all *kernelTurns) take(job contract.Hash, lasts time.Duration) (end func()) {
	key := [2]byte(job[:])
	stored, known := all.byJob.Load(key)
	if !known {
		stored, _ = all.byJob.LoadOrStore(key, &kernelTurn{taken: make(chan struct{}, 1)})
	}
	if turn := stored.(*kernelTurn); lasts > 0 && turn.runs.Load() < runsInTurn {
		turn.runs.Add(1)
		for {
			select {
			case turn.taken <- struct{}{}:
				return func() { <-turn.taken }
			case <-time.After(lasts / 2):
			}
			if all.outOfTurn.Add(1) <= mostOutOfTurn {
				return func() { all.outOfTurn.Add(-1) }
			}
			all.outOfTurn.Add(-1)
			lasts = max(lasts, time.Second)
		}
	}
	return func() {}
}
