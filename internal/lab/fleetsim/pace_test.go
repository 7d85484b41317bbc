package fleetsim

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// stretchBesideALaptop is that of a job on some machines of one class with many slots, and a last one with a single slot.
func stretchBesideALaptop(t *testing.T, agents, slots int, labs ...string) float64 {
	config := NewConfig(fleet.Profile{Agents: agents + 1, Seed: 1, ShardTime: fleet.Duration{Duration: time.Second}})
	config.Warm, config.Reseat = true, func(seat *fleet.Seat) {
		if seat.Number < agents {
			seat.Slots = slots
		}
	}
	config.Lab = func(seat fleet.Seat) string {
		if seat.Number == agents || len(labs) == 0 {
			return ""
		}
		return labs[seat.Number%len(labs)]
	}
	s := New(config)
	return finish(t, s, s.Submit(Order{Shards: 3000})).Stretch()
}

func TestOneLaptopDoesNotSetThePace(t *testing.T) {
	t.Parallel()
	if stretch := stretchBesideALaptop(t, 2, 32); stretch > 2.6 {
		t.Errorf("beside two servers, the stretch is %.2f", stretch)
	}
	for _, labs := range [][]string{{"north", "south"}, {"north", "south", "east", "west", "inner"}} {
		if stretch := stretchBesideALaptop(t, 20, 4, labs...); stretch > 3.6 {
			t.Errorf("beside %d labs, the stretch is %.2f", len(labs), stretch)
		}
	}
}

// Plotters with a tenth of the machines are too many for any quorum of strangers.
func TestPlottersWhoShareAnInvitationWinNothing(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	trial := trialOf(Standard, fleet.Plotter, 0.1)
	trial.Shards, trial.Tactics = 600, Repertoire()[1]
	trial.Tactics.Open, trial.Tactics.Slots = 1, 1
	for trial.Invitations = range 3 {
		if risk := riskOf(t, trial, 40); risk.Stuck > 0 || (risk.Wrong == 0) != (trial.Invitations > 0) {
			t.Errorf("with %d invitations: %+v", trial.Invitations, risk)
		}
	}
}
