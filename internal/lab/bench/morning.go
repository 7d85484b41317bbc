package bench

import (
	"context"
	"errors"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

const (
	// The analysts' jobs wait for darkTakes shard times before the first machine is back. The fleet is judged
	// from settlingTakes after the last, for judgedTakes.
	darkTakes, settlingTakes, judgedTakes = 5, 15, 5
	// returningShare of the machines were off for the night.
	returningShare = 0.999
)

// Morning has 40,000 machines of [fleet.Surge], which the pool knows, come back within a minute to jobs that have waited for them.
func Morning() Scenario {
	s := Surge()
	s.Name, s.study, s.Fleet.Agents, s.Job.Shards = "morning", studyMorning, fleet.Field().Fleet.Agents, 200_000
	s.Fleet.Rush = fleet.Rush{
		After: fleet.Duration{Duration: darkTakes * s.Fleet.ShardTime.Duration}, Over: fleet.Duration{Duration: time.Minute}, Share: returningShare,
	}
	return s
}

func studyMorning(ctx context.Context, s Scenario, setup Setup) (Result, error) {
	if s.Analysts < 1 || s.Job.Shards < 1 {
		return Result{}, errors.New("a morning needs an analyst and a shard")
	}
	evening := s.Fleet
	if !setup.FleetElsewhere {
		evening.Rush = fleet.Rush{}
	}
	return observe(ctx, s, setup, evening, func(o observer, ctx context.Context) error {
		if !setup.FleetElsewhere {
			if err := o.rig.replaceFleet(ctx, s.Fleet); err != nil {
				return err
			}
		}
		u := newSurge(o)
		u.endsAt = u.wholeAt + settlingTakes + judgedTakes
		return u.during(ctx, u.endsAt+u.draining(), u.sendJobs, u.watchMorning)
	})
}

func (u *surge) watchMorning(ctx context.Context) error {
	if err := u.sleepUntil(ctx, u.rushAt); err != nil {
		return err
	}
	if _, err := u.watchFleet(ctx, "as they return", u.wholeAt); err != nil {
		return err
	}
	if err := u.sleepUntil(ctx, u.wholeAt+settlingTakes); err != nil {
		return err
	}
	// A machine that cannot connect offers no slots, and so would not lower the busy share.
	figures, err := insist(ctx, func() (client.Fleet, error) { return u.rig.Analyst.Fleet(ctx) })
	if err != nil {
		return err
	}
	u.note("share of the machines that are connected by then", float64(figures.Connected)/float64(u.scenario.Fleet.Agents))
	end := u.watchYield(ctx)
	if _, err := u.watchFleet(ctx, "once they have settled", u.endsAt); err != nil {
		return err
	}
	u.noteYield("once they have settled", end()())
	return u.awaitJobs(ctx)
}
