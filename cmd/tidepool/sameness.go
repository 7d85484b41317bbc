package main

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A pool keeps only what shards add up to, so it cannot tell that they were all the same. While it works,
// this machine runs random shards until two differ, which is usually at once.

// samenessPatience is how long a job that has ended waits for the first two.
const samenessPatience = 5 * time.Second

// watchSameness returns a function to call once, with the pool's outputs. That warns if they and the shards
// that were tried all point to one answer. It gives up at any error, which the pool will meet and report too.
func watchSameness(cmd *cobra.Command, file *jobfile.Job) func(pooled reduce.Outputs) {
	ctx, stop := context.WithCancel(cmd.Context())
	samples := make(chan sample, sampleShards)
	go func() {
		defer close(samples)
		if file.Contract.Shards > 1 {
			_, _ = takeSample(ctx, file, func(s sample) bool {
				samples <- s
				return s.allSame && uint64(s.shards) < file.Contract.Shards
			})
		}
	}()
	return func(pooled reduce.Outputs) {
		defer stop()
		if pooled == nil {
			return
		}
		var s sample
		select {
		case s = <-samples:
		case <-time.After(samenessPatience):
		}
		for len(samples) > 0 {
			s = <-samples
		}
		if s.allSame && couldRepeat(file.Contract, s.first.Outputs(), pooled) {
			warnOfSameness(cmd, fmt.Sprint(s.shards, " shards that were tried"))
		}
	}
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

func warnOfSameness(cmd *cobra.Command, shards string) {
	cmd.PrintErrf("warning: all %s gave the same output. If they should differ, seed the kernel from TIDEPOOL_SEED\n", shards)
}
