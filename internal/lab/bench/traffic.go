package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/jobfile"
)

const (
	// Each analyst asks for a job once in asksEvery shard times on average, whether or not the last has ended.
	asksEvery = 4
	// With sizeExponent nine jobs in ten are small, and the rest have nearly all of the shards.
	sizeExponent = 1.5
	// One job in mapsOneIn is of maps. The largest is mapsSmaller times smaller.
	mapsOneIn, mapsSmaller = 10, 100

	// The first analysts also each send a sweep. Together those hold more work than the fleet does in a day.
	sweepers, sweepVariants, variantSmaller = 10, 500, 1000
	sweepID                                 = "day"

	// The past is stored with pastAtOnce jobs under way, and one in pastCheckedOneIn is computed again.
	pastAgents, pastAtOnce, pastCheckedOneIn = 60, 500, 100
)

// traffic is what the analysts of a [Day] do. Its times are in shard times since the fleet was ready.
type traffic struct {
	scenario   Scenario
	rig        *Rig
	analysts   []*client.Client
	sums, maps *jobfile.Job // one of each kernel

	submittingSweeps sync.WaitGroup

	mu       sync.Mutex
	requests []*request
	sealed   []sealedJob
}

// A request is a job that an analyst has asked for.
type request struct {
	kernels.Job
	askedAt, submittedAt, endedAt float64
	last                          client.Job
}

func (t *traffic) open(ctx context.Context) (err error) {
	for i := range t.scenario.Analysts {
		analyst, err := t.rig.newAnalyst(ctx, fmt.Sprint("analyst-", i))
		if err != nil {
			return err
		}
		t.analysts = append(t.analysts, analyst)
	}
	if t.sums, err = t.rig.loadJob(t.scenario.job("sums", 1)); err == nil {
		t.maps, err = t.rig.loadJob(asMaps(t.scenario.job("maps", 1)))
	}
	return err
}

func (t *traffic) close() {
	for _, analyst := range t.analysts {
		analyst.Close()
	}
}

func asMaps(job kernels.Job) kernels.Job {
	job.Sums, job.Wet, job.Top = kernels.Map, kernels.MapWet, false
	return job
}

// file spares a hundred thousand jobs a folder each.
func (t *traffic) file(job kernels.Job) *jobfile.Job {
	file := *t.sums
	if job.Wet > 0 {
		file = *t.maps
	}
	file.Name, file.Contract = job.Name, job.Contract()
	return &file
}

func (t *traffic) shardTimes(count float64) time.Duration {
	return time.Duration(count * float64(t.scenario.Fleet.ShardTime.Duration))
}

func (t *traffic) now() float64 {
	return float64(time.Since(t.rig.readyAt)) / float64(t.shardTimes(1))
}

func (t *traffic) sleepUntil(ctx context.Context, at float64) error {
	return sleep(ctx, t.shardTimes(at-t.now()))
}

func (t *traffic) keepForCheck(job kernels.Job, ended client.Job) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if ended.State == client.Sealed {
		t.sealed = append(t.sealed, sealedJob{job, ended.ResultHash})
	}
}

// pastFleet is the few machines that ran the stored jobs, flat out, and have left.
func pastFleet(today fleet.Profile) fleet.Profile {
	return fleet.Profile{Agents: pastAgents, Lean: today.Lean, SpeedUp: today.SpeedUp, Seed: -today.Seed - 1, Slots: today.Slots, PlatformShares: today.PlatformShares}
}

