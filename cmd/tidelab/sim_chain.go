package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/fleetsim"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

func newSimChainCommand() *cobra.Command {
	var flags simRunFlags
	var seeds int
	chain := fleetsim.Chain{Tuning: dispatch.DefaultTuning()}
	cmd := &cobra.Command{
		Use:     "chain",
		Short:   "Time small jobs that follow each other on an idle simulated pool",
		Example: "  tidelab sim chain field --speed-up 1",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if chain.Run, err = flags.run(args[0]); err != nil {
				return err
			}
			chain.Tuning.SpeedUp = chain.Fleet.SpeedUp
			links, err := chain.Repeat(cmd.Context(), flags.seed, seeds)
			if err != nil {
				return err
			}
			return cli.Print(cmd, links, func(w io.Writer) {
				for _, l := range links {
					fmt.Fprintf(w, "%d jobs of %d shards took a median of %.2f shard times (%.2f at worst) and %.1f runs a shard, and %d were wrong\n",
						l.Jobs, l.Shards, l.ShardTimes.Median, l.ShardTimes.Worst, l.RunsPerShard.Median, l.Wrong)
				}
			})
		},
	}
	flags.add(cmd)
	cmd.Flags().UintSliceVar(&chain.Sizes, "sizes", []uint{10, 100, 2000}, "the shards of a round's jobs")
	cmd.Flags().IntVar(&chain.Rounds, "rounds", 6, "how many rounds each fleet runs")
	cmd.Flags().IntVar(&seeds, "seeds", 3, "how many fleets to try")
	return cmd
}
