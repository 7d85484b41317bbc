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

func TestKnownBug_record_saves_nothing_on_one_class(t *testing.T) {
	const shards = 20_000
	s := warmPool(fleet.Full(), 100, 1, func(p *fleet.Profile) { p.Platforms, p.PlatformShares = 0, []float64{0.8, 0.1, 0.1} })
	j := s.Submit(Order{Shards: shards})
	s.Finish(j)
	if runs := float64(s.Ledger().Job(j.ID).Runs()) / shards; runs > 2.9 {
		t.Errorf("machines with long, clean records take %.2f runs a shard", runs)
	}
}
