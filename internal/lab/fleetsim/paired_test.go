package fleetsim

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestPairedTakesTwoRunsOnOneClassAndItsSealAThird(t *testing.T) {
	t.Parallel()
	const shards = 10_000
	config := warmFleet(100, 1)
	config.Fleet.Platforms = 1
	s := New(config)
	j := s.Submit(Order{Shards: shards, Assurance: schema.Assurance_ASSURANCE_PAIRED})
	record := func() schema.State { return s.Ledger().Job(j.ID).State() }
	if !s.Finish(j) || record() != schema.State_STATE_SCREENED || j.RunsPerShard() > 2.05 || j.Accepted > shards/20 {
		t.Fatalf("it is %v, with %d shards accepted in %.3f runs each", record(), j.Accepted, j.RunsPerShard())
	}
	s.Seal(j)
	if !s.Finish(j) || record() != schema.State_STATE_SEALED || j.RunsPerShard() < 3 || j.RunsPerShard() > 3.05 || j.Accepted != shards {
		t.Fatalf("it is %v, with %d shards accepted in %.3f runs each", record(), j.Accepted, j.RunsPerShard())
	}
	if onTwo, known := s.Ledger().TwoVoteShards(s.Ledger().Job(j.ID)); onTwo > 0 || !known {
		t.Errorf("%d shards rest on two votes", onTwo)
	}
}

func TestPairedCatchesFaultyMachines(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, kind := range []fleet.Kind{fleet.Always, Sleeper, fleet.Flaky, fleet.SameBug} {
		if risk := riskOf(t, trialOf(Paired, kind, 0.03), 8); risk.Wrong+risk.Stuck+risk.Framed > 0 || risk.Caught == 0 {
			t.Errorf("%s: %+v", kind, risk)
		}
	}
}

func TestSealingAPairedJobUndoesMostOfThePlottersWins(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const jobs = 60
	trial := trialOf(Paired, fleet.Plotter, 0.04)
	trial.Shards, trial.Tactics, trial.Tactics.Open = 700, Repertoire()[1], 3
	paired := riskOf(t, trial, jobs)
	trial.SealLater = true
	if sealed := riskOf(t, trial, jobs); paired.Wrong < jobs/10 || sealed.Wrong > paired.Wrong/3 || sealed.Stuck > 0 {
		t.Errorf("paired: %+v\nand then sealed: %+v", paired, sealed)
	}
}
