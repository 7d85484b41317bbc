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
	if risk := riskOf(t, trial, 100); risk.Undisputed > 0 {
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
