package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// After the rush, the whole fleet is watched for so many shard times, and then for two spans after the leader's death.
const wholeFleetTakes, deathTakes, aftermathTakes = 30, 5, 25

// Surge has analysts keep the fleet of [fleet.Surge] busy with large jobs while it grows tenfold. Then the leader dies.
func Surge() Scenario {
	s := Series(fleet.Surge())
	s.Steps, s.study, s.asClients, s.Analysts = nil, studySurge, true, crowdAnalysts
	return s
}

func studySurge(ctx context.Context, s Scenario, setup Setup) (Result, error) {
	result := Result{Scenario: s.Name, Agents: s.Fleet.Agents, Shards: s.Job.Shards, Seed: s.Fleet.Seed}
	if s.Analysts < 1 || setup.AnalystFile != "" && setup.OperatorFile == "" {
		return result, errors.New("a surge needs an analyst, and on a pool elsewhere an operator's config")
	}
	rig, err := Start(ctx, setup, s.Fleet)
	if err != nil {
		return result, err
	}
	defer rig.Stop()
	u := &surge{observer: observer{&traffic{scenario: s, rig: rig}, &result}}
	defer u.close()
	u.rushAt = float64(s.Fleet.Rush.After.Duration) / float64(u.shardTimes(1))
	u.wholeAt = u.rushAt + float64(s.Fleet.Rush.Over.Duration)/float64(u.shardTimes(1))
	u.deathAt = u.wholeAt + wholeFleetTakes
	u.endsAt = u.deathAt + deathTakes + aftermathTakes
	for _, step := range []func(context.Context) error{u.open, u.work, u.check} {
		if err := step(ctx); err != nil {
			return result, err
		}
	}
	return result, nil
}

type surge struct {
	observer
	rushAt, wholeAt, deathAt, endsAt float64
}

// work returns once the jobs that were open at the end have ended too.
func (u *surge) work(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for number := range u.analysts {
		group.Go(func() error { return u.keepAsking(ctx, number) })
	}
	group.Go(func() error { return u.killLeader(ctx, u.deathAt) })
	group.Go(func() error { return u.watch(ctx) })
	if err := group.Wait(); err != nil {
		return err
	}
	var shards, runs float64
	for _, r := range u.soFar() {
		shards, runs = shards+float64(r.Shards), runs+float64(r.last.Runs)
	}
	u.note("seconds until the last job ended", time.Since(u.rig.readyAt).Seconds())
	u.note("runs a shard", runs/shards)
	u.note("stretch of all jobs together", u.rig.Profile.Offered(0, time.Since(u.rig.readyAt))/u.shardTimes(shards).Seconds())
	return nil
}

// keepAsking begins with a part of a job, as if the analysts had begun at different times.
func (u *surge) keepAsking(ctx context.Context, number int) error {
	shards := u.scenario.Job.Shards * uint64(number+1) / uint64(len(u.analysts))
	for turn := 0; u.now() < u.endsAt; turn, shards = turn+1, u.scenario.Job.Shards {
		job := u.scenario.job(fmt.Sprint(number, "-", turn), shards)
		if err := u.ask(ctx, u.analysts[number], &request{Job: job, askedAt: u.now()}); err != nil {
			return err
		}
	}
	return nil
}

func (u *surge) watch(ctx context.Context) error {
	for _, part := range []struct {
		name   string
		endsAt float64
	}{{"before the rush", u.rushAt}, {"in the rush", u.wholeAt}, {"whole fleet", u.deathAt}, {"as the leader dies", u.deathAt + deathTakes}, {"afterwards", u.endsAt}} {
		var slowest time.Duration
		var asking errgroup.Group
		asking.Go(func() (err error) {
			slowest, err = u.timeListings(ctx, part.endsAt)
			return err
		})
		_, err := u.watchFleet(ctx, part.name, part.endsAt)
		if err := errors.Join(err, asking.Wait()); err != nil {
			return err
		}
		u.note("slowest list of jobs in seconds, "+part.name, slowest.Seconds())
	}
	return nil
}

// timeListings has an analyst list their jobs twice in each shard time.
func (u *surge) timeListings(ctx context.Context, until float64) (slowest time.Duration, err error) {
	for err == nil && u.now() < until {
		asked := time.Now()
		if _, err = insist(func() (client.JobPage, error) { return u.analysts[0].Jobs(ctx, client.JobFilter{}) }); err == nil {
			slowest = max(slowest, time.Since(asked))
			err = u.sleepUntil(ctx, min(u.now()+0.5, until))
		}
	}
	return slowest, err
}
