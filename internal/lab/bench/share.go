package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
)

const (
	crowdAnalysts = 60
	// Each analyst keeps jobsAtOnce jobs running, so that one has work waiting while another ends.
	jobsAtOnce = 3
	// A job of rank k has 1/k of the largest one's shards, up to zipfRanks.
	zipfRanks = 100
	// settleFor shard times pass before anything is measured.
	settleFor = 15
	// Visitors come two to a shard time, each with one small job: 1,000 shards for 40,000 agents.
	visitors, agentsPerSmallShard = 200, 40
)

// Share has 60 analysts keep 40,000 agents busy, while visitors each submit a small job.
func Share() Scenario {
	s := Full()
	s.Name, s.Steps = "share", []Step{{Name: "cold"}}
	s.Job.Shards = 300_000
	s.asClients = true
	s.study = func(ctx context.Context, s Scenario, setup Setup) (Result, error) {
		if setup.AnalystFile != "" && setup.OperatorFile == "" {
			return Result{}, errors.New("adding analysts to a pool elsewhere needs an operator's config")
		}
		return s.onRig(ctx, setup, func(r *Rig, result *Result) error {
			return (&crowd{scenario: s, rig: r}).watch(ctx, result)
		})
	}
	return s
}

// A crowd is many analysts on one rig.
type crowd struct {
	scenario Scenario
	rig      *Rig
	analysts []*client.Client // those who always have work, and then the visitors

	mu     sync.Mutex
	sealed []sealedJob
}

type sealedJob struct {
	kernels.Job
	Hash contract.Hash
}

func (c *crowd) watch(ctx context.Context, result *Result) error {
	for i := range crowdAnalysts + visitors {
		analyst, err := c.rig.newAnalyst(ctx, fmt.Sprint("analyst-", i))
		if err != nil {
			return err
		}
		defer analyst.Close()
		c.analysts = append(c.analysts, analyst)
	}
	errWatched := errors.New("the crowd has been watched for long enough")
	group, busy := errgroup.WithContext(ctx)
	for lane := range crowdAnalysts * jobsAtOnce {
		group.Go(func() error { return c.keepBusy(busy, lane) })
	}
	group.Go(func() error { return cmp.Or(c.measure(busy, result), errWatched) })
	if err := group.Wait(); !errors.Is(err, errWatched) {
		return err
	}
	c.rig.StopFleet()
	return result.checkAll(ctx, c.sealed)
}

func (r *Rig) newAnalyst(ctx context.Context, name string) (*client.Client, error) {
	account, err := r.Operator.AddAccount(ctx, client.NewAccount{Name: name})
	if err != nil {
		return nil, err
	}
	config := r.Analyst.Config()
	config.Token = account.Token
	return client.New(config)
}

// keepBusy runs one job after another, until ctx ends.
func (c *crowd) keepBusy(ctx context.Context, lane int) error {
	random := rand.New(rand.NewPCG(uint64(c.scenario.Fleet.Seed), uint64(lane)))
	for number := 0; ; number++ {
		job := c.scenario.job(fmt.Sprint(lane, "-", number), c.scenario.Job.Shards/uint64(1+random.IntN(zipfRanks)))
		if _, err := c.run(ctx, c.analysts[lane%crowdAnalysts], job); err != nil {
			return err
		}
	}
}

// run returns the time from the call to submit until the outputs have arrived.
func (c *crowd) run(ctx context.Context, analyst *client.Client, job kernels.Job) (time.Duration, error) {
	began := time.Now()
	ended, err := c.rig.complete(ctx, analyst, job)
	if err != nil {
		return 0, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if ended.State == client.Sealed {
		c.sealed = append(c.sealed, sealedJob{job, ended.ResultHash})
	}
	return time.Since(began), nil
}

func (c *crowd) measure(ctx context.Context, result *Result) error {
	profile := c.scenario.Fleet
	if err := sleep(ctx, settleFor*profile.ShardTime.Duration); err != nil {
		return err
	}
	var times []time.Duration
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.compareShares(ctx, result) })
	group.Go(func() (err error) {
		times, err = c.visit(ctx)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	// Costs have a mean of 1 and a long tail, so the median shard is shorter than the shard time.
	median := float64(profile.ShardTime.Duration) * math.Exp(-profile.CostSigma*profile.CostSigma/2)
	slices.Sort(times)
	for _, percent := range []int{50, 90, 99, 100} {
		result.note(fmt.Sprintf("median shard times to seal a small job, p%d", percent), float64(times[(len(times)*percent-1)/100])/median)
	}
	return nil
}

// compareShares watches the analysts for as long as visitors come.
func (c *crowd) compareShares(ctx context.Context, result *Result) error {
	const looks = 20
	profile, began := c.scenario.Fleet, time.Now()
	before, err := c.tally(ctx)
	after, fewestLeft := before, math.Inf(1)
	for look := 0; look < looks && err == nil; look++ {
		if err = sleep(ctx, visitors*c.visitorGap()/looks); err == nil {
			after, err = c.tally(ctx)
			fewestLeft = min(fewestLeft, slices.Min(after.left[:]))
		}
	}
	if err != nil {
		return err
	}
	runs := result.noteShares("runs", before.runs, after.runs)
	result.noteShares("accepted shards", before.accepted, after.accepted)
	result.note("fewest shards that an analyst ever had left", fewestLeft)
	result.note("share of the fleet's time spent on their runs", runs*float64(profile.ShardTime.Duration)/float64(time.Since(began))/profile.SpeedAfter(-1))
	return nil
}

// noteShares returns what all the analysts got between two tallies.
func (r *Result) noteShares(what string, before, after byAnalyst) (total float64) {
	got := after[:]
	for i := range got {
		got[i] -= before[i]
		total += got[i]
	}
	r.note(fmt.Sprintf("least %s for an analyst ÷ an equal share", what), slices.Min(got)*crowdAnalysts/total)
	r.note(fmt.Sprintf("most %s for an analyst ÷ an equal share", what), slices.Max(got)*crowdAnalysts/total)
	return total
}

func (c *crowd) visitorGap() time.Duration { return c.scenario.Fleet.ShardTime.Duration / 2 }

// visit returns how long each visitor's job took.
func (c *crowd) visit(ctx context.Context) ([]time.Duration, error) {
	times := make([]time.Duration, visitors)
	group, ctx := errgroup.WithContext(ctx)
	for i, visitor := range c.analysts[crowdAnalysts:] {
		group.Go(func() (err error) {
			if err = sleep(ctx, time.Duration(i)*c.visitorGap()); err == nil {
				times[i], err = c.run(ctx, visitor, c.scenario.job(fmt.Sprint("small-", i), uint64(c.scenario.Fleet.Agents/agentsPerSmallShard)))
			}
			return err
		})
	}
	return times, group.Wait()
}

type byAnalyst [crowdAnalysts]float64

// A tally sums up each analyst's jobs so far, in shards.
type tally struct{ runs, accepted, left byAnalyst }

func (c *crowd) tally(ctx context.Context) (t tally, err error) {
	const allJobs = 1000 // far more than an analyst gets through
	var group errgroup.Group
	for i, analyst := range c.analysts[:crowdAnalysts] {
		group.Go(func() error {
			page, err := insist(ctx, func() (client.JobPage, error) { return analyst.Jobs(ctx, client.JobFilter{Limit: allJobs}) })
			for _, job := range page.Jobs {
				t.runs[i] += float64(job.Runs)
				t.accepted[i] += float64(job.Accepted)
				t.left[i] += float64(job.Shards - job.Accepted)
			}
			return err
		})
	}
	err = group.Wait()
	return t, err
}
