package agent

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func leaseOn(engine wire.Engine, start uint64) *wire.Lease {
	l := leaseOf(start, 0)
	l.Engine = engine
	return l
}

func withoutCgo(c *Config) {
	c.Engines = func() []sandbox.Engine { return []sandbox.Engine{sandbox.Wazero, sandbox.Interpreter} }
}

func TestALeaseRunsOnItsEngineOrGoesBack(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start(withoutCgo)
		p := w.welcome()
		if want := []wire.Engine{wire.Engine_ENGINE_WAZERO, wire.Engine_ENGINE_INTERPRETER}; !slices.Equal(p.hello.Engines, want) {
			w.Errorf("it offers %v", p.hello.Engines)
		}
		own, assigned := leaseOf(0, 0), leaseOn(wire.Engine_ENGINE_INTERPRETER, 1)
		lacking, unknown := leaseOn(wire.Engine_ENGINE_WASMTIME, 2), leaseOn(99, 3)
		p.lease(own, assigned, lacking, unknown)
		p.wantReleased(lacking, unknown)
		w.pass(2 * shardTime)
		p.wantAnswers(own, assigned)
		if want := []sandbox.Engine{"", sandbox.Interpreter}; !slices.Equal(w.ranOn, want) {
			w.Errorf("it ran on %q", w.ranOn)
		}
	})
}

func TestOneEnginesAnswerIsNeverSentAsAnothers(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start(withoutCgo)
		p := w.welcome()
		p.lease(leaseOf(0, 0))
		w.pass(shardTime)
		p.wantAnswers(leaseOf(0, 0))

		again := leaseOn(wire.Engine_ENGINE_INTERPRETER, 0)
		p.lease(again)
		p.wantAnswers()
		w.pass(shardTime)
		p.wantAnswers(again)
		w.wantRan(0, 0)
	})
}

func TestEveryEngineOfThisBuildIsOfferedAndGivesTheSameBits(t *testing.T) {
	k := openKernels(t, t.TempDir(), 1<<30)
	k.longShard = time.Hour // or a machine that stalls would load it once more, for checkpoints
	if !slices.Equal(k.Engines(), sandbox.AllEngines()) {
		t.Fatalf("it has %v", k.Engines())
	}
	job, source := jobWithInput(1)
	want, err := runOn(t, k, job, source)
	if err != nil {
		t.Fatal(err)
	}
	c := job.Contract()
	for _, engine := range k.Engines() {
		got, err := k.Run(t.Context(), Shard{Job: &Job{Contract: c, ContractHash: c.Hash()}, Index: 3, Engine: engine, Blobs: source})
		if err != nil || !reflect.DeepEqual(got.Outputs, want.Outputs) {
			t.Errorf("%s gives other bits, or %v", engine, err)
		}
	}
	if loaded := len(k.programs.byKey); loaded != len(k.Engines()) {
		t.Errorf("the kernel was loaded %d times", loaded)
	}
}

func TestASlowerEngineGetsMoreTimeAndAFasterNoLess(t *testing.T) {
	const longest = 30 * 24 * time.Hour
	for _, test := range []struct {
		assigned, own sandbox.Engine
		timeout, want time.Duration
	}{
		{sandbox.Wazero, sandbox.Wasmtime, time.Second, 16 * time.Second},
		{sandbox.Wasmtime, sandbox.Wazero, time.Second, time.Second},
		{sandbox.Wazero, sandbox.Wazero, time.Second, time.Second},
		{sandbox.Interpreter, sandbox.Wasmtime, 0, 0},
		{sandbox.Interpreter, sandbox.Wasmtime, 1000 * longest, 1 << 62},
	} {
		if got := timeoutOn(test.assigned, test.own, test.timeout); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}
