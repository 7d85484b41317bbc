package bench

import (
	"context"
	"errors"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	exodusShare = 0.3
	// The exodus comes after exodusAfter ideal times, which leaves room for a cold job
	// and a warm one. The third job starts exodusLead ideal times before it.
	exodusAfter, exodusLead = 7, 0.8
)

// Exodus runs a day's job again, and 30% of the agents go silent for good when it is at its busiest.
func Exodus(day Scenario) Scenario {
	day.Name, day.study = "exodus", studyExodus
	return day
}

func studyExodus(ctx context.Context, s Scenario, setup Setup) (Result, error) {
	ideal := s.Fleet.IdealTime(s.Job.Shards)
	after, lead := exodusAfter*ideal, time.Duration(exodusLead*float64(ideal))
	s.Fleet.Exodus = []fleet.Exodus{{After: fleet.Duration{Duration: after}, Share: exodusShare}}
	s.Steps = append(s.Steps, Step{Name: "exodus", Before: func(ctx context.Context, r *Rig) error {
		early := time.Until(r.readyAt.Add(after - lead))
		if early < 0 {
			return errors.New("the jobs before it took too long: this machine is too busy for a fleet of this size")
		}
		return sleep(ctx, early)
	}})
	return s.onRig(ctx, setup, func(r *Rig, result *Result) error {
		calm, hit := result.Runs[len(result.Runs)-2], result.Runs[len(result.Runs)-1]
		at, left := r.readyAt.Add(after).Sub(hit.began).Seconds(), s.Fleet.SpeedAfter(after)/s.Fleet.SpeedAfter(-1)
		explained := at + (calm.WallSeconds-at)/left
		result.note("share of the fleet's speed left", left)
		result.note("seconds that the lost speed explains", explained)
		result.note("wall time ÷ that", hit.WallSeconds/explained)
		result.compareLoad(calm, hit)
		return nil
	})
}

// compareLoad notes what an upset cost the coordinators.
func (r *Result) compareLoad(calm, upset Run) {
	before, after := calm.usageOf(launch.Coordinator), upset.usageOf(launch.Coordinator)
	r.note("coordinators' CPU time ÷ calm", after.CPUSeconds/before.CPUSeconds)
	r.note("coordinators' mean load ÷ calm", after.CPUSeconds/upset.WallSeconds/(before.CPUSeconds/calm.WallSeconds))
	if before.PeakCores > 0 { // a job of under a second has no peak
		r.note("coordinators' peak load ÷ calm", after.PeakCores/before.PeakCores)
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	wait.For(ctx, duration)
	return context.Cause(ctx)
}
