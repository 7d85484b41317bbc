package fleetsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// warmFleet is the quick run's day on eight classes of machine, none of which lies.
func warmFleet(agents int, seed int64) Config {
	profile := small(agents).Fleet
	profile.Platforms, profile.Liars, profile.Seed = 8, nil, seed
	config := NewConfig(profile)
	config.Warm = true
	return config
}

func TestAnOfficeAndItsAccompliceKeepNoWrongSeal(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	trial := trialOf(Standard, Accomplice, 0)
	trial.Day, trial.Agents, trial.Shards, trial.Rules.GambleLimit = fleet.InOffices(), 200, 700, 9
	if risk := riskOf(t, trial, 100); risk.Wrong == 0 || risk.Undisputed+risk.Stuck+risk.Framed > 0 {
		t.Errorf("%+v", risk)
	}
}

func TestChecksCostTheNextJobNothing(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const seeds, shards, slack = 12, 4000, 1.02
	took := map[bool]time.Duration{}
	for seed := range int64(seeds) {
		for _, off := range []bool{false, true} {
			s := New(warmFleet(200, seed))
			s.Do(&schema.Command{Op: &schema.Command_ChecksOff{ChecksOff: off}})
			first := s.Submit(Order{Shards: shards})
			s.Finish(first)
			s.Run(first.Took() / 2)
			if checked := s.Ledger().Job(first.ID).Runs() > first.Runs+shards/10; checked == off {
				t.Fatalf("with checks off: %v, the sealed job went from %d to %d runs", off, first.Runs, s.Ledger().Job(first.ID).Runs())
			}
			next := s.Submit(Order{Shards: shards})
			s.Finish(next)
			took[off] += next.Took()
		}
	}
	if took[false] > scale(took[true], slack) {
		t.Errorf("the next jobs took %v with checks, and %v without", took[false], took[true])
	}
}

func TestChecksGoOnUnderNewLeaders(t *testing.T) {
	t.Parallel()
	const shards = 4000
	config := warmFleet(40, 1)
	config.Durable = true
	s := New(config)
	j := s.Submit(Order{Shards: shards})
	s.Finish(j)
	onTwo, _ := s.Ledger().TwoVoteShards(s.Ledger().Job(j.ID))
	for i := range 3 {
		s.After(time.Duration(i+1)*j.Took()/8, s.FailOver)
	}
	finished := s.FinishChecks(j)
	sampled, _ := s.Ledger().Job(j.ID).SecondEngineShards()
	if runs := s.Ledger().Job(j.ID).Runs() - j.Runs - sampled; !finished || onTwo < shards/2 || runs < onTwo || runs > onTwo*5/4 {
		t.Errorf("%d shards rested on two votes, and got %d runs; the checks ended: %v", onTwo, runs, finished)
	}
}

func TestTurncoatsDisputeNoRightSeal(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	trial := trialOf(Standard, Turncoat, 0.1)
	trial.Day.Fleet.Platforms = 8
	if risk := riskOf(t, trial, 20); risk.Slandered+risk.Stuck > 0 {
		t.Errorf("%+v", risk)
	}
}

// A tenth of the machines begin to be wrong now and then. The fleet turns noisy, which reopens all that rests on two votes.
func TestRechecksLeaveMostOfABusyPoolToNewJobs(t *testing.T) {
	t.Parallel()
	const agents, history = 50, 8000
	config := warmFleet(agents, 1)
	config.Fleet.Liars = []fleet.Liars{{Kind: fleet.Flaky, Share: 0.1, Rate: 0.05, After: fleet.Duration{Duration: never}}}
	s := New(config)
	var sealed []*Job
	for range 4 {
		sealed = append(sealed, s.Submit(Order{Shards: history / 4}))
		s.Finish(sealed[len(sealed)-1])
	}
	s.Submit(Order{Analyst: "ben", Shards: 10 * history})
	timeSmallJobs := func() (longest time.Duration) {
		for range 5 {
			j := s.Submit(Order{Analyst: "cy", Shards: 10})
			s.Finish(j)
			longest = max(longest, j.Took())
		}
		return longest
	}
	s.Run(10 * s.config.Fleet.ShardTime.Duration)
	calm := timeSmallJobs()
	config.Fleet.Liars[0].After.Duration = s.Now()
	inDoubt := func(j *Job) bool { return s.Ledger().Job(j.ID).Unsettled() > 0 }
	if !s.RunUntil(sealed[3].Ended, s.Ledger().Noisy) || !inDoubt(sealed[3]) {
		t.Fatal("the wrong answers reopened nothing")
	}
	if longest := timeSmallJobs(); longest > 3*calm {
		t.Errorf("a small job took up to %v, and %v before", longest, calm)
	}
	if !s.RunUntil(20*sealed[3].Ended, func() bool { return !slices.ContainsFunc(sealed, inDoubt) }) || !s.Ledger().Job(5).Running() {
		t.Error("the rechecks did not end while the large job ran")
	}
}

func TestSpedUpRulesChargeTheNextJobForChecksAsAtTheTruePace(t *testing.T) {
	t.Parallel()
	const shards = 8000
	checked := func(speedUp float64) uint64 {
		config := warmFleet(100, 1)
		config.Tuning.SpeedUp, config.Tuning.IdleCheckWait = speedUp, 600
		s := New(config)
		first := s.Submit(Order{Shards: shards})
		s.Finish(first)
		s.Finish(s.Submit(Order{Shards: shards}))
		return s.Ledger().Job(first.ID).Runs() - first.Runs
	}
	if hidden, shown := checked(1), checked(fleet.Quick().SpeedUp); hidden > shards/10 || shown < shards/2 {
		t.Errorf("during the next job, %d of %d shards were checked under the real rules, and %d under sped-up ones", hidden, shards, shown)
	}
}
