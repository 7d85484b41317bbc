//go:build knownbugs

package fleetsim

import (
	"testing"
	"time"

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

// inJobsOf gives 400 machines the same work in one job or in many, and watches them for a time.
func inJobsOf(shards uint64, shardTime, voteTime, watchFor time.Duration) *Sim {
	config := NewConfig(fleet.Profile{Agents: 400, Seed: 1, Platforms: 8, ShardTime: fleet.Duration{Duration: shardTime}})
	config.Warm, config.Delays.Vote = true, voteTime
	config.Tuning.VotesPerSecond /= 100 // as the fleet is a hundredth of a full one
	s := New(config)
	for range 300_000 / shards {
		s.Submit(Order{Shards: shards})
	}
	s.Run(watchFor)
	return s
}

// A leader with many small jobs was measured at about 10,000 votes a second. To finish 20,000 shards, each can have half a vote.
func TestKnownBug_votes_fall_short_of_the_brief(t *testing.T) {
	votesPerShard := func(shards uint64) float64 {
		s := inJobsOf(shards, 100*time.Millisecond, 0, time.Minute)
		return float64(s.answerCount) / s.usage().allAccepted
	}
	if control := votesPerShard(300_000); control > 0.5 {
		t.Skipf("even one large job takes %.2f votes a shard", control)
	}
	if votes := votesPerShard(1000); votes > 0.5 {
		t.Errorf("jobs of 1,000 shards take %.2f votes a shard", votes)
	}
}

// The simulated leader is charged for each vote what a real one with 100 times the fleet would take, at 10,000 a second.
func TestKnownBug_small_jobs_starve_the_votes(t *testing.T) {
	const shardTime, watchFor = 2 * time.Second, 3 * time.Minute
	busyShare := func(shards uint64) float64 {
		s, runs := inJobsOf(shards, shardTime, 10*time.Millisecond, watchFor), uint64(0)
		for _, j := range s.Ledger().Jobs() {
			runs += j.Runs()
		}
		return float64(runs) / float64(len(s.seats)) / float64(watchFor/shardTime)
	}
	if control := busyShare(300_000); control < 0.8 {
		t.Skipf("even one large job keeps only %.2f of the fleet busy", control)
	}
	if busy := busyShare(100); busy < 0.8 {
		t.Errorf("3,000 small jobs keep %.2f of the fleet busy", busy)
	}
}
