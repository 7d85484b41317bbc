package fleetsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// Larger blocks cost stretch, so a leader that keeps up must not cut them.
func TestALeaderThatKeepsUpCutsNoLargerBlocks(t *testing.T) {
	t.Parallel()
	checkKeepsUp(t, 1)
}

func checkKeepsUp(t *testing.T, seed int64) {
	const shards = 50_000
	s := warmPool(fleet.Field(), 1000, seed, func(*fleet.Profile) {})
	s.config.Delays.Vote = 40 * 33 * time.Microsecond
	if j := finish(t, s, s.Submit(Order{Shards: shards})); float64(s.answerCount) < 0.98*float64(j.Runs) {
		t.Errorf("%d runs took only %d votes", j.Runs, s.answerCount)
	}
}

// The fleet is a fortieth of field's, so its leader stands for one that takes 60 µs over a vote.
// Even with no straggler checks, that could count only four fifths of the votes on single shards.
func TestASlowLeaderKeepsUpWithItsFleet(t *testing.T) {
	t.Parallel()
	checkSlowLeader(t, 1)
}

// checkSlowLeader runs three seeds. The leader must save votes on each, but one job's stretch is partly the luck of its last blocks.
func checkSlowLeader(t *testing.T, firstSeed int64) {
	var stretches []float64
	for seed := firstSeed; seed < firstSeed+3; seed++ {
		s := warmPool(fleet.Field(), 1000, seed, func(*fleet.Profile) {})
		s.config.Delays.Vote = 40 * 60 * time.Microsecond
		j := finish(t, s, s.Submit(Order{Shards: 50_000}))
		if stretches = append(stretches, j.Stretch()); float64(s.answerCount) > 0.7*float64(j.Runs) {
			t.Errorf("seed %d: %d runs took %d votes", seed, j.Runs, s.answerCount)
		}
	}
	if slices.Sort(stretches); stretches[1] > 3.3 {
		t.Errorf("the stretches are %.2f", stretches)
	}
}

// The fleet is a tenth of brisk's, and so is its leader.
func TestShortShardsTakeFewVotesFromTheStart(t *testing.T) {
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
