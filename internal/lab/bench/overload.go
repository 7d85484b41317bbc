package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
)

// An overload's timetable, in shard times. Between the calm and the load, the pool's limit for submissions is found.
const calmAt, calmEndsAt, trialEndsAt, loadAt, usualLoadTakes, recoveryTakes = 15, 30, 40, 50, 30, 40

const (
	overloadFactor = 3
	// The limit for submissions is the rate of trialCallers who each wait for their answer. Under the load, mostCallers may be waiting.
	trialCallers, mostCallers = 64, 5000
	// A rate is back once it is backShare of what it was, since no two seconds are alike.
	backShare = 0.95
)

// What a pool can be given too much of.
const (
	Submissions = "submissions"
	Waiters     = "waiters"
	Work        = "work"
)

// Overload runs one large job on the fleet of [fleet.Field], with shards of a second. For a while it adds too much of something.
func Overload() Scenario {
	run := fleet.Field()
	run.Name, run.SpeedUp, run.Shards, run.Fleet.Agents, run.Fleet.Lean = "overload", 60, 50_000_000, 10_000, true
	s := Series(run)
	s.Steps, s.study, s.Analysts, s.TooMuch, s.Waiters = nil, studyOverload, crowdAnalysts, Submissions, 3000
	return s
}

func studyOverload(ctx context.Context, s Scenario, setup Setup) (Result, error) {
	v := &overload{loadEndsAt: loadAt + usualLoadTakes}
	if s.LoadFor > 0 {
		v.loadEndsAt = loadAt + float64(s.LoadFor)/float64(s.Fleet.ShardTime.Duration)
	}
	v.endsAt = v.loadEndsAt + recoveryTakes
	load := map[string]func(context.Context) error{Submissions: v.submitTooMany, Waiters: v.waitTooMuch, Work: func(context.Context) error { return nil }}[s.TooMuch]
	if load == nil || s.Analysts < 2 {
		return Result{}, fmt.Errorf("an overload needs two analysts, and is of %s, %s or %s, not %.40q", Submissions, Waiters, Work, s.TooMuch)
	}
	if s.TooMuch == Work { // blocks of one shard keep the pool from making larger leases of it
		at := func(count float64) fleet.Duration {
			return fleet.Duration{Duration: time.Duration(count * float64(s.Fleet.ShardTime.Duration))}
		}
		const extra = 1 - 1.0/overloadFactor
		s.Fleet.Agents, s.MaxBlock = overloadFactor*s.Fleet.Agents, 1
		s.Fleet.Rush = fleet.Rush{After: at(calmEndsAt), Over: at(loadAt - calmEndsAt), Share: extra}
		s.Fleet.Exodus = []fleet.Exodus{{After: at(v.loadEndsAt), Share: extra}}
	}
	return observe(ctx, s, setup, s.Fleet, func(o observer, ctx context.Context) (err error) {
		v.observer, v.large = o, s.job("large", s.Job.Shards)
		if v.submitted, err = o.analysts[0].Submit(ctx, o.file(v.large), client.SubmitOptions{MaxBlock: s.MaxBlock}); err != nil {
			return err
		}
		return o.during(ctx, v.endsAt, func(ctx context.Context, group *errgroup.Group) {
			group.Go(func() error { return v.follow(ctx) })
			group.Go(func() error { return load(ctx) })
		}, v.watch)
	})
}

type overload struct {
	observer
	large              kernels.Job
	submitted          client.Job
	accepted           atomic.Uint64
	loadEndsAt, endsAt float64
}

func (v *overload) at(shardTimes float64) time.Time {
	return v.rig.readyAt.Add(v.shardTimes(shardTimes))
}

// follow keeps the large job's count of accepted shards.
func (v *overload) follow(ctx context.Context) error {
	for v.now() < v.endsAt && sleep(ctx, fleet.ReportEvery) == nil {
		if job, err := v.analysts[0].Status(ctx, v.submitted.ID); err == nil && job.State.Ended() && v.now() < v.endsAt {
			return errors.New("the large job ended before the run did: give it more shards")
		} else if err == nil && !job.State.Ended() {
			v.accepted.Store(job.Progress())
		}
	}
	return nil
}

