package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/launch"
)

const (
	// Of so many jobs that are under way at once, one is computed again.
	smallAtOnce = 100
	// The fleet first earns its trust on a job of warmingShards.
	warmingShards = 20_000
)

// Jobs runs many small jobs on lean stand-ins that answer flat out, and says what each costs the servers.
func Jobs() Scenario {
	return Scenario{
		Name: "jobs", study: studyJobs, Analysts: 10, SmallJobs: 100,
		Fleet: fleet.Profile{Agents: 200, Slots: []int{4}, Lean: true, Seed: 1},
		Job:   kernels.Job{Shards: 1000, Sums: 682},
	}
}

func studyJobs(ctx context.Context, s Scenario, setup Setup) (Result, error) {
	if s.SmallJobs < 1 || s.Analysts < 1 {
		return Result{}, errors.New("the run needs a job and an analyst")
	}
	return observe(ctx, s, setup, s.Fleet, func(o observer, ctx context.Context) error {
		if err := o.runJobs(ctx, "warming", 1, warmingShards); err != nil {
			return err
		}
		watch, began := o.rig.watchServers(), time.Now()
		if err := o.runJobs(ctx, "small", s.SmallJobs, s.Job.Shards); err != nil {
			return err
		}
		perSecond, load := float64(s.SmallJobs)/time.Since(began).Seconds(), watch()
		o.result.Doubts = append(o.result.Doubts, load.Doubts...)
		o.note("jobs a second", perSecond)
		o.note("accepted shards a second", perSecond*float64(s.Job.Shards))
		if o.rig.Pool != nil {
			o.note("coordinators' CPU ms a job", 1e3*load.Cores[launch.Coordinator]/perSecond)
			o.note("gateways' CPU ms a job", 1e3*load.Cores[launch.Gateway]/perSecond)
		}
		if o.rig.Pool == nil || s.Waiters == 0 {
			return nil
		}
		return o.watchWaiters(ctx)
	})
}

// watchWaiters has clients wait for paused jobs, and takes off what the idle pool costs.
func (o observer) watchWaiters(ctx context.Context) error {
	const settling, measuring = 10 * time.Second, 20 * time.Second
	jobs := make([]client.Job, len(o.analysts))
	for i, analyst := range o.analysts {
		job, err := submit(ctx, analyst, o.file(o.scenario.job(fmt.Sprint("awaited-", i), contract.MaxShards)))
		if err == nil {
			jobs[i], err = analyst.Change(ctx, job.ID, client.Change{Paused: new(true)})
		}
		if err != nil {
			return err
		}
	}
	cores := func(span time.Duration) float64 {
		_ = sleep(ctx, settling) // the caller returns its error
		watch := o.rig.watchServers()
		_ = sleep(ctx, span)
		return watch().Cores[launch.Coordinator]
	}
	idle := cores(measuring / 2)
	waiting, stop := context.WithCancel(ctx)
	var waiters errgroup.Group
	for i := range o.scenario.Waiters {
		waiters.Go(func() error {
			_, err := o.analysts[i%len(jobs)].Wait(waiting, jobs[i%len(jobs)].ID, nil)
			if waiting.Err() != nil {
				return ctx.Err()
			}
			return cmp.Or(err, errors.New("a paused job has ended"))
		})
	}
	o.note("coordinators' CPU µs a second for a waiting client", 1e6*(cores(measuring)-idle)/float64(o.scenario.Waiters))
	stop()
	return cmp.Or(waiters.Wait(), ctx.Err())
}

func (o observer) runJobs(ctx context.Context, name string, count int, shards uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(smallAtOnce)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, poolPatience)
			defer cancel()
			job := o.scenario.job(fmt.Sprint(name, "-", i), shards)
			ended, err := completeFile(ctx, o.analysts[i%len(o.analysts)], o.file(job), nil)
			if i%smallAtOnce == 0 {
				o.keepForCheck(job, ended)
			}
			return err
		})
	}
	return group.Wait()
}
