package sandbox

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// endless runs for ever in a different way in each shard from 1 to 4, and at once in shard 0.
var endless = command(`(memory 100)
	(func $fork (param i32) (if (local.get 0) (then
		(call $fork (i32.sub (local.get 0) (i32.const 1))) (call $fork (i32.sub (local.get 0) (i32.const 1))))))
	(func $main (param $shard i32)
		(block (block (block (block (block (br_table 4 0 1 2 3 (local.get $shard)))
			(loop (br 0)))
			(call $fork (i32.const 100)))
			(loop (drop (call $yield)) (br 0)))
			(loop (memory.fill (i32.const 0) (i32.const 1) (i32.const 6000000)) (br 0)))
		(call $answer (i64.const 7)))`)

// With no loop and no recursion that goes on, each of these would still take half a minute or far more.
func TestTimeoutStopsStraightCode(t *testing.T) {
	tier.Long(t)
	const fill = "(memory.fill (i32.const 0) (i32.const 1) (i32.const 100000000))"
	const slow = "(f64.store (i32.const 512) (f64.sqrt (f64.load (i32.const 512))))"
	recursive := func(after string) string {
		return `(func $deep (param i32) (if (local.get 0) (then (call $deep (i32.sub (local.get 0) (i32.const 1))))) ` + after + `)
			(func $main (param i32) (call $deep (i32.const 30000)))`
	}
	for name, fields := range map[string]string{
		"bulk instructions": `(func $fill` + strings.Repeat(fill, 25) + `) (func $main (param i32)` + strings.Repeat("(call $fill)", 10000) + `)`,
		"long leaves":       `(func $leaf` + strings.Repeat(slow, 2000) + `(br 0))` + recursive(strings.Repeat("(call $leaf)", 50)),
		"long returns":      `(func $leaf` + strings.Repeat(slow, 18) + `)` + recursive(strings.Repeat("(call $leaf)", 20000)+"return"),
	} {
		module := wat(t, command(`(memory 1600)`+fields))
		for _, e := range Engines() {
			if _, err := (job{module: module}).load(t, e).Run(t.Context(), 0, RunOptions{Timeout: watchPeriod}); !errors.Is(err, ErrTimeout) {
				t.Errorf("%s on %s: got %v", name, e, err)
			}
		}
	}
}

func TestTimeoutStopsEveryKindOfEndlessKernel(t *testing.T) {
	tier.Long(t)
	onEachEngineAndSpare(t, func(t *testing.T, e Engine) {
		p := job{module: wat(t, endless)}.load(t, e)
		for shard := uint64(1); shard <= 4; shard++ {
			start := time.Now()
			_, err := p.Run(t.Context(), shard, RunOptions{Timeout: 30 * time.Millisecond})
			if elapsed := time.Since(start); !errors.Is(err, ErrTimeout) || elapsed < 30*time.Millisecond {
				t.Errorf("shard %d: got %v after %v", shard, err, elapsed)
			}
			if got := answer(t, p); got != 7 {
				t.Errorf("the next shard gave %d", got)
			}
		}
	})
}

// hog starts more endless shards than p has slots, and returns a function that waits for their errors.
func hog(ctx context.Context, p *Program, shards int) (wait func() []error) {
	var group sync.WaitGroup
	errs := make([]error, shards)
	for i := range errs {
		group.Go(func() { _, errs[i] = p.Run(ctx, 1, RunOptions{}) })
	}
	for p.slots.first.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	return func() []error { group.Wait(); return errs }
}

func TestCancellingStopsRunningAndWaitingShards(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	onEachEngine(t, func(t *testing.T, e Engine) {
		p := job{module: wat(t, endless)}.load(t, e)
		ctx, cancel := context.WithCancel(t.Context())
		wait := hog(ctx, p, 3*minSlots)
		runtime.GC() // would hang if a kernel kept Go from stopping the world
		cancel()
		for _, err := range wait() {
			if !errors.Is(err, context.Canceled) {
				t.Errorf("got %v", err)
			}
		}
		answer(t, p)
	})
}

func TestCloseStopsRunsAndRefusesLaterOnes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	onEachEngine(t, func(t *testing.T, e Engine) {
		p := job{module: wat(t, endless)}.load(t, e)
		wait := hog(t.Context(), p, 2*minSlots)
		p.Close()
		_, later := p.Run(t.Context(), 0, RunOptions{})
		for _, err := range append(wait(), later) {
			if !errors.Is(err, ErrHost) {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestThousandsOfCallersShareAProgram(t *testing.T) {
	module := wat(t, script(`(if (i32.eq (local.get $shard) (i32.const 9)) (then (loop (br 0))))
		(call $answer (i64.extend_i32_u (local.get $shard)))`))
	onEachEngine(t, func(t *testing.T, e Engine) {
		p := job{module: module}.load(t, e)
		var group sync.WaitGroup
		for i := range uint64(3000) {
			shard, timeout := i%9, time.Duration(0)
			if i%500 == 0 { // its time-out must stop no other
				shard, timeout = 9, time.Millisecond
			}
			group.Go(func() {
				result, err := p.Run(t.Context(), shard, RunOptions{Timeout: timeout})
				if shard == 9 != errors.Is(err, ErrTimeout) || shard != 9 && (err != nil || result.Outputs[0][0] != byte(shard)) {
					t.Errorf("shard %d gave %v, %v", shard, result.Outputs, err)
				}
			})
		}
		group.Wait()
	})
}

func TestOnlyProcessorTimeIsCharged(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		elapsed, used time.Duration
		running       int
		want          time.Duration
	}{
		"a core each":           {10 * ms, 40 * ms, 4, 10 * ms},
		"four on one core":      {12 * ms, 12 * ms, 4, 3 * ms},
		"throttled to a tenth":  {100 * ms, 10 * ms, 1, 10 * ms},
		"asleep for a night":    {8 * time.Hour, 2 * ms, 1, 2 * ms},
		"paused, and billed":    {time.Hour, time.Hour, 1, maxCharge},
		"other threads at work": {10 * ms, 300 * ms, 1, 10 * ms},
	} {
		if got := share(c.elapsed, c.used, c.running); got != c.want {
			t.Errorf("%s: charged %v, want %v", name, got, c.want)
		}
	}
}
