package replay

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A Share is some subtrees of an export.
type Share struct {
	Export   *bundle.Export
	Subtrees []bundle.Subtree
}

// Together checks several exports on the same cores, so that one's last shards leave none idle.
type Together struct {
	// Load is called for one export at a time, and only once its shards are about to be needed.
	Load func(*bundle.Export) (*compute.Runner, error)
	// Cores is the most shards that run at once. Zero is one on each of this machine's cores.
	Cores int
	// Progress, if set, is told how many shards of all the shares have run. Calls do not overlap.
	Progress func(done, total uint64, forecast Forecast)
}

// Check is [Check] for each share. It starts with those of fewest shards, which could not fill the cores at the end.
// It returns the first in that order that fails, whichever did so first in time.
func (t Together) Check(ctx context.Context, shares []Share) (failed int, err error) {
	order := make([]int, len(shares))
	turns := &turns{progress: t.Progress, cores: uint64(min(cmp.Or(t.Cores, runtime.GOMAXPROCS(0)), runtime.GOMAXPROCS(0)))}
	for i, share := range shares {
		order[i], turns.total = i, turns.total+Shards(share.Subtrees)
		turns.timings = append(turns.timings, timing{shards: Shards(share.Subtrees)})
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(Shards(shares[a].Subtrees), Shards(shares[b].Subtrees)) })
	turns.changed.L = &turns.mu
	slots, errs := semaphore.NewWeighted(int64(turns.cores)), make([]error, len(shares))
	var running sync.WaitGroup
	for _, i := range order {
		share, own := shares[i], ctx
		later, stopLater := context.WithCancel(own)
		defer stopLater()
		ctx = later
		finishUpTo := turns.await(Shards(share.Subtrees))
		var runner *compute.Runner
		if errs[i] = own.Err(); errs[i] == nil {
			runner, errs[i] = t.Load(share.Export)
		}
		if errs[i] != nil {
			break
		}
		runner.Program, runner.Progress = inSlots{runner.Program, slots, turns, &turns.timings[i]}, finishUpTo
		running.Go(func() {
			errs[i] = Check(own, runner, share.Subtrees, nil)
			if runner.Close(); errs[i] != nil {
				stopLater()
				turns.stop()
			}
		})
	}
	running.Wait()
	for _, i := range order {
		if errs[i] != nil {
			return i, errs[i]
		}
	}
	return 0, nil
}

// turns lets another share begin once those before it have too few shards left to fill the cores.
// That bounds the kernels that are loaded at once.
type turns struct {
	progress     func(done, total uint64, forecast Forecast)
	cores, total uint64

	mu          sync.Mutex
	changed     sync.Cond
	begun, done uint64
	isStopped   bool
	timings     []timing // by share
}

// await returns when a share of so many shards may begin. Its runner reports to the function.
func (t *turns) await(shards uint64) (finishUpTo func(shards uint64)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.begun-t.done > t.cores && !t.isStopped {
		t.changed.Wait()
	}
	t.begun += shards
	var before uint64
	return func(finished uint64) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.done, before = t.done+finished-before, finished
		if t.changed.Broadcast(); t.progress != nil {
			t.progress(t.done, t.total, forecast(t.timings, t.cores))
		}
	}
}

func (t *turns) noteRun(share *timing, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	share.ran, share.took = share.ran+1, share.took+took
}

func (t *turns) stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isStopped = true
	t.changed.Broadcast()
}

// inSlots runs a shard only while it holds a slot. Its timeout does not count the wait.
type inSlots struct {
	sandbox.Runner
	slots  *semaphore.Weighted
	turns  *turns
	timing *timing
}

func (s inSlots) Run(ctx context.Context, shard uint64, opts sandbox.RunOptions) (sandbox.Result, error) {
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return sandbox.Result{}, err
	}
	defer s.slots.Release(1)
	defer func(began time.Time) { s.turns.noteRun(s.timing, time.Since(began)) }(time.Now())
	return s.Runner.Run(ctx, shard, opts)
}
