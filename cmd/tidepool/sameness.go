package main

import (
	"bytes"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A pool keeps only what shards add up to, so it cannot tell that they were all the same. While it works,
// this machine runs random shards until two differ, which is usually at once.

// samenessPatience is how long a job that has ended waits for the first two.
const samenessPatience = 5 * time.Second

// watchSameness returns a function to call once, with the pool's outputs. That returns how
// many shards were tried, or zero unless they and the outputs all point to one answer.
func watchSameness(ctx context.Context, file *jobfile.Job) func(reduce.Outputs) (tried int) {
	ctx, stop := context.WithCancel(ctx)
	tries := make(chan reduce.Outputs, sampleShards)
	go tryUntilDifferent(ctx, file, tries)
	return func(pooled reduce.Outputs) (tried int) {
		defer stop()
		if pooled == nil {
			return 0
		}
		var alike reduce.Outputs
		for late := time.After(samenessPatience); tried < 2 || len(tries) > 0; tried++ {
			select {
			case alike = <-tries:
			case <-late:
				return 0
			}
			if alike == nil {
				return 0
			}
		}
		if !couldRepeat(file.Contract, alike, pooled) {
			return 0
		}
		return tried
	}
}

// tryUntilDifferent sends the outputs of each shard that is like the first, and nil for one that is not.
// It gives up at any error, which the pool will meet and report too.
func tryUntilDifferent(ctx context.Context, file *jobfile.Job, tries chan<- reduce.Outputs) {
	defer close(tries)
	c := file.Contract
	if c.Shards < 2 {
		return
	}
	runner, err := file.Runner(sandbox.DefaultEngine)
	if err != nil {
		return
	}
	defer runner.Close()
	var first reduce.Outputs
	start, count := rand.N(c.Shards), min(c.Shards, sampleShards)
	for i := range count {
		leaf, err := compute.Shard(ctx, runner.Program, c, (start+i*(c.Shards/count))%c.Shards, file.Timeout)
		if err != nil {
			return
		}
		if i == 0 {
			first = leaf.Outputs()
		} else if !sameOutputs(leaf.Outputs(), first) {
			tries <- nil
			return
		}
		tries <- first
	}
}

func sameOutputs(a, b reduce.Outputs) bool {
	return maps.EqualFunc(a, b, func(a, b reduce.Table) bool {
		fileA, _ := a.File()
		fileB, _ := b.File()
		return bytes.Equal(fileA, fileB)
	})
}

// couldRepeat reports whether a job's first rows are those of one shard, repeated.
// So a model whose shards are nearly all zeros, as those of rare floods are, draws no warning.
func couldRepeat(c *contract.Contract, shard, job reduce.Outputs) bool {
	const rounding = 1e-9
	for _, output := range c.Outputs {
		one, all, times := shard[output.Name], job[output.Name], 1.0
		if output.Reduce == contract.Sum {
			times = float64(c.Shards)
		}
		if (one.Rows() == 0) != (all.Rows() == 0) {
			return false
		}
		for column := range min(one.Rows(), 1) * one.Length() {
			if want := times * one.Float(0, column); math.Abs(all.Float(0, column)-want) > rounding*math.Abs(want) {
				return false
			}
		}
	}
	return true
}
