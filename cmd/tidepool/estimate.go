package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func newEstimateCommand() *cobra.Command {
	var shardTime time.Duration
	cmd := poolCommand("estimate JOB.toml", "Forecast the time and cost of a job or a flood study, from a few shards run here", "tidepool estimate job.toml\ntidepool estimate muncie/study.toml",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			if isStudy(args[0]) {
				if shardTime != 0 {
					return errors.New("a study's jobs have shards of several lengths, so leave out --shard-time")
				}
				return estimateStudy(cmd, pool, args[0])
			}
			file, jobs, shards, err := loadFirstVariant(cmd, args[0])
			if err != nil {
				return err
			}
			if _, err := pool.Me(cmd.Context()); err != nil {
				return err
			}
			for _, source := range file.Sources { // whose group it inherits
				earlier, err := pool.Status(cmd.Context(), source.Job)
				if err != nil {
					return err
				}
				file.Group = cmp.Or(file.Group, earlier.Group)
			}
			tried := sample{shards: 1, took: shardTime}
			if shardTime == 0 {
				cmd.PrintErrln("timing a few shards on this machine")
				tried, err = takeSample(cmd.Context(), file, within(sampleTime))
				if err := cmp.Or(err, tried.checkConcats(file.Contract)); err != nil {
					return err
				}
				if tried.allSame {
					warnOfSameness(cmd, fmt.Sprint(tried.shards, " shards that were tried"))
				}
			}
			return show(cmd, writeEstimate)(pool.Estimate(cmd.Context(), tried.request(file, jobs, shards)))
		})
	cmd.Flags().DurationVar(&shardTime, "shard-time", 0, "take this for a shard's time, and run none")
	return cmd
}

// loadFirstVariant lets one job stand for all of a sweep's, and counts the shards of all.
func loadFirstVariant(cmd *cobra.Command, path string) (file *jobfile.Job, jobs, shards uint64, err error) {
	if file, err = loader(cmd).Load(path); err == nil {
		return file, 1, file.Contract.Shards, nil
	} else if !errors.Is(err, jobfile.ErrSweep) {
		return nil, 0, 0, err
	}
	variants, err := loader(cmd).LoadSweep(path)
	if err != nil {
		return nil, 0, 0, err
	}
	return variants[0].Job, uint64(len(variants)), shardsUpTo(variants, contract.MaxShards), nil
}

func writeEstimate(w io.Writer, e client.Estimate) {
	writeField(w, "shards", fmt.Sprintf("%s of about %s each", count(e.Shards), humanize.SIWithDigits(e.ShardSeconds, 1, "s")))
	writeField(w, "cost", fmt.Sprintf("%s core-hours, at %.2f runs a shard", humanize.Commaf(math.Ceil(100*e.CoreHours)/100), e.RunsPerShard))
	writeField(w, "would wait", e.Waiting)
	if e.Waiting == "" {
		writeField(w, "time", fmt.Sprintf("about %v on your share of %.0f slots, if they are as fast as this machine", roughly(e.Seconds), e.Slots))
	}
	writeField(w, "advice", e.Advice)
}
