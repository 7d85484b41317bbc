//go:build knownbugs

package fleetsim

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// The colluders have 50 times their usual share, so that a few jobs show their wins.
func TestKnownBug_colluders_win(t *testing.T) {
	trial := trialOf(Standard, fleet.Plotter, 0.1)
	trial.Agents, trial.Shards, trial.Classes, trial.Claims = 400, 700, []float64{1, 1, 1, 1, 1, 1, 1, 1}, []int{0, 1}
	trial.Tactics = Repertoire()[1]
	if risk := riskOf(t, trial, 100); risk.Wrong > 0 {
		t.Errorf("%+v", risk)
	}
}

func TestKnownBug_largest_class_confirms_its_bug(t *testing.T) {
	trial := trialOf(Standard, ClassBug, 0.9)
	trial.Agents, trial.Shards, trial.BadShards = 60, 600, 1
	if risk := riskOf(t, trial, 10); risk.Wrong > 0 {
		t.Errorf("%+v", risk)
	}
}

// The ordinary tests hold these limits only for the median of their seeds.
func TestKnownBug_tests_pass_by_their_seeds(t *testing.T) {
	for _, seed := range []int64{1, 7, 8} {
		if stretch := checkRisingCosts(t, seed, 8); stretch > 2.2 {
			t.Errorf("seed %d: with rising costs the stretch is %.3f", seed, stretch)
		}
	}
}
