package fleetsim

import (
	"math/rand/v2"
	"testing"
	"time"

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

// Paired jobs are asked to seal at any time, some after their votes are gone, while leaders and machines fail. All end sealed, and no progress falls.
func FuzzSealingPairedJobs(f *testing.F) {
	for seed := range int64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed int64) {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		config := warmFleet(3+random.IntN(10), seed)
		config.Fleet.Platforms, config.Durable, config.Rules.RecheckBlocks = 1+random.IntN(3), true, 1+random.IntN(300)
		s := New(config)
		s.every(time.Second, func() {
			s.Suffer(random.IntN(config.Fleet.Agents), Mishap(random.IntN(int(Mishaps))), s.exponential(2*time.Second))
			if random.IntN(15) == 0 {
				s.FailOver()
			}
		})
		var jobs []*Job
		for range 4 {
			j := s.Submit(Order{Shards: 1 + random.Uint64N(150), Assurance: schema.Assurance_ASSURANCE_PAIRED})
			if jobs = append(jobs, j); random.IntN(4) == 0 {
				s.After(3*time.Second+s.exponential(time.Second), func() { s.Do(&schema.Command{Op: &schema.Command_Seal{Seal: j.ID}}) })
			}
			s.Finish(j)
		}
		for _, j := range jobs {
			s.Run(5 * time.Second)
			s.Seal(j)
			if !s.Finish(j) || j.Wrong || !s.Ledger().Job(j.ID).Sealed() || j.Accepted != j.Shards {
				t.Fatalf("job %d of %d shards is %v, with %d accepted", j.ID, j.Shards, s.Ledger().Job(j.ID).State(), j.Accepted)
			}
		}
		if err := s.Ledger().CheckBooks(); err != nil {
			t.Error(err)
		}
	})
}
