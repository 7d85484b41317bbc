//go:build knownbugs

package fleetsim

import "testing"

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
