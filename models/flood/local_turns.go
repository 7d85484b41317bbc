package flood

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/sandbox"
)

// A study gives [Local] many jobs at once. Most have few shards, of which some take many times as long as the rest.
// So all share the cores shard by shard, and a job has a turn only until its last shard has begun. More turns would only take memory.
// The jobs on finer cells end last, and so have turns of their own.
var (
	localCores            = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
	localTurns, fineTurns = semaphore.NewWeighted(2), semaphore.NewWeighted(2)
)

// A turn runs one job's shards.
type turn struct {
	sandbox.Runner
	waiting atomic.Int64 // shards that have not begun
	end     func()
}

func takeTurn(ctx context.Context, job *Job) (*turn, error) {
	turns := localTurns
	if job.isOnFinerCells() {
		turns = fineTurns
	}
	t := &turn{end: sync.OnceFunc(func() { turns.Release(1) })}
	t.waiting.Store(int64(job.File.Contract.Shards))
	return t, turns.Acquire(ctx, 1)
}

// Run implements sandbox.Runner.
func (t *turn) Run(ctx context.Context, shard uint64, options sandbox.RunOptions) (sandbox.Result, error) {
	if err := localCores.Acquire(ctx, 1); err != nil {
		return sandbox.Result{}, err
	}
	defer localCores.Release(1)
	if t.waiting.Add(-1) == 0 {
		t.end()
	}
	return t.Runner.Run(ctx, shard, options)
}
