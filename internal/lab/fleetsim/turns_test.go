package fleetsim

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// Larger blocks cost stretch, so a leader that keeps up must not cut them.
func TestALeaderThatKeepsUpCutsNoLargerBlocks(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	// At 33 µs, the last votes of some seeds take four fifths of the leader's time, which is no longer keeping up.
	for seed, perVote := range map[int64]time.Duration{1: 33, 7: 30, 8: 30} {
		s := warmPool(fleet.Field(), 1000, seed, func(*fleet.Profile) {})
		s.config.Delays.Vote = 40 * perVote * time.Microsecond
		if j := finish(t, s, s.Submit(Order{Shards: 50_000})); float64(s.answerCount) < 0.98*float64(j.Runs) {
			t.Errorf("seed %d: %d runs took only %d votes", seed, j.Runs, s.answerCount)
		}
	}
}

// The fleet is a fortieth of field's, so its leader stands for one that takes 60 µs over a vote.
// Even with no straggler checks, that could count only four fifths of the votes on single shards.
func TestASlowLeaderKeepsUpWithItsFleet(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const shards = 50_000
	for _, seed := range []int64{1, 7, 8, 9} {
		s := warmPool(fleet.Field(), 1000, seed, func(*fleet.Profile) {})
		s.config.Delays.Vote = 40 * 60 * time.Microsecond
		if j := finish(t, s, s.Submit(Order{Shards: shards})); j.Stretch() > 3.5 || s.answerCount > 1.5*shards {
			t.Errorf("seed %d: the stretch is %.2f, with %d votes", seed, j.Stretch(), s.answerCount)
		}
	}
}

// The fleet is a tenth of brisk's, and so is its leader.
func TestShortShardsTakeFewVotesFromTheStart(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const scale, shards = 10, 200_000
	day := fleet.Brisk()
	day.Fleet.Agents, day.Fleet.Liars = day.Fleet.Agents/scale, nil
	config := NewConfig(RunOf(day).Fleet)
	config.Delays.Vote = scale * 23 * time.Microsecond
	config.Tuning.VotesPerSecond /= scale
	s := New(config)
	for _, most := range []float64{8, 6} { // a new pool's first job, and its second
		s.answerCount = 0
		if j := finish(t, s, s.Submit(Order{Shards: shards})); j.Stretch() > most || s.answerCount > j.Runs/8 {
			t.Errorf("the stretch is %.2f, with %d votes for %d runs", j.Stretch(), s.answerCount, j.Runs)
		}
	}
}
