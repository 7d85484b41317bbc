package fleetsim

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// jobAfter runs a job on a fortieth of half of a fleet. Its hint, if any, comes from the job before it.
func jobAfter(t *testing.T, day fleet.Run, before Order) (j *Job, singleShards int) {
	config := warmConfig(day, 500, 1, func(*fleet.Profile) {})
	config.Tuning.VotesPerSecond /= 40
	s := New(config)
	before.Shards = 100
	finish(t, s, s.Submit(before))
	s.Run(time.Second)
	j = finish(t, s, s.Submit(Order{Shards: 50_000}))
	record := s.Ledger().Job(j.ID)
	for page := range record.Pages() {
		for b := range record.Page(page).Blocks() {
			if b.Span().Size() == 1 {
				singleShards++
			}
		}
	}
	return j, singleShards
}

func TestAHintSparesShortShardsTheirSmallestBlocks(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	_, hinted := jobAfter(t, fleet.Brisk(), Order{})
	if _, blind := jobAfter(t, fleet.Brisk(), Order{Analyst: "another"}); 2*hinted > blind {
		t.Errorf("%d blocks have one shard with a hint, and %d without", hinted, blind)
	}
}

func TestAWrongHintCostsFewRuns(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	day := fleet.Field()
	day.SpeedUp = 30
	blind, _ := jobAfter(t, day, Order{Analyst: "another"})
	for _, factor := range []float64{0.001, 0.06, 100} {
		if j, _ := jobAfter(t, day, Order{Cost: factor}); float64(j.Computed) > 1.1*float64(blind.Computed) {
			t.Errorf("a hint of %g times the cost took %d runs, and none took %d", factor, j.Computed, blind.Computed)
		}
	}
}
