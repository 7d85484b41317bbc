//go:build knownbugs

package replay_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/replay"
)

// Honest rare losses in other columns take the places that the audit keeps for outliers.
func TestKnownBug_audit_misses_paired_forgeries(t *testing.T) {
	const shards, audits = 400, 20
	misses := func(forged ...uint64) (count int) {
		job, random := newJob(shards, nil), rand.New(rand.NewPCG(1, 1))
		for i := range job.Values {
			sums := []int64{1e6 * int64(math.Exp(3*random.NormFloat64())), 1000 + random.Int64N(100), int64(i % 50 / 49 * 10)}
			if slices.Contains(forged, uint64(i)) {
				sums[2] += 50
			}
			job.Values[i] = encode(sums)
		}
		export := job.Open(t)
		for seed := range audits {
			plan, err := replay.PlanAudit(export, fmt.Sprint(seed), 0.01)
			if err != nil {
				t.Skip(err)
			}
			if !slices.ContainsFunc(plan.Subtrees, func(s bundle.Subtree) bool { return slices.Contains(forged, s.Start) }) {
				count++
			}
		}
		return count
	}
	if alone, paired := misses(1), misses(1, 201); paired > alone {
		t.Errorf("of %d audits, %d miss one invented loss, and %d miss two that more than double the column's total", audits, alone, paired)
	}
}
