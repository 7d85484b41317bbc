package fleet_test

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestLeanStandInsSealWhatALocalRunGives(t *testing.T) {
	tier.Long(t)
	s := newSite(t, 0)
	f := s.startFleet(t, fleet.Config{Operator: s.Operator, Profile: fleet.Profile{
		Lean: true, Agents: 100, Seed: 1, Slots: []int{1, 4}, ShardTime: millis(50), SpeedSigma: 0.5, CostSigma: 0.5, Platforms: 3,
		LeavePerHour: 300, StallPerHour: 600, StallFor: millis(300), PausePerHour: 1200, PauseFor: millis(300),
		Offices: fleet.Offices{Count: 4, Share: 0.3},
		Rush:    fleet.Rush{After: millis(100), Over: millis(300), Share: 0.2},
		Exodus:  []fleet.Exodus{{After: millis(500), Share: 0.2, AwayFor: millis(500)}},
		Liars:   []fleet.Liars{{Kind: fleet.Always, Share: 0.01}, {Kind: fleet.Flaky, Share: 0.05, Rate: 0.2}},
	}})
	for _, job := range []kernels.Job{{Shards: 3001, Sums: 20, Top: true}, {Shards: 101, Sums: 20_000, Wet: 5_000}} {
		path := writeJob(t, job)
		s.wantSealed(t, s.submit(t, path), hashFrom(t, "run", path))
	}
	if r := f.Report(); r.Left == 0 || r.Stalls == 0 || len(r.Liars) == 0 || f.Err() != nil {
		t.Errorf("the fleet was too well behaved, or ended with %v: %+v", f.Err(), r)
	}

	s.submit(t, writeJob(t, kernels.Job{Shards: 1, Input: []byte("terrain")}))
	pooltest.Eventually(t, "the fleet refuses a job that it cannot run", func() bool {
		return f.Err() != nil && strings.Contains(f.Err().Error(), "lean stand-ins cannot run")
	})
}

func TestEveryKindOfLeanLiarLies(t *testing.T) {
	tier.Long(t)
	s, profile := newSite(t, 0), fleet.Profile{Lean: true, Agents: 40, Seed: 1, ShardTime: millis(10)}
	for _, kind := range []fleet.Kind{fleet.Always, fleet.Flaky, fleet.SameBug, fleet.Plotter} {
		profile.Liars = append(profile.Liars, fleet.Liars{Kind: kind, Share: 0.05, Rate: 0.1})
	}
	f := s.startFleet(t, fleet.Config{Profile: profile})
	s.submit(t, writeJob(t, kernels.Job{Shards: 1_000_000}))
	pooltest.Eventually(t, "each kind has sent a wrong answer", func() bool {
		kinds := map[fleet.Kind]bool{}
		for _, liar := range f.Report().Liars {
			kinds[liar.Kind] = true
		}
		return len(kinds) == len(profile.Liars)
	})
}
