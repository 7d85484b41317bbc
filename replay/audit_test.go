package replay_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/replay"
)

var audits = flag.Int("audits", 0, "audit a job of 2,000,000 shards this many times for each forgery, instead of a small job")

func audit(t *testing.T, export *bundle.Export, seed string, share float64) (plan replay.Audit, caught bool) {
	t.Helper()
	plan, err := replay.PlanAudit(export, seed, share)
	if err == nil {
		err = replay.Check(t.Context(), fakeRunner{export: export}, plan.Subtrees, nil)
	}
	if caught = errors.As(err, new(*replay.Mismatch)); err != nil && !caught {
		t.Fatal(err)
	}
	return plan, caught
}

func TestAuditsCatchForgeriesAsOftenAsTheyClaim(t *testing.T) {
	tier.Long(t)
	shards, share, trials, counts := uint64(100), 0.1, 2000, []int{0, 1, 5, 20}
	if *audits > 0 {
		shards, share, trials, counts = 2_000_000, 0.01, *audits, []int{1, 10, 100, 300}
	}
	for _, count := range counts {
		t.Run(fmt.Sprint(count, " forged"), func(t *testing.T) {
			t.Parallel()
			// The forgeries are too small to stand out, and avoid subtrees that stand out anyway.
			honest := newJob(shards, nil).Open(t).Subtrees
			quiet := slices.DeleteFunc(rand.New(rand.NewPCG(7, 7)).Perm(len(honest)-1), func(i int) bool { return trueSums(honest[i].Block)[2] != 0 })
			export := newJob(shards, nudge, quiet[:count]...).Open(t)
			catches, claim := 0.0, 0.0
			for seed := range trials {
				plan, caught := audit(t, export, fmt.Sprint(seed), share)
				if claim = plan.Chance(count); caught {
					catches++
				}
			}
			t.Logf("claimed %.2f%%, caught %.2f%%", 100*claim, 100*catches/float64(trials))
			if expected := claim * float64(trials); math.Abs(catches-expected) > 4*math.Sqrt(expected*(1-claim)) {
				t.Errorf("%v catches, where %v were claimed", catches, expected)
			}
		})
	}
}

func TestAForgeryThatStandsOutIsAlwaysCaught(t *testing.T) {
	for name, export := range map[string]*bundle.Export{
		"5% off a large column":  newJob(2_000_000, func(sums []int64) { sums[0] -= sums[0] / 20 }, 1234).Open(t),
		"5% on a small column":   newJob(2_000_000, func(sums []int64) { sums[1] += sums[1] / 20 }, 3905).Open(t),
		"any change to the edge": newJob(2_000_000, nudge, 3906).Open(t),
	} {
		for seed := range 5 {
			plan, caught := audit(t, export, fmt.Sprint(seed), 0.01)
			if runs := replay.Shards(plan.Subtrees); !caught || plan.Drawn != 40 || runs > 26_000 {
				t.Errorf("%s: caught %v, with %d drawn and %d runs", name, caught, plan.Drawn, runs)
			}
		}
	}
}

func TestOneOutputsHeavyTailDoesNotHideAForgeryInAnother(t *testing.T) {
	job, r := newJob(1000, nil), rand.New(rand.NewPCG(1, 1))
	job.Contract.Outputs = append(job.Contract.Outputs, contract.Output{Name: "y", Type: contract.I64, Length: 1, Reduce: contract.Sum})
	for i := range job.Values {
		steady := []int64{1000 + r.Int64N(100)}
		if i == 617 {
			steady[0] = 1500
		}
		job.Values[i] = encode(append([]int64{int64(math.Exp(4 * r.NormFloat64())), 0, 0}, steady...))
	}
	plan, err := replay.PlanAudit(job.Open(t), "", 0.001)
	if err != nil || plan.Outliers != 2 || !slices.ContainsFunc(plan.Subtrees, func(s bundle.Subtree) bool { return s.Start == 617 }) {
		t.Errorf("got %+v, %v", plan, err)
	}
}

