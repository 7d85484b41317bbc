package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

const (
	// After the rush, the whole fleet is watched for so many shard times, and then for two spans after the leader's death.
	wholeFleetTakes, deathTakes, aftermathTakes = 30, 5, 25
	// The jobs that are open at the end may take drainStretch times their ideal time.
	drainStretch = 10
)

// Surge has analysts keep the fleet of [fleet.Surge] busy with large jobs while it grows tenfold. Then the leader dies.
func Surge() Scenario {
	s := Series(fleet.Surge())
	s.Steps, s.study, s.asClients, s.Analysts = nil, studySurge, true, crowdAnalysts
	return s
}

func studySurge(ctx context.Context, s Scenario, setup Setup) (Result, error) {
	if s.Analysts < 1 || s.Job.Shards < 1 {
		return Result{}, errors.New("a surge needs an analyst and a shard")
	}
	return observe(ctx, s, setup, s.Fleet, func(o observer, ctx context.Context) error {
		u := newSurge(o)
		u.deathAt = u.wholeAt + wholeFleetTakes
		u.endsAt = u.deathAt + deathTakes + aftermathTakes
		return u.during(ctx, u.endsAt+u.draining(), func(ctx context.Context, group *errgroup.Group) {
			u.sendJobs(ctx, group)
			group.Go(func() error { return u.killLeader(ctx, u.deathAt) })
		}, u.watch)
	})
}

type surge struct {
	observer
	rushAt, wholeAt, deathAt, endsAt float64
	asking                           sync.WaitGroup
}

func newSurge(o observer) *surge {
	u, rush := &surge{observer: o}, o.scenario.Fleet.Rush
	u.rushAt, u.wholeAt = u.inShardTimes(rush.After.Duration), u.inShardTimes(rush.After.Duration+rush.Over.Duration)
	return u
}

func (u *surge) inShardTimes(d time.Duration) float64 { return float64(d) / float64(u.shardTimes(1)) }

func (u *surge) draining() float64 {
	return drainStretch * float64(u.scenario.Analysts) * u.inShardTimes(u.scenario.Fleet.IdealTime(u.scenario.Job.Shards))
}

func (u *surge) sendJobs(ctx context.Context, group *errgroup.Group) {
	for number := range u.analysts {
		u.asking.Add(1)
		group.Go(func() error { return u.keepAsking(ctx, number) })
	}
}

// keepAsking begins with a part of a job, as if the analysts had begun at different times.
func (u *surge) keepAsking(ctx context.Context, number int) error {
	defer u.asking.Done()
	shards := u.scenario.Job.Shards * uint64(number+1) / uint64(len(u.analysts))
	for turn := 0; u.now() < u.endsAt; turn, shards = turn+1, u.scenario.Job.Shards {
		job := u.scenario.job(fmt.Sprint(number, "-", turn), shards)
		if err := u.ask(ctx, u.analysts[number], &request{Job: job, askedAt: u.now()}); err != nil {
			return err
		}
	}
	return nil
}

// watch returns once the jobs that were open at the end have ended too.
func (u *surge) watch(ctx context.Context) error {
	answers := watchRate(ctx, u.answersSoFar)
	var around [2]slotTime // the leader's death, and afterwards
	var before slotTime
	var noting []func()
	for _, part := range []struct {
		name   string
		endsAt float64
		spent  *slotTime
	}{
		{"before the rush", u.rushAt, new(slotTime)}, {"in the rush", u.wholeAt, new(slotTime)}, {"whole fleet", u.deathAt, &before},
		{"as the leader dies", u.deathAt + deathTakes, &around[0]}, {"afterwards", u.endsAt, &around[1]},
	} {
		end := u.watchYield(ctx)
		spent, err := u.watchFleet(ctx, part.name, part.endsAt)
		if err != nil {
			return err
		}
		yielded := end()
		*part.spent, noting = spent, append(noting, func() { u.noteYield(part.name, yielded()) })
	}
	for _, note := range noting {
		note()
	}
	lost := (before.share()-around[0].share())*deathTakes + (before.share()-around[1].share())*aftermathTakes
	u.note("seconds of the fleet's time lost to the leader's death", u.shardTimes(lost).Seconds())
	u.noteRecovery(answers())
	return u.awaitJobs(ctx)
}

func (u *surge) awaitJobs(ctx context.Context) error {
	u.asking.Wait()
	var shards, runs, slowest float64
	for _, r := range u.soFar() {
		shards, runs = shards+float64(r.Shards), runs+float64(r.last.Runs)
		if r.submittedAt > u.deathAt {
			slowest = max(slowest, r.submittedAt-r.askedAt)
		}
	}
	u.note("seconds for the slowest submission to the last leader", u.shardTimes(slowest).Seconds())
	if err := context.Cause(ctx); err != nil {
		u.note("jobs that never ended", float64(len(slices.DeleteFunc(u.soFar(), func(r request) bool { return r.last.State.Ended() }))))
		return err
	}
	u.note("seconds until the last job ended", time.Since(u.rig.readyAt).Seconds())
	u.note("runs a shard", runs/shards)
	u.note("stretch of all jobs together", u.rig.Profile.Offered(0, time.Since(u.rig.readyAt))/u.shardTimes(shards).Seconds())
	return nil
}

// answersSoFar counts those that were acknowledged. For a fleet elsewhere it counts the runs that the analysts have been told of.
func (u *surge) answersSoFar() (count float64) {
	if !u.rig.setup.FleetElsewhere {
		return float64(u.rig.FleetReport().Waits.Count())
	}
	for _, r := range u.soFar() {
		count += float64(r.last.Runs)
	}
	return count
}

func (u *surge) noteRecovery(answers rates) {
	death := u.rig.readyAt.Add(u.shardTimes(u.deathAt))
	former := answers.between(death.Add(-u.shardTimes(wholeFleetTakes)), death)
	stopped, resumed := answers.longestStandstill(death)
	u.note("seconds in which no answer was taken", resumed.Sub(stopped).Seconds())
	back, found := answers.firstAtLeast(0.9*former, resumed)
	if !found {
		u.result.Doubts = append(u.result.Doubts, "answers never came back to 90% of their former rate")
	}
	u.note("seconds until answers were at 90% of their former rate", cmp.Or(back, time.Now()).Sub(stopped).Seconds())
}
