package fleetsim

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

// A Chain is small jobs that follow each other on a warm pool with nothing else to do, as those of a study do.
type Chain struct {
	Run
	// It has one job of each of Sizes in turn, Rounds times over.
	Sizes  []uint
	Rounds int
	Tuning dispatch.Tuning
}

// A Link sums up a chain's jobs of one size.
type Link struct {
	Shards uint `json:"shards"`
	Jobs   int  `json:"jobs"`
	// ShardTimes is from submission to result, in mean shard times.
	ShardTimes Spread `json:"shard_times"`
	// RunsPerShard counts the runs that were finished.
	RunsPerShard Spread `json:"runs_per_shard"`
	Wrong        int    `json:"wrong"`
}

// Repeat runs the chain once for each of some seeds.
func (c Chain) Repeat(ctx context.Context, firstSeed int64, seeds int) ([]Link, error) {
	if c.Rounds < 1 || len(c.Sizes) == 0 || slices.Min(c.Sizes) < 1 {
		return nil, errNothingToDo
	}
	bySeed, shardTime := make([][]Job, max(seeds, 0)), c.Fleet.ShardTime.Duration
	err := forSeeds(ctx, firstSeed, seeds, func(seed int64) error {
		config := NewConfig(c.Fleet)
		config.Fleet.Seed, config.Warm, config.Tuning, config.Cancelled = seed, true, c.Tuning, ctx.Err
		s, random := New(config), rand.New(rand.NewPCG(uint64(seed), 3))
		for _, size := range slices.Repeat(c.Sizes, c.Rounds) {
			j := s.Submit(Order{Shards: uint64(size)})
			if !s.Finish(j) {
				return stuck(seed)
			}
			bySeed[seed-firstSeed] = append(bySeed[seed-firstSeed], Job{Order: j.Order, Submitted: j.Submitted, Ended: j.Ended, Computed: j.Computed, Wrong: j.Wrong})
			const longestPause = 0.2
			s.Run(scale(shardTime, longestPause*random.Float64()))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var links []Link
	for _, size := range c.Sizes {
		jobs := slices.DeleteFunc(slices.Concat(bySeed...), func(j Job) bool { return j.Shards != uint64(size) })
		links = append(links, Link{
			Shards: size, Jobs: len(jobs),
			ShardTimes:   spreadOf(jobs, func(j Job) float64 { return float64(j.Took()) / float64(shardTime) }),
			RunsPerShard: spreadOf(jobs, func(j Job) float64 { return float64(j.Computed) / float64(size) }),
			Wrong:        len(slices.DeleteFunc(jobs, func(j Job) bool { return !j.Wrong })),
		})
	}
	return links, nil
}
