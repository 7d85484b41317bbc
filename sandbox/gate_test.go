package sandbox

import (
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

type outcome struct {
	Result
	err error
}

func start(ctx context.Context, p Runner, shard uint64, opts RunOptions) <-chan outcome {
	done := make(chan outcome, 1)
	go func() {
		result, err := p.Run(ctx, shard, opts)
		done <- outcome{result, err}
	}()
	return done
}

// awaitRest returns once this process has all but stopped using the processor.
func awaitRest(t *testing.T) {
	t.Helper()
	for range 200 {
		before := processorTime()
		if time.Sleep(100 * time.Millisecond); processorTime()-before < 2*time.Millisecond {
			return
		}
	}
	t.Fatal("the process is still computing")
}

// awaitRun returns once a run holds one of p's slots.
func awaitRun(p *Program) {
	for {
		for i := range p.slots.all {
			if p.slots.all[i].busy.Load() {
				return
			}
		}
		runtime.Gosched()
	}
}

func TestClosedGateSuspendsEveryKindOfKernelUntilItEnds(t *testing.T) {
	tier.Long(t)
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
		for shard, want := range map[uint64]error{1: ErrTimeout, 2: context.Canceled, 3: ErrHost, 4: ErrTimeout} {
			p, gate := job{module: wat(t, endless)}.load(t, e), new(Gate)
			ctx, cancel := context.WithCancel(t.Context())
			done := start(ctx, p, shard, RunOptions{Gate: gate, Timeout: 300 * time.Millisecond})
			awaitRun(p)
			gate.Close()
			awaitRest(t)
			runtime.GC() // would hang if a suspended kernel kept Go from stopping the world
			select {
			case early := <-done:
				t.Fatalf("shard %d ended while it was suspended: %v", shard, early.err)
			case <-time.After(300 * time.Millisecond):
			}
			map[error]func(){ErrTimeout: gate.Open, context.Canceled: cancel, ErrHost: p.Close}[want]()
			if got := (<-done).err; !errors.Is(got, want) {
				t.Errorf("shard %d: got %v, want %v", shard, got, want)
			}
			cancel()
		}
	})
}

func TestSuspendingChangesNoAnswer(t *testing.T) {
	tier.Long(t)
	const turns = 100_000_000
	module := wat(t, script(`(local $i i32) (local $sum f64)
		(loop
			(local.set $sum (f64.add (local.get $sum) (f64.const 1)))
			(br_if 0 (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 100000000))))
		(call $answer (i64.trunc_f64_u (local.get $sum)))`))
	inParallel(t, func(t *testing.T, e Engine) {
		p, gate := job{module: module}.load(t, e), new(Gate)
		gate.Close()
		for range 3 {
			done := start(t.Context(), p, 0, RunOptions{Gate: gate})
			for len(done) == 0 {
				gate.Open()
				time.Sleep(watchPeriod / 2)
				gate.Close()
				time.Sleep(2 * watchPeriod)
			}
			if got := <-done; got.err != nil || binary.LittleEndian.Uint64(got.Outputs[0]) != turns {
				t.Fatalf("got %v, %v", got.Outputs, got.err)
			}
		}
	})
}