func (v *overload) watch(ctx context.Context) error {
	counts := watchRate(ctx, func() float64 { return float64(v.accepted.Load()) })
	if err := v.sleepUntil(ctx, calmAt); err != nil {
		return err
	}
	calm, err := v.watchFleet(ctx, "calm", calmEndsAt)
	if err := cmp.Or(err, v.sleepUntil(ctx, loadAt)); err != nil {
		return err
	}
	load := v.rig.watchServers()
	var holdings sync.WaitGroup
	defer holdings.Wait()
	holdings.Go(func() { v.noteHoldings(ctx, v.at(v.loadEndsAt)) })
	if _, err := v.watchFleet(ctx, "under the load", v.loadEndsAt); err != nil {
		return err
	}
	v.result.Doubts = append(v.result.Doubts, load().Doubts...)
	if v.scenario.TooMuch == Work && calm.share() >= busyEnough {
		v.result.Doubts = append(v.result.Doubts, "the calm fleet was less than the pool can take, so its triple was not three times that: raise --agents")
	}
	if err := v.sleepUntil(ctx, v.endsAt); err != nil {
		return err
	}
	v.noteRates(counts())

	stopped, err := insist(ctx, func() (client.Job, error) {
		if job, err := v.analysts[0].Status(ctx, v.submitted.ID); err != nil || job.StoppedAs != "" { // by a try whose answer was lost
			return client.Job{ID: job.StoppedAs}, err
		}
		return v.analysts[0].Stop(ctx, v.submitted.ID, client.Stop{Shards: v.accepted.Load()})
	})
	if err != nil {
		return err
	}
	ended, err := v.analysts[0].Wait(ctx, stopped.ID, nil)
	v.large.Shards = ended.Shards
	v.keepForCheck(v.large, ended)
	return cmp.Or(err, ended.Err())
}

func (v *overload) noteRates(accepted rates) {
	calm, loaded := accepted.between(v.at(calmAt), v.at(calmEndsAt)), accepted.between(v.at(loadAt), v.at(v.loadEndsAt))
	v.note("accepted shards a second, calm", calm)
	v.note("accepted shards a second, under the load", loaded)
	if calm > 0 {
		v.note("under the load ÷ calm", loaded/calm)
	}
	back, found := accepted.firstAtLeast(backShare*calm, v.at(v.loadEndsAt))
	if !found {
		v.result.Doubts = append(v.result.Doubts, "the rate never came back")
	}
	v.note("seconds from the load's end until the rate was back", cmp.Or(back, v.at(v.endsAt)).Sub(v.at(v.loadEndsAt)).Seconds())
}

// other returns one of the analysts who do not own the large job.
func (v *overload) other(number int) *client.Client { return v.analysts[1+number%(len(v.analysts)-1)] }

func (v *overload) submitTooMany(ctx context.Context) error {
	if err := v.sleepUntil(ctx, calmEndsAt); err != nil {
		return err
	}
	_, limit := v.submitUntil(ctx, trialEndsAt, trialCallers, rate.Inf)
	v.note("jobs made a second, at the limit", limit)
	if limit == 0 {
		return errors.New("the pool made no job in the time for finding its limit")
	}
	if err := v.sleepUntil(ctx, loadAt); err != nil {
		return err
	}
	asked, made := v.submitUntil(ctx, v.loadEndsAt, mostCallers, rate.Limit(overloadFactor*limit))
	v.note("submissions under the load ÷ that", asked/limit)
	v.note("jobs made under the load ÷ that", made/limit)
	return nil
}

// submitUntil sends jobs of one shard, each once, and returns how many were sent and made in a second. Its callers then hang up.
func (v *overload) submitUntil(ctx context.Context, end float64, callers int, perSecond rate.Limit) (asked, made float64) {
	ctx, cancel := context.WithDeadline(ctx, v.at(end))
	defer cancel()
	var calls errgroup.Group
	var answered atomic.Int64
	calls.SetLimit(callers)
	seconds := time.Until(v.at(end)).Seconds()
	for pace := rate.NewLimiter(perSecond, trialCallers); pace.Wait(ctx) == nil; asked++ {
		analyst, name := v.other(int(asked)), rand.Text()
		calls.Go(func() error {
			if _, err := analyst.Submit(ctx, v.file(v.scenario.job(name, 1)), client.SubmitOptions{Key: name}); err == nil {
				answered.Add(1)
			}
			return nil
		})
	}
	_ = calls.Wait() // a refusal is counted, and is no error
	return asked / seconds, float64(answered.Load()) / seconds
}

func (v *overload) waitTooMuch(ctx context.Context) error {
	if err := v.sleepUntil(ctx, loadAt); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, v.at(v.loadEndsAt))
	defer cancel()
	var waiting sync.WaitGroup
	var gaveUp atomic.Int64
	for range v.scenario.Waiters {
		waiting.Go(func() {
			if _, _ = v.analysts[0].Wait(ctx, v.submitted.ID, nil); ctx.Err() == nil {
				gaveUp.Add(1)
			}
		})
	}
	waiting.Wait()
	v.note("waiters that ended with an error", float64(gaveUp.Load()))
	return nil
}
