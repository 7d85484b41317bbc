//go:build knownbugs

package fleetsim

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

func TestKnownBug_pace_tests_were_loosened(t *testing.T) {
	for seed := range int64(25) {
		if lap := upsetLap(t, LeaderDies, 8, false, 1+seed, 1); lap.Stretch.Worst > 2.6 {
			t.Fatalf("seed %d: the stretch is %.2f, with %g catches", 1+seed, lap.Stretch.Worst, lap.Catches.Worst)
		}
	}
	for seed := range int64(12) {
		if stretch := checkRisingCosts(t, seed, 8, false); stretch > 2.2 {
			t.Fatalf("seed %d: with rising costs the stretch is %.3f", seed, stretch)
		}
	}
}

func TestKnownBug_shares_test_passes_by_its_seed(t *testing.T) {
	for seed := range int64(24) {
		shares, err := Crowd{Run: small(400), Analysts: 6, SmallShards: 10, ShardTimes: 100, Tuning: dispatch.DefaultTuning()}.Watch(t.Context(), seed)
		if err != nil {
			t.Skip(err)
		}
		if shares.SmallP99 > 10 {
			t.Fatalf("seed %d: small jobs take %.1f median shard times at p99", seed, shares.SmallP99)
		}
	}
}
