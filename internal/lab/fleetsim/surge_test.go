package fleetsim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func withoutRush(p *fleet.Profile) { p.Rush = fleet.Rush{} }

// busyHugeFleet stands for 400,000 machines.
func busyHugeFleet(change func(*fleet.Profile)) *Sim {
	const agents, share = 1000, 1000.0 / 400_000
	config := warmConfig(fleet.Surge(), agents, 1, change)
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
	s := busyHugeFleet(withoutRush)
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
	s := busyHugeFleet(withoutRush)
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

// Each newcomer with a known bug starts a search of the whole fleet. A fiftieth of the fleet's time is nearly all of the leader's votes.
func TestFaultSearchesDoNotFloodTheLeaderOfAHugeFleet(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := busyHugeFleet(func(p *fleet.Profile) {
		p.Rush = fleet.Rush{After: fleet.Duration{Duration: time.Minute}, Over: fleet.Duration{Duration: 5 * time.Minute}, Share: 0.8}
		p.Liars = []fleet.Liars{{Kind: fleet.SameBug, Share: 0.1, Rate: 0.002}}
	})
	s.Run(time.Minute)
	part := s.watchSurgePart("", 7*time.Minute, 1)
	if t.Logf("%+v", part); part.Busy < 0.95 || part.QueueSeconds > 3 {
		t.Errorf("%.2f of the slots are busy, and answers queue for %.1f s", part.Busy, part.QueueSeconds)
	}
}

func TestALargeBlockCountsAsAllTheSlotsThatItFills(t *testing.T) {
	t.Parallel()
	s := busyHugeFleet(withoutRush)
	s.Run(90 * time.Second)
	counted := dispatch.NewFleet()
	for _, m := range s.machines {
		s.Dispatcher().AddToFleet(&counted, m.id)
	}
	busy := s.watchSurgePart("", time.Second, 1).Busy
	if told := float64(counted.BusySlots) / float64(counted.Slots); math.Abs(told-busy) > 0.05 {
		t.Errorf("%.2f of the slots are busy, and the pool says %.2f", busy, told)
	}
}
