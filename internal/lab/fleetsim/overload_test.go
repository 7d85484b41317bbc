package fleetsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// The fleet has 12 times the shards that its leader can count one by one. No block of a small job can be larger.
func TestOverloadSlowsThePoolAndDoesNotCollapseIt(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const agents, analysts, voteTime, watchFor = 1000, 20, 5 * time.Millisecond, 2 * time.Minute
	day := fleet.Field()
	day.SpeedUp = 30
	for _, shards := range []uint64{4000, 70_000} {
		config := warmConfig(day, agents, 1, func(*fleet.Profile) {})
		config.Delays.Vote, config.Tuning.VotesPerSecond = voteTime, 0.6/voteTime.Seconds()
		s := New(config)
		for i := range analysts {
			s.Submit(Order{Analyst: fmt.Sprint("analyst", i), Shards: shards})
		}
		s.Run(watchFor)
		counted, accepted := float64(watchFor/voteTime), s.usage().allAccepted
		if queue := time.Duration(len(s.leader.gathered)) * voteTime; accepted < counted/5 || queue > 10*time.Second {
			t.Errorf("jobs of %d shards: %.0f were accepted in the time of %.0f votes, and answers queue for %v", shards, accepted, counted, queue)
		}
	}
}
