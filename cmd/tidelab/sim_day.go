package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/fleetsim"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

func newSimDayCommand() *cobra.Command {
	var flags simRunFlags
	day := fleetsim.Day{Tuning: dispatch.DefaultTuning()}
	cmd := &cobra.Command{
		Use:     "day",
		Short:   "Simulate a working day: many analysts, sweeps, a leader's death and an evening",
		Example: "  tidelab sim day --agents 4000 --stored 0",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if day.Run, err = flags.run(fleet.Desktops().Name); err != nil {
				return err
			}
			day.Tuning.SpeedUp = day.Fleet.SpeedUp
			report, err := day.Watch(cmd.Context(), flags.seed)
			if err != nil {
				return err
			}
			return cli.Print(cmd, report, func(w io.Writer) { printSimDay(w, report) })
		},
	}
	flags.addFlags(cmd)
	addVoteTime(cmd, &day.VoteTime)
	cmd.Flags().IntVar(&day.Analysts, "analysts", 60, "how many send jobs")
	cmd.Flags().IntVar(&day.Sweeps, "sweeps", 10, "how many of them also run a sweep")
	cmd.Flags().IntVar(&day.Variants, "variants", 500, "the jobs in a sweep")
	cmd.Flags().IntVar(&day.Stored, "stored", 100_000, "the jobs that have ended before the day begins")
	cmd.Flags().IntVar(&day.ShardTimes, "for", 75, "how long to watch, in shard times")
	return cmd
}

func printSimDay(w io.Writer, r fleetsim.DayReport) {
	fmt.Fprintf(w, "the fleet was %.1f%% busy (%.1f%% in its worst shard time), at %.2f runs a shard, and %d jobs were wrong\n", 100*r.Busy, 100*r.LeastBusy, r.RunsPerShard, r.Wrong)
	printWaits := func(when string, waits fleetsim.Waits) {
		fmt.Fprintf(w, "%d small jobs %s took %.1f shard times (%.1f at p99, %.1f at worst)\n", waits.Jobs, when, waits.Median, waits.P99, waits.Worst)
	}
	printWaits("outside the exodus", r.Small)
	printWaits("in the exodus", r.InExodus)
	fmt.Fprintf(w, "the variants of the least even sweep have from %d to %d shards\n", r.LeastVariant, r.MostVariant)
	fmt.Fprintf(w, "the leader took %v for a tick, %v for a submission, %v to take over and %v in all, with at most %d jobs in hand\n", r.Tick, r.Submission, r.TakeOver, r.Leader, r.MostJobs)
}
