package fleetsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// busyHugeFleet stands for 400,000 machines.
func busyHugeFleet() *Sim {
	const agents, share = 1000, 1000.0 / 400_000
	config := warmConfig(fleet.Surge(), agents, 1, func(p *fleet.Profile) { p.Rush = fleet.Rush{} })
	config.Tuning.VotesPerSecond *= share
	config.Delays.Vote = scale(40*time.Microsecond, 1/share)
	s := New(config)
	for i := range 4 {
		s.Submit(Order{Analyst: fmt.Sprint("analyst", i), Shards: leastSurgeShards})
	}
	return s
}

// A new leader has no scout back, and its own wait behind the large blocks that agents hold.
func TestANewLeaderOfABusyFleetSoonCutsLargeBlocksAgain(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := busyHugeFleet()
	s.Run(2 * time.Minute)
	s.FailOver()
	s.Run(time.Minute)
	part := s.watchSurgePart("", time.Minute, 1)
	if t.Logf("%+v", part); part.Busy < 0.95 {
		t.Errorf("%.2f of the slots are busy", part.Busy)
	}
}

// To meet 400,000 machines and adopt their leases takes a leader several seconds. Answers must not wait for that.
func TestANewLeaderTakesAnswersBeforeItHasMetItsFleet(t *testing.T) {
	t.Parallel()
	s := busyHugeFleet()
	s.Run(time.Minute)
	former := s.watchSurgePart("", 20*time.Second, 1).VotesPerSecond
	var report SurgeReport
	s.FailOver()
	s.timeRecovery(&report, former)
	s.RunUntil(time.Minute, func() bool { return report.StandstillSeconds < report.RecoverySeconds })
	unmet := len(s.leader.rollCall.waiting)
	s.Run(time.Minute)
	if report.StandstillSeconds > 3 || report.RecoverySeconds > 15 || unmet < len(s.seats)/2 || s.leader.rollCall.isUnderWay {
		t.Errorf("votes were taken after %.1f s, with %d machines unmet, and were back after %.1f s", report.StandstillSeconds, unmet, report.RecoverySeconds)
	}
	if err := s.Dispatcher().CheckBooks(); err != nil {
		t.Error(err)
	}
}