func TestAForgeryInOneColumnCannotHideBehindAnother(t *testing.T) {
	for name, forge := range map[string]func(sums []int64){
		"a small column is raised":  func(sums []int64) { sums[1] += 1000 },
		"a small column is lowered": func(sums []int64) { sums[1] -= 1000 },
		"a rare loss is invented":   func(sums []int64) { sums[2] += 50 },
		"a loss moves":              func(sums []int64) { sums[1], sums[2] = sums[1]-1000, sums[2]+1000 },
	} {
		for _, shards := range []uint64{2, 400} {
			job, r := newJob(shards, nil), rand.New(rand.NewPCG(1, 1))
			for i := range job.Values {
				sums := []int64{1e6 * int64(math.Exp(3*r.NormFloat64())), 1000 + r.Int64N(100), int64(i % 50 / 49 * 10)}
				if i == 1 {
					forge(sums)
				}
				job.Values[i] = encode(sums)
			}
			export := job.Open(t)
			for seed := range 5 {
				plan, err := replay.PlanAudit(export, fmt.Sprint(seed), 0.01)
				if err != nil || plan.Outliers > 4 || !slices.ContainsFunc(plan.Subtrees, func(s bundle.Subtree) bool { return s.Start == 1 }) {
					t.Errorf("%s in %d shards: %d outliers, %v", name, shards, plan.Outliers, err)
				}
			}
		}
	}
}

// Honest rare losses in other columns take the places that the audit keeps for outliers.
func TestForgeriesOfLikeSizeDoNotHideEachOther(t *testing.T) {
	var thirty []uint64
	for shard := range uint64(30) {
		thirty = append(thirty, 7+13*shard)
	}
	for _, forgeries := range [][]uint64{{1, 201}, {0, 1, 2}, thirty} {
		job, r := newJob(400, nil), rand.New(rand.NewPCG(1, 1))
		for i := range job.Values {
			sums := []int64{1e6 * int64(math.Exp(3*r.NormFloat64())), 1000 + r.Int64N(100), int64(i % 50 / 49 * 10)}
			if slices.Contains(forgeries, uint64(i)) {
				sums[2] += 50
			}
			job.Values[i] = encode(sums)
		}
		export := job.Open(t)
		for seed := range 20 {
			plan, err := replay.PlanAudit(export, fmt.Sprint(seed), 0.01)
			isCaught := false
			for _, subtree := range plan.Subtrees {
				isCaught = isCaught || slices.Contains(forgeries, subtree.Start)
			}
			if err != nil || plan.Outliers > 4 || !isCaught {
				t.Fatalf("forgeries at %v, seed %d: the sample has %d outliers, and starts with %v: %v", forgeries, seed, plan.Outliers, plan.Subtrees[0].Block, err)
			}
		}
	}
}

// An output can be so wide that a job keeps only one subtree of each size.
func TestASubtreeWithNoPeerIsAlwaysRecomputed(t *testing.T) {
	tier.Long(t)
	job := newJob(3, nil)
	job.Contract.Outputs[0].Length = contract.MaxOutputValues/2 + 1
	zeros := make([]byte, job.Contract.Outputs[0].Length)
	job.Values = [][]byte{zeros, zeros}
	export := job.Open(t)
	for seed := range 4 {
		if plan, err := replay.PlanAudit(export, fmt.Sprint(seed), 0.01); err != nil || len(plan.Subtrees) != 2 {
			t.Errorf("with seed %d: %d of 2 subtrees, %v", seed, len(plan.Subtrees), err)
		}
	}
}

func TestAuditsOfEverySize(t *testing.T) {
	export := newJob(1, nudge, 0).Open(t)
	if plan, caught := audit(t, export, "", 0.01); !caught || plan.Chance(1) != 1 || plan.ForgedFor(0.95) != 1 {
		t.Errorf("one shard: %+v", plan)
	}
	if plan := (replay.Audit{Total: 4, Drawn: 2}); math.Abs(plan.Chance(2)-5.0/6) > 1e-12 || plan.ForgedFor(0.95) != 3 {
		t.Errorf("two of four: %v and %d", plan.Chance(2), plan.ForgedFor(0.95))
	}
	for _, share := range []float64{0, -1, 1.5, math.NaN()} {
		_, err := replay.PlanAudit(export, "", share)
		wantError(t, err, "a sample must be")
	}
}
