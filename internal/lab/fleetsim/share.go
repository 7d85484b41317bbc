package fleetsim

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

// A Crowd is many analysts on one warm pool. Each keeps work waiting, in jobs
// whose sizes follow a Zipf curve. Meanwhile others submit a small job now and then.
type Crowd struct {
	Run
	Analysts    int
	SmallShards uint64
	// ShardTimes is how long it is watched.
	ShardTimes int
	Tuning     dispatch.Tuning
	// VoteTime is [Delays.Vote].
	VoteTime time.Duration
}

// Shares is how a crowd fared.
type Shares struct {
	// Least and Most are the work that an analyst got done, against an equal share.
	Least float64 `json:"least"`
	Most  float64 `json:"most"`
	// LeastTime and MostTime are the same for the fleet's time, which includes confirmations, copies and fault searches.
	LeastTime float64 `json:"least_time"`
	MostTime  float64 `json:"most_time"`
	// Busy is the share of the fleet's time that went to runs.
	Busy float64 `json:"busy"`
	// OfferedPerShard is the offered time that went into each accepted shard, in runs of it.
	OfferedPerShard float64 `json:"offered_per_shard"`
	// The small jobs' times are in median shard times.
	SmallJobs   int     `json:"small_jobs"`
	SmallMedian float64 `json:"small_median"`
	SmallP99    float64 `json:"small_p99"`
	SmallRuns   float64 `json:"small_runs_per_shard"`
}

const (
	// The job of rank k has 1/k of the largest one's shards, up to zipfRanks.
	zipfRanks = 100
	// settleFor shard times pass before anything is measured.
	settleFor = 15
	// Each analyst of a crowd has jobsAtOnce jobs, so that one has work waiting while another ends.
	jobsAtOnce = 3
)

// Watch runs the crowd.
func (c Crowd) Watch(ctx context.Context, seed int64) (Shares, error) {
	if c.Analysts < 1 || c.SmallShards < 1 || c.ShardTimes < 1 {
		return Shares{}, errNothingToDo
	}
	config := NewConfig(c.Fleet)
	config.Fleet.Seed, config.Warm, config.Tuning, config.Cancelled = seed, true, c.Tuning, ctx.Err
	config.Delays.Vote = c.VoteTime
	s, shardTime := New(config), c.Fleet.ShardTime.Duration
	random := rand.New(rand.NewPCG(uint64(seed), 2))
	var submit func(analyst string)
	submit = func(analyst string) {
		shards := max(1, c.Shards/uint64(1+random.IntN(zipfRanks)))
		s.Submit(Order{Analyst: analyst, Shards: shards, Cost: math.Exp(random.Float64() - 0.5)}).OnEnd = func() { submit(analyst) }
	}
	// They come one after another, so the first has the idle fleet to itself.
	for i := range c.Analysts * jobsAtOnce {
		submit(fmt.Sprint("analyst", i%c.Analysts))
		s.Run(shardTime / time.Duration(c.Analysts))
	}
	s.Run(settleFor * shardTime)

	before, began := s.usage(), s.now
	var small []*Job
	for range 2 * c.ShardTimes {
		small = append(small, s.Submit(Order{Analyst: fmt.Sprint("visitor", len(small)), Shards: c.SmallShards}))
		s.Run(shardTime / 2)
	}
	shares := c.compare(before, s.usage(), s.offered(began, s.now)/shardTime.Seconds())

	var times []float64
	for _, j := range small {
		if !s.Finish(j) {
			return shares, cmp.Or(ctx.Err(), stuck(seed))
		}
		times = append(times, float64(j.Took())/float64(c.medianShardTime()))
		shares.SmallRuns += j.RunsPerShard() / float64(len(small))
	}
	slices.Sort(times)
	shares.SmallJobs, shares.SmallMedian, shares.SmallP99 = len(times), times[len(times)/2], times[(len(times)*99-1)/100]
	return shares, nil
}

// medianShardTime is below the shard time, since costs have a mean of 1 and a long tail.
func (c Crowd) medianShardTime() time.Duration {
	return scale(c.Fleet.ShardTime.Duration, math.Exp(-c.Fleet.CostSigma*c.Fleet.CostSigma/2))
}

// usage is the work that has been done, in shard times on a machine of speed 1.
type usage struct {
	all, allAccepted float64
	accepted, spent  map[string]float64 // by analyst
}

func (s *Sim) usage() usage {
	u := usage{accepted: map[string]float64{}, spent: map[string]float64{}}
	for _, j := range s.jobs {
		u.all += float64(j.Computed) * j.Cost
		u.spent[j.Analyst] += float64(j.Computed) * j.Cost
		u.accepted[j.Analyst] += float64(j.Accepted) * j.Cost
		u.allAccepted += float64(j.Accepted) * j.Cost
	}
	return u
}

func (c Crowd) compare(before, after usage, possible float64) (shares Shares) {
	shares.Busy = (after.all - before.all) / possible
	shares.OfferedPerShard = possible / (after.allAccepted - before.allAccepted)
	shares.Least, shares.Most = c.spread(before.accepted, after.accepted)
	shares.LeastTime, shares.MostTime = c.spread(before.spent, after.spent)
	return shares
}

func (c Crowd) spread(before, after map[string]float64) (least, most float64) {
	got, total := make([]float64, c.Analysts), 0.0
	for i := range got {
		name := fmt.Sprint("analyst", i)
		got[i] = after[name] - before[name]
		total += got[i]
	}
	equal := total / float64(c.Analysts)
	return slices.Min(got) / equal, slices.Max(got) / equal
}