func (t *traffic) storePast(ctx context.Context) error {
	began := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pastAtOnce)
	bar := cli.NewProgress(t.rig.setup.Progress, "past jobs sent")
	defer bar.Close()
	for i := 0; i < t.scenario.StoredJobs && ctx.Err() == nil; i++ {
		bar.Set(uint64(i), uint64(t.scenario.StoredJobs), "")
		group.Go(func() error {
			job := t.scenario.job(fmt.Sprint("past-", i), 1)
			job.Sums = kernels.SmallValue
			ctx, cancel := context.WithTimeout(ctx, poolPatience)
			defer cancel()
			ended, err := completeFile(ctx, t.analysts[i%len(t.analysts)], t.file(job), nil)
			if i%pastCheckedOneIn == 0 {
				t.keepForCheck(job, ended)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("storing past jobs: %w", err)
	}
	fmt.Fprintf(t.rig.setup.Progress, "stored %d jobs in %.1f s\n", t.scenario.StoredJobs, time.Since(began).Seconds())
	return nil
}

func (t *traffic) send(ctx context.Context, group *errgroup.Group) {
	for number, analyst := range t.analysts {
		random := rand.New(rand.NewPCG(uint64(t.scenario.Fleet.Seed), uint64(number)))
		sizes := rand.NewZipf(random, sizeExponent, 1, t.scenario.Job.Shards-1)
		for at := random.ExpFloat64() * asksEvery; at < dayEndsAt; at += random.ExpFloat64() * asksEvery {
			job := t.scenario.job(fmt.Sprintf("%d-at-%.4f", number, at), 1+sizes.Uint64())
			if random.IntN(mapsOneIn) == 0 && job.Shards*mapsSmaller <= t.scenario.Job.Shards {
				job = asMaps(job)
			}
			group.Go(func() error {
				return t.ask(ctx, analyst, &request{Job: job, askedAt: at, last: client.Job{State: client.Running}})
			})
		}
		if number < sweepers {
			t.submittingSweeps.Add(1)
			group.Go(func() error { return t.submitSweep(ctx, number) })
		}
	}
}

func (t *traffic) ask(ctx context.Context, analyst *client.Client, r *request) error {
	if err := t.sleepUntil(ctx, r.askedAt); err != nil {
		return err
	}
	t.mu.Lock()
	t.requests = append(t.requests, r)
	t.mu.Unlock()
	var fell error
	see := func(job client.Job) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if job.Progress() < r.last.Progress() {
			fell = fmt.Errorf("the progress of %s fell from %d shards to %d", r.Name, r.last.Progress(), job.Progress())
		}
		job.Outputs = nil
		r.last, r.endedAt = job, t.now()
	}
	job, err := submit(ctx, analyst, t.file(r.Job))
	t.mu.Lock()
	r.submittedAt = t.now()
	t.mu.Unlock()
	if err == nil {
		job, err = analyst.Wait(ctx, job.ID, see)
	}
	if err := cmp.Or(err, job.Err()); err != nil {
		return fmt.Errorf("%s, of %d shards: %w", r.Name, r.Shards, err)
	}
	see(job)
	return fell
}

// soFar returns the requests that have been made.
func (t *traffic) soFar() (all []request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.requests {
		all = append(all, *r)
	}
	return all
}

// variant differs from the others of its sweep in how many sums it writes.
func (t *traffic) variant(sweep, number int, shards uint64) kernels.Job {
	job := t.scenario.job(fmt.Sprint("sweep-", sweep), shards)
	job.Sums = number
	return job
}

func (t *traffic) submitSweep(ctx context.Context, sweep int) error {
	defer t.submittingSweeps.Done()
	if err := t.sleepUntil(ctx, sweepsComeAt); err != nil {
		return err
	}
	var variants []jobfile.Variant
	for number := 1; number <= t.scenario.Variants; number++ {
		job := t.variant(sweep, number, t.scenario.Job.Shards*sweepVariants/uint64(t.scenario.Variants)/variantSmaller)
		variants = append(variants, jobfile.Variant{Job: t.file(job), Parameters: map[string]string{"sums": strconv.Itoa(number)}})
	}
	_, err := insist(ctx, func() ([]client.Variant, error) {
		return t.analysts[sweep].SubmitSweep(ctx, sweepID, variants, client.SubmitOptions{})
	})
	return err
}

// sweeps returns the variants of each.
func (t *traffic) sweeps(ctx context.Context) (all [sweepers][]client.Variant, err error) {
	t.submittingSweeps.Wait()
	var group errgroup.Group
	for sweep := range all {
		group.Go(func() (err error) {
			all[sweep], err = t.variantsOf(ctx, sweep)
			return err
		})
	}
	err = group.Wait()
	return all, err
}

// stopSweeps seals what all the variants of each sweep have done, so that their work is checked too.
func (t *traffic) stopSweeps(ctx context.Context) (unstopped int64, err error) {
	var refused atomic.Int64
	var group errgroup.Group
	for sweep, analyst := range t.analysts[:sweepers] {
		group.Go(func() error {
			variants, err := insist(ctx, func() ([]client.Variant, error) {
				variants, _, err := analyst.StopSweep(ctx, sweepID, 0)
				return variants, err
			})
			if err != nil && ctx.Err() != nil {
				return context.Cause(ctx)
			} else if err != nil { // as when a variant has yet to do its first shard
				refused.Add(1)
				fmt.Fprintf(t.rig.setup.Progress, "sweep %d cannot be stopped, and is NOT CHECKED: %v\n", sweep, err)
			}
			return t.awaitVariants(ctx, sweep, variants)
		})
	}
	err = group.Wait()
	return refused.Load(), err
}

// awaitVariants asks for the whole sweep, since a request for each variant takes a busy pool minutes.
func (t *traffic) awaitVariants(ctx context.Context, sweep int, variants []client.Variant) (err error) {
	for slices.ContainsFunc(variants, func(v client.Variant) bool { return !v.State.Ended() }) {
		if err := sleep(ctx, time.Second); err != nil {
			return err
		}
		if variants, err = t.variantsOf(ctx, sweep); err != nil {
			return err
		}
	}
	for _, v := range variants {
		if err := v.Err(); err != nil {
			return err
		}
		t.keepForCheck(t.variant(sweep, v.Number, v.Shards), v.Job)
	}
	return nil
}

func (t *traffic) variantsOf(ctx context.Context, sweep int) ([]client.Variant, error) {
	return insist(ctx, func() ([]client.Variant, error) {
		variants, _, err := t.analysts[sweep].Sweep(ctx, sweepID)
		return variants, err
	})
}
