package fleetsim

import (
	"math"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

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
func TestALineOfSmallJobsTakesHalfAVoteAShard(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	votesPerShard := func(shards uint64) float64 {
		s := inJobsOf(shards, 100*time.Millisecond, 0, time.Minute)
		return float64(s.answerCount) / s.usage().allAccepted
	}
	if control := votesPerShard(300_000); control > 0.5 {
		t.Errorf("even one large job takes %.2f votes a shard", control)
	}
	if votes := votesPerShard(1000); votes > 0.5 {
		t.Errorf("jobs of 1,000 shards take %.2f votes a shard", votes)
	}
}

// The simulated leader is charged for each vote what a real one with 100 times the fleet would take, at 10,000 a second.
func TestALineOfSmallJobsKeepsTheFleetBusy(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const shardTime, watchFor = 2 * time.Second, 3 * time.Minute
	busyShare := func(shards uint64) float64 {
		s, runs := inJobsOf(shards, shardTime, 10*time.Millisecond, watchFor), uint64(0)
		for _, j := range s.Ledger().Jobs() {
			runs += j.Runs()
		}
		return float64(runs) / float64(len(s.seats)) / float64(watchFor/shardTime)
	}
	if control := busyShare(300_000); control < 0.8 {
		t.Errorf("even one large job keeps only %.2f of the fleet busy", control)
	}
	if busy := busyShare(100); busy < 0.8 {
		t.Errorf("3,000 small jobs keep %.2f of the fleet busy", busy)
	}
}

// Small jobs go ahead of their turn, which must not be a way round the fair share.
func TestAStreamOfSmallJobsGetsOnlyItsShare(t *testing.T) {
	t.Parallel()
	s := steadyPool(100, 1)
	rival := s.Submit(Order{Analyst: "rival", Shards: 100_000})
	s.Run(10 * time.Second)
	before := s.usage()
	for range 400 { // over twice what the fleet can do
		s.Submit(Order{Shards: 50})
		s.Run(100 * time.Millisecond)
	}
	after := s.usage()
	if share := (after.spent[rival.Analyst] - before.spent[rival.Analyst]) / (after.all - before.all); share < 0.4 {
		t.Errorf("the rival has had only %.2f of the fleet", share)
	}
}

// A job that is alone puts its first fifth ahead of its other leases. Machines that are much faster than the rest make those
// lines long. A small job that waited in them had its confirmers replaced, and each replacement was a chance for colluders.
func TestASmallJobPassesLeasesThatWereUrgentOnlyWhileTheirJobWasAlone(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const jobs = 12
	trial := trialOf(Standard, fleet.Plotter, 0.06)
	trial.Agents, trial.Shards, trial.Tactics = 400, 5, Tactics{Speed: 16, Slots: 2, From: math.Inf(1)}
	shardTimes := 0.0
	for seed := range int64(jobs) {
		c, err := trial.cast(seed)
		if err != nil {
			t.Fatal(err)
		}
		s := New(c.config)
		c.fillFleet(s)
		j := s.Submit(c.order)
		if !s.Finish(j) {
			t.Fatal(stuck(seed))
		}
		shardTimes += j.Took().Seconds() / c.config.Fleet.ShardTime.Seconds() / jobs
	}
	if shardTimes > 3.5 { // they take about 2, and took over 5 behind those leases
		t.Errorf("small jobs took %.1f shard times", shardTimes)
	}
}
