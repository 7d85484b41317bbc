package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A sample ends at whichever comes first, but has at least one shard.
const (
	sampleTime   = 3 * time.Second
	sampleShards = 200
)

func newEstimateCommand() *cobra.Command {
	var shardTime time.Duration
	cmd := poolCommand("estimate JOB.toml", "Forecast a job's time and cost, from a few shards run here", "tidepool estimate job.toml",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			file, err := jobfile.Load(args[0])
			if err != nil {
				return err
			}
			if _, err := pool.Me(cmd.Context()); err != nil {
				return err
			}
			if shardTime == 0 {
				cmd.PrintErrln("timing a few shards on this machine")
				if shardTime, err = timeShards(cmd.Context(), file); err != nil {
					return err
				}
			}
			return show(cmd, writeEstimate)(pool.Estimate(cmd.Context(), client.EstimateRequest{
				Shards: file.Contract.Shards, ShardSeconds: shardTime.Seconds(), Assurance: file.Assurance, Group: file.Group,
			}))
		})
	cmd.Flags().DurationVar(&shardTime, "shard-time", 0, "take this for a shard's time, and run none")
	return cmd
}

// timeShards returns the mean time of shards drawn from the whole job, since the first may be unlike the rest.
func timeShards(ctx context.Context, file *jobfile.Job) (time.Duration, error) {
	runner, err := file.Runner(sandbox.DefaultEngine)
	if err != nil {
		return 0, err
	}
	defer runner.Close()
	began, shards := time.Now(), 0
	for ; shards < sampleShards && time.Since(began) < sampleTime; shards++ {
		if _, err := compute.Shard(ctx, runner.Program, file.Contract, rand.N(file.Contract.Shards), file.Timeout); err != nil {
			return 0, err
		}
	}
	return time.Since(began) / time.Duration(shards), nil
}

func writeEstimate(w io.Writer, e client.Estimate) {
	writeField(w, "shards", fmt.Sprintf("%s of about %s each", count(e.Shards), humanize.SIWithDigits(e.ShardSeconds, 1, "s")))
	writeField(w, "cost", fmt.Sprintf("%s core-hours, at %.2f runs a shard", humanize.Commaf(math.Ceil(100*e.CoreHours)/100), e.RunsPerShard))
	writeField(w, "would wait", e.Waiting)
	if e.Waiting == "" {
		writeField(w, "time", fmt.Sprintf("about %v on your share of %.0f slots, if they are as fast as this machine", roughly(e.Seconds), e.Slots))
	}
}
