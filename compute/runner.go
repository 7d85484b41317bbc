package compute

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/bits"
	"runtime"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// ballastBytesPerCore is heap that is never touched. Go collects whenever the heap
// has doubled, which for short shards would stop every core a hundred times a
// second. Unlike a larger GOGC, this does not multiply a large job's memory.
const ballastBytesPerCore = 2 << 20

// Runner runs a job's shards on many cores.
type Runner struct {
	Program  sandbox.Runner
	Contract *contract.Contract
	// Timeout limits each shard's running time. Zero is no limit.
	Timeout time.Duration
	// Cores is the most shards that run at once. Zero is one on each of this machine's cores.
	Cores int
	// Progress, if set, is told how many shards of the current call have run. Calls do not overlap.
	Progress func(shards uint64)
	// Keep, if set, is given the files that each shard keeps. Its error ends the run.
	Keep KeepFunc
	// Drop, if set, is told in place of Keep of a shard that has failed, and so has no file.
	Drop func(output string, shard uint64) error
	// OnClose, if set, frees what the runner's inputs need.
	OnClose func()

	spent    sync.Pool // of *sandbox.Result, which have been folded
	sameness sameness
}

// Children says how kernels are compiled and run in confined child processes.
type Children struct {
	Budget *sandbox.Budget
	// Unconfined is told why, if this system cannot start or confine them.
	Unconfined func(why error)
}

// Confinement holds for every [Load], if a program sets it first. The children are copies
// of the program, so a library must not choose that for it. The command tidepool does.
var Confinement *Children

// Load compiles an admitted kernel, unless this user's cache has its code. The caller closes the runner.
func Load(engine sandbox.Engine, c *contract.Contract, admitted []byte, set *inputs.Set) (*Runner, error) {
	return LoadWith(sandbox.Loader{Engine: engine, Cache: sandbox.UserCodeCache()}, c, sandbox.Fetched(admitted), set)
}

// LoadWith is [Load] for a caller with a cache of its own.
func LoadWith(loader sandbox.Loader, c *contract.Contract, admitted sandbox.Fetch, set *inputs.Set) (_ *Runner, err error) {
	r := &Runner{Contract: c}
	var unconfined error
	if Confinement == nil {
		r.Program, err = loader.Load(context.Background(), c, admitted, set)
	} else {
		loader.Budget = Confinement.Budget
		r.Program, unconfined, err = loader.IsolateIfAble(context.Background(), c, admitted, set)
	}
	if err != nil {
		return nil, err
	}
	if unconfined != nil {
		Confinement.Unconfined(unconfined)
	}
	return r, nil
}

// Close frees the compiled kernel.
func (r *Runner) Close() {
	if r.Program.Close(); r.OnClose != nil {
		r.OnClose()
	}
}

// Job runs every shard and returns the root. Its errors are those of [Runner.Blocks], or the [*Failure] of the shard that is one too many.
func (r *Runner) Job(ctx context.Context) (*reduce.Value, error) {
	const anyLevel, countsBits = 63, 10
	level := uint8(anyLevel)
	if r.Contract.MayFail > 0 { // its failures are counted after each block
		level = uint8(bits.Len64(r.Contract.Shards >> countsBits))
	}
	var blocks []reduce.Block
	for start := uint64(0); start < r.Contract.Shards; start = blocks[len(blocks)-1].End() {
		blocks = append(blocks, reduce.Largest(start, r.Contract.Shards, level))
	}
	folder := reduce.NewFolder(r.Contract, 0)
	add := func(i int, value *reduce.Value) error {
		return cmp.Or(folder.Add(blocks[i], value), folder.CheckFailures())
	}
	if err := r.Blocks(ctx, blocks, add); err != nil {
		return nil, r.explain(ctx, err)
	}
	return folder.Value()
}

// Kept is [Runner.Job], and also returns what an export needs: the encoded value of each subtree of [reduce.Kept].
func (r *Runner) Kept(ctx context.Context) (values [][]byte, root *reduce.Value, err error) {
	kept, folder := reduce.Kept(r.Contract), reduce.NewFolder(r.Contract, 0)
	err = r.Blocks(ctx, kept, func(i int, value *reduce.Value) error {
		values = append(values, value.Encode())
		return cmp.Or(folder.Add(kept[i], value), folder.CheckFailures())
	})
	if err == nil {
		root, err = folder.Value()
	}
	return values, root, r.explain(ctx, err)
}

// explain runs the shard that is one too many again, for its reason and its log. No value holds those.
func (r *Runner) explain(ctx context.Context, err error) error {
	excess, tooMany := errors.AsType[*reduce.TooManyFailures](err)
	if !tooMany {
		return err
	}
	_, again := Shard(ctx, r.Program, r.Contract, excess.Shard, r.Timeout)
	if failure, failed := errors.AsType[*Failure](again); failed {
		failure.Reason += "; " + excess.Error()
		return failure
	}
	return err
}

// Blocks runs the blocks, and calls done with each one's value, in order, on the
// caller's goroutine. Memory does not grow with the number or size of blocks.
//
// It stops at the first error in that order, whichever happened first in time.
// So for blocks in shard order, a [*Failure] names the lowest failing shard.
// If the job lets shards fail, there is none: each value lists its own, however many they are.
func (r *Runner) Blocks(ctx context.Context, blocks []reduce.Block, done func(index int, value *reduce.Value) error) error {
	s := schedule{
		c:        r.Contract,
		cores:    min(cmp.Or(r.Cores, math.MaxInt), runtime.GOMAXPROCS(0)),
		progress: r.Progress,
		addShard: r.addShard,
	}
	ballast := make([]byte, s.cores*ballastBytesPerCore)
	defer runtime.KeepAlive(ballast)
	return s.run(ctx, blocks, done)
}

// addShard runs the folder's next shard and adds it, with next to no allocation. Those up to end will follow.
// It has the errors of [Shard], and [reduce.ErrOverflow].
func (r *Runner) addShard(ctx context.Context, folder *reduce.Folder, end uint64) error {
	last, ok := r.spent.Get().(*sandbox.Result)
	if !ok {
		last = new(sandbox.Result)
	}
	defer r.spent.Put(last)
	shard := folder.Next()
	result, err := run(ctx, r.Program, shard, sandbox.RunOptions{Timeout: r.Timeout, Reuse: last.Outputs, WantedUpTo: end})
	if *last = result; err == nil {
		err = folder.AddShard(result.Outputs)
		if err != nil && !errors.Is(err, reduce.ErrOverflow) {
			err = &Failure{shard, err.Error(), result.Log}
		}
	}
	if err == nil {
		r.sameness.note(result.Outputs)
		return r.eachKept(func(place int, name string) error { return r.Keep(name, shard, result.Outputs[place]) })
	} else if !IsAllowed(r.Contract, err) {
		return err
	}
	return cmp.Or(folder.AddFailure(), r.eachKept(func(_ int, name string) error { return r.drop(name, shard) }))
}
