package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/launch"
)

// stallsHeartbeat makes a silent agent's leases expire after 4.5 s: three heartbeats, and the grace for reconnecting.
const stallsHeartbeat = 500 * time.Millisecond

// Stalls runs one job on a calm pool, and on one whose agents are often cut off for longer than their leases last.
func Stalls() Scenario {
	s := undisturbed(Full())
	s.Name, s.Job.Shards, s.Fleet.Agents, s.Fleet.ShardTime.Duration = "stalls", 1_000_000, 10_000, time.Second
	s.Fleet.StallPerHour, s.Fleet.StallFor = 120, fleet.Duration{Duration: 6 * time.Second}
	s.Fleet.StallNetworkOnly, s.study = true, studyStalls
	return s
}

func studyStalls(ctx context.Context, s Scenario, setup Setup) (Result, error) {
	var expiredBefore, lateBefore float64
	s.Steps = []Step{
		{Name: "cold", JobShare: 0.1, Before: func(ctx context.Context, r *Rig) error {
			_, err := r.Operator.SetHeartbeat(ctx, stallsHeartbeat)
			return err
		}},
		{Name: "warm", Before: func(_ context.Context, r *Rig) error {
			expiredBefore, lateBefore = r.losses()
			return nil
		}},
	}
	baseline, err := undisturbed(s).onRig(ctx, setup.within("calm"), nil)
	if err != nil {
		return Result{}, err
	}
	result, err := s.onRig(ctx, setup.within("stalling"), func(r *Rig, result *Result) error {
		expired, late := r.losses()
		result.note("shards whose leases expired", expired-expiredBefore)
		result.note("late answers", late-lateBefore)
		return nil
	})
	if err != nil {
		return Result{}, err
	}
	calm, stalling := baseline.Runs[1], result.Runs[1]
	if calm.ResultHash != stalling.ResultHash {
		return Result{}, fmt.Errorf("the calm pool sealed %v, but the stalling one %v", calm.ResultHash, stalling.ResultHash)
	}
	calm.Name, stalling.Name = "calm", "stalling"
	result.Runs = []Run{calm, stalling}
	result.compareLoad(calm, stalling)
	return result, nil
}

func (r *Rig) losses() (expiredShards, lateAnswers float64) {
	return r.total(launch.Coordinator, "tidepool_expired_lease_shards_total"), r.total(launch.Coordinator, "tidepool_late_answers_total")
}
