package fleetsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// A busy leader's ticks are late, and each does only a little, so its straggler checks take minutes to go round. watchAbsence has the bound.
func TestABusyLeaderTakesLeasesFromMachinesThatHaveGone(t *testing.T) {
	t.Parallel()
	const agents, leaving, voteTime = 300, 30, 20 * time.Millisecond
	config := warmConfig(fleet.Surge(), agents, 1, func(p *fleet.Profile) { p.Rush = fleet.Rush{} })
	config.Delays.Vote, config.Delays.Tick, config.Tuning.VotesPerSecond = voteTime, 2*time.Second, 0.3/voteTime.Seconds()
	s := New(config)
	for i := range 4 {
		s.Submit(Order{Analyst: fmt.Sprint("analyst", i), Shards: leastSurgeShards})
	}
	s.Run(time.Minute)
	s.FailOver()
	s.Run(30 * time.Second)
	countHolders := func() (holders int) {
		for _, seat := range s.seats[:leaving] {
			if _, isAwaited, _ := s.Dispatcher().CheckAbsence(seat.occupant.id); isAwaited {
				holders++
			}
		}
		return holders
	}
	for seat := range leaving {
		s.Suffer(seat, Reconnect, time.Hour)
	}
	s.Run(2 * time.Second)
	before := countHolders()
	s.Run(3 * time.Minute)
	if after := countHolders(); before < leaving/2 || after > 0 {
		t.Errorf("%d machines left with leases, and blocks still wait for %d of them", before, after)
	}
}
