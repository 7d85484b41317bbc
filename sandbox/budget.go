package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/tidepool-compute/tidepool/sandbox/internal/child"
)

// Limits are what one child process may take. Time in which it does not run is not counted.
type Limits struct {
	MemoryBytes uint64
	Processor   time.Duration
	// Cores is four at most, and if it is zero.
	Cores int
}

// The limits that a pool applies. A kernel in Go of 24 MB takes 500 MiB and 20 s to
// compile. One of 49 MB takes 350 MiB and 4 s to admit, and just too much to compile.
var (
	AdmitLimits   = Limits{MemoryBytes: 640 << 20, Processor: time.Minute, Cores: 2}
	CompileLimits = Limits{MemoryBytes: 1 << 30, Processor: 5 * time.Minute}
)

// quickLimits hold a usual kernel, such as the flood model's, even on a slow machine.
var quickLimits = Limits{MemoryBytes: 160 << 20, Processor: 8 * time.Second}

const (
	quickTasks = 2
	// maxTaskThreads keeps a compiler's memory from growing with the machine's cores.
	maxTaskThreads = 4
	// meterPeriod lets a child overshoot its memory by some tens of MiB at most.
	meterPeriod = 10 * time.Millisecond
	// maxAnswerBytes bounds a task's answer, which it has held in its own memory.
	maxAnswerBytes = 1 << 30
)

var (
	errOutgrown = errors.New("the task has outgrown the quick lane, and the slow one is taken")
	errHeld     = errors.New("the task's gate has closed")
)

// A Budget admits and compiles kernels in child processes, which it kills when they pass
// its limits or are no longer wanted. An engine cannot be stopped in any other way.
//
// It bounds all its children together, yet keeps a costly kernel out of the way of usual ones.
// Each task starts in the quick lane, which holds two, of up to 160 MiB and 8 s each. One that
// outgrows it moves to the slow lane, which holds one. If that is taken, it waits, and starts again.
type Budget struct {
	limits      func() Limits
	quick, slow chan struct{}
}

// NewBudget returns a budget that calls limits as its tasks run, so they may change.
func NewBudget(limits func() Limits) *Budget {
	return &Budget{limits: limits, quick: make(chan struct{}, quickTasks), slow: make(chan struct{}, 1)}
}

// Admit is [AdmitNew]. An error is the kernel's fault, unless it is [ErrHost] or that of ctx.
// It calls fetch only once there is room, so that a queue of kernels holds no memory.
func (b *Budget) Admit(ctx context.Context, fetch Fetch) ([]byte, error) {
	return b.do(ctx, task{Admit: true}, fetch, nil)
}

// do runs a task to its end. While gate is closed, it has no child.
func (b *Budget) do(ctx context.Context, t task, fetch Fetch, gate *Gate) ([]byte, error) {
	for lane := b.quick; ; {
		if err := gate.Wait(ctx); err != nil {
			return nil, err
		}
		select {
		case lane <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		a := attempt{Budget: b, lane: lane, gate: gate}
		answer, err := a.run(ctx, t, fetch)
		<-a.lane
		if errors.Is(err, errOutgrown) {
			lane = b.slow
		} else if !errors.Is(err, errHeld) {
			return answer, err
		}
	}
}

// An attempt is one child's try at a task.
type attempt struct {
	*Budget
	lane chan struct{} // in which it holds a place
	gate *Gate
}

func (a *attempt) run(ctx context.Context, t task, fetch Fetch) (answer []byte, err error) {
	module, err := fetch(ctx)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), hostError(err))
	}
	threads := min(cmp.Or(a.limits().Cores, maxTaskThreads), maxTaskThreads, runtime.GOMAXPROCS(0))
	p, removeFolder, err := startChild(compileRole, t.Engine, threads)
	if err != nil {
		return nil, hostError(err)
	}
	defer removeFolder()
	done := make(chan struct{})
	go func() {
		defer close(done)
		answer, err = t.ask(p, module)
	}()
	stopped := a.supervise(ctx, p, done)
	_ = p.End()
	<-done
	return answer, cmp.Or(stopped, err)
}

// supervise returns once the child is done, or with why it must be killed.
func (a *attempt) supervise(ctx context.Context, p *child.Process, done <-chan struct{}) error {
	tick := time.NewTicker(meterPeriod)
	defer tick.Stop()
	for {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-tick.C:
		}
		usage := p.Usage()
		if err := a.limits().check(usage); err != nil {
			return fmt.Errorf("the kernel %w", err)
		}
		if a.gate.IsClosed() {
			return errHeld
		}
		if a.lane == a.quick && quickLimits.check(usage) != nil {
			select {
			case a.slow <- struct{}{}:
				<-a.quick
				a.lane = a.slow
			default:
				return errOutgrown
			}
		}
	}
}

func (l Limits) check(usage child.Usage) error {
	switch {
	case usage.ResidentBytes > l.MemoryBytes:
		return fmt.Errorf("is %w: %w, at the limit of %d MiB", ErrTooCostly, ErrOutOfMemory, l.MemoryBytes>>20)
	case usage.Processor > l.Processor:
		return tooCostly("it passed the limit of %v of processor time", l.Processor)
	}
	return nil
}
