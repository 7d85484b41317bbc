package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/fleetsim"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

// simRunFlags choose a simulated fleet and its job.
type simRunFlags struct {
	profile string
	shards  uint64
	seed    int64
}

func (f *simRunFlags) add(cmd *cobra.Command) {
	cmd.Args, cmd.ValidArgs = cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs), []string{"quick", "full"}
	cmd.Flags().StringVar(&f.profile, "profile", "", "a fleet file, in place of the run's own fleet")
	cmd.Flags().Uint64Var(&f.shards, "shards", 0, "the job's shards, in place of the run's own")
	cmd.Flags().Int64Var(&f.seed, "seed", 1, "the first seed")
}

func (f *simRunFlags) run(name string) (run fleetsim.Run, err error) {
	if run = fleetsim.Quick(); name == "full" {
		run = fleetsim.Full()
	}
	if f.shards != 0 {
		run.Shards = f.shards
	}
	if f.profile != "" {
		if run.Fleet, err = fleet.Load(f.profile); err != nil {
			return run, err
		}
	}
	return run, run.Validate()
}

func oneOf[T ~string](flag, value string, choices ...T) (T, error) {
	if !slices.Contains(choices, T(value)) {
		return "", fmt.Errorf("--%s is %q, but must be one of %q", flag, value, choices)
	}
	return T(value), nil
}

func newSimStretchCommand() *cobra.Command {
	var flags simRunFlags
	var policy, upset string
	var seeds int
	race := fleetsim.Race{Tuning: dispatch.DefaultTuning()}
	cmd := &cobra.Command{
		Use:     "stretch quick|full",
		Short:   "Measure stretch on a simulated fleet: cold, warm and at screening",
		Example: "  tidelab sim stretch quick --seeds 20\n  tidelab sim stretch full --upset exodus",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if race.Run, err = flags.run(args[0]); err != nil {
				return err
			}
			if race.Policy, err = oneOf("policy", policy, fleetsim.Policies()...); err != nil {
				return err
			}
			if race.Upset, err = oneOf("upset", upset, "", fleetsim.LeaderDies, fleetsim.ManyVanish, fleetsim.LongStalls); err != nil {
				return err
			}
			if cmd.Flags().Changed("block-shards") {
				race.Tuning.BlockSeconds = 0 // or short shards would still make larger blocks
			}
			laps, err := race.Repeat(cmd.Context(), flags.seed, seeds)
			if err != nil {
				return err
			}
			return cli.Print(cmd, map[string]any{"jobs": laps}, func(w io.Writer) { printLaps(w, laps) })
		},
	}
	flags.add(cmd)
	cmd.Flags().IntVar(&seeds, "seeds", 5, "how many fleets to try")
	cmd.Flags().StringVar(&policy, "policy", "standard", "an assurance, or a rival's rule: fixed-2, fixed-3 or boinc")
	cmd.Flags().StringVar(&upset, "upset", "", "a fault in the warm job: fail-over, exodus or long-stalls")
	cmd.Flags().Uint64Var(&race.Tuning.BlockShards, "block-shards", race.Tuning.BlockShards, "the most shards in a block")
	cmd.Flags().Float64Var(&race.Tuning.HeadStart, "head-start", race.Tuning.HeadStart, "the last first votes' lead, in shard times")
	return cmd
}

func printLaps(w io.Writer, laps []fleetsim.Lap) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "job\tseconds\t99% to end\truns a shard\tmessages\tat peak\texpired\tlate\twrong\tstretch: median\tmean\tworst")
	for _, l := range laps {
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.3f\t%.0f\t%.0f\t%.0f\t%.0f\t%d\t%.3f\t%.3f\t%.3f\n", l.Job, l.Seconds.Mean, l.TailSeconds.Mean,
			l.RunsPerShard.Mean, l.Messages.Mean, l.PeakMessages.Mean, l.ExpiredShards.Mean, l.LateAnswers.Mean, l.Wrong,
			l.Stretch.Median, l.Stretch.Mean, l.Stretch.Worst)
	}
	table.Flush()
}

func newSimShareCommand() *cobra.Command {
	var flags simRunFlags
	crowd := fleetsim.Crowd{Tuning: dispatch.DefaultTuning()}
	cmd := &cobra.Command{
		Use:     "share quick|full",
		Short:   "Measure fair shares, and small jobs' times, on a busy simulated pool",
		Example: "  tidelab sim share full",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if crowd.Run, err = flags.run(args[0]); err != nil {
				return err
			}
			s, err := crowd.Watch(cmd.Context(), flags.seed)
			if err != nil {
				return err
			}
			return cli.Print(cmd, s, func(w io.Writer) {
				fmt.Fprintf(w, "%d analysts got from %.3f to %.3f of an equal share, and the fleet was %.1f%% busy\n", crowd.Analysts, s.Least, s.Most, 100*s.Busy)
				fmt.Fprintf(w, "%d small jobs took %.2f runs a shard, and %.1f median shard times (%.1f at p99)\n", s.SmallJobs, s.SmallRuns, s.SmallMedian, s.SmallP99)
			})
		},
	}
	flags.add(cmd)
	cmd.Flags().IntVar(&crowd.Analysts, "analysts", 60, "how many keep work waiting")
	cmd.Flags().Uint64Var(&crowd.SmallShards, "small", 1000, "the shards of a small job; two come in each shard time")
	cmd.Flags().IntVar(&crowd.ShardTimes, "for", 50, "how long to watch, in shard times")
	return cmd
}
