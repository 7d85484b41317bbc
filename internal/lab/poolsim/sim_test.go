package poolsim

import (
	"bytes"
	"flag"
	"testing"
)

var seeds = flag.Uint64("seeds", 150, "how many seeds each sweep runs")

func sweep(t *testing.T, options Options) {
	summary := Sweep(t.Context(), 1, *seeds, options, func(uint64) {})
	for _, violation := range summary.Violations {
		t.Error(violation)
	}
	for _, f := range faults {
		if summary.Counts[f.name] == 0 && !t.Failed() {
			t.Errorf("no seed had the fault %q", f.name)
		}
	}
}

func TestPoolKeepsItsPromises(t *testing.T) { sweep(t, Options{}) }

func TestLogKeepsItsPromises(t *testing.T) { sweep(t, Options{LogOnly: true}) }

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(20) {
		var first, second bytes.Buffer
		a, b, untraced := Run(seed, Options{Trace: &first}), Run(seed, Options{Trace: &second}), Run(seed, Options{})
		if first.String() != second.String() || a.Events != b.Events || a.Events != untraced.Events {
			t.Errorf("seed %d ran in two ways", seed)
		}
	}
}
