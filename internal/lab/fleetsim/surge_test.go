package fleetsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// The fleet stands for 400,000 machines. A new leader has no scout back, and its own wait behind the large blocks that agents hold.
func TestANewLeaderOfABusyFleetSoonCutsLargeBlocksAgain(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const agents, share = 1000, 1000.0 / 400_000
	config := warmConfig(fleet.Surge(), agents, 1, func(p *fleet.Profile) { p.Rush = fleet.Rush{} })
	config.Tuning.VotesPerSecond *= share
	config.Delays.Vote = scale(40*time.Microsecond, 1/share)
	s := New(config)
	for i := range 4 {
		s.Submit(Order{Analyst: fmt.Sprint("analyst", i), Shards: leastSurgeShards})
	}
	s.Run(2 * time.Minute)
	s.FailOver()
	s.Run(time.Minute)
	part := s.watchSurgePart("", time.Minute, share)
	if t.Logf("%+v", part); part.Busy < 0.95 {
		t.Errorf("%.2f of the slots are busy", part.Busy)
	}
}
