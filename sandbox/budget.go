package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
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
	errOutgrown = errors.New("the task must wait for the slow lane")
	errHeld     = errors.New("the task's gate has closed")
)

// A noChildError says that this program cannot start itself, as in a bare chroot, under an emulator, or through a dynamic loader.
type noChildError struct{ error }

func (e noChildError) Unwrap() error { return e.error }

// A Budget admits and compiles kernels in child processes, which it kills when they pass
// its limits or are no longer wanted. An engine cannot be stopped in any other way.
//
// It bounds all its children together, yet keeps a costly kernel out of the way of usual ones.
// Each task starts in the quick lane, which holds two, of up to 160 MiB and 8 s each. One that
// outgrows it moves to the slow lane, which holds one. If that is taken, it waits, and starts again.
// So does one that must make way there: see [slowLane].
type Budget struct {
	limits func() Limits
	quick  chan struct{}
	slow   slowLane
}

// NewBudget returns a budget that calls limits as its tasks run, so they may change.
func NewBudget(limits func() Limits) *Budget {
	return &Budget{limits: limits, quick: make(chan struct{}, quickTasks)}
}

// Admit is [AdmitNew]. An error is the kernel's fault, unless it is [ErrHost] or that of ctx.
// It calls fetch only once there is room, so that a queue of kernels holds no memory.
func (b *Budget) Admit(ctx context.Context, fetch Fetch) ([]byte, error) {
	return b.do(ctx, task{Admit: true}, fetch, nil)
}

// AdmitStored is [Budget.Admit] for the kernel of a contract that exists already, whose stack is not checked.
func (b *Budget) AdmitStored(ctx context.Context, fetch Fetch) ([]byte, error) {
	return b.do(ctx, task{Admit: true, Stored: true}, fetch, nil)
}

// do runs a task to its end. While gate is closed, it has no child.
func (b *Budget) do(ctx context.Context, t task, fetch Fetch, gate *Gate) ([]byte, error) {
	a := attempt{Budget: b, gate: gate}
	for {
		if err := gate.Wait(ctx); err != nil {
			return nil, err
		}
		answer, err := a.runInLane(ctx, t, fetch)
		if !errors.Is(err, errOutgrown) && !errors.Is(err, errHeld) {
			return answer, err
		}
	}
}

// An attempt is a task's latest try, in a child of its own.
type attempt struct {
	*Budget
	gate    *Gate
	inQuick bool
	claim   claim // whose cost is zero until the task has outgrown the quick lane
}

func (a *attempt) runInLane(ctx context.Context, t task, fetch Fetch) ([]byte, error) {
	defer a.slow.leave(&a.claim)
	defer a.leaveQuick()
	if a.claim.cost == 0 {
		select {
		case a.quick <- struct{}{}:
			a.inQuick = true
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	} else if err := a.slow.take(ctx, &a.claim); err != nil {
		return nil, err
	}
	return a.run(ctx, t, fetch)
}

func (a *attempt) leaveQuick() {
	if a.inQuick {
		<-a.quick
		a.inQuick = false
	}
}

func (a *attempt) run(ctx context.Context, t task, fetch Fetch) (answer []byte, err error) {
	module, err := fetch(ctx)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), hostError(err))
	}
	threads := min(cmp.Or(a.limits().Cores, maxTaskThreads), maxTaskThreads, runtime.GOMAXPROCS(0))
	p, removeFolder, err := startChild(compileRole, t.Engine, threads)
	if err != nil {
		return nil, hostError(noChildError{err})
	}
	defer removeFolder()
	done := make(chan struct{})
	go func() {
		defer close(done)
		answer, err = t.ask(p, module)
	}()
	stopped := a.supervise(ctx, p, module, done)
	_ = p.End()
	<-done
	return answer, cmp.Or(stopped, err)
}

// supervise returns once the child is done, or with why it must be killed.
func (a *attempt) supervise(ctx context.Context, p *child.Process, module []byte, done <-chan struct{}) error {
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
		switch {
		case a.inQuick && quickLimits.check(usage) != nil:
			a.claim = claim{module: contract.HashOf(module), cost: quickLimits.Processor}
			if !a.slow.tryTake(&a.claim) {
				return errOutgrown
			}
			a.leaveQuick()
		case !a.inQuick && a.slow.mustYield(usage.Processor):
			a.claim.cost = max(a.claim.cost, usage.Processor)
			return errOutgrown
		}
	}
}

// compileHere holds a compilation in this process to the limit on memory. It can only stop
// waiting for one that passes it, so the caller should then end the process.
func (b *Budget) compileHere(ctx context.Context, compile func() (compiled, error)) (compiled, error) {
	var kernel compiled
	done, grown := make(chan error, 1), meterGrowth()
	go func() {
		var err error
		kernel, err = compile()
		done <- err
	}()
	for tick := time.Tick(meterPeriod); ; {
		select {
		case err := <-done:
			return kernel, err
		case <-ctx.Done():
			return compiled{}, ctx.Err()
		case <-tick:
		}
		if err := b.limits().check(child.Usage{ResidentBytes: grown()}); err != nil {
			return compiled{}, fmt.Errorf("the kernel %w", err)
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
