package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/bench"
)

func newBenchRestartsCommand() *cobra.Command {
	var restarts bench.Restarts
	cmd := &cobra.Command{
		Use:     "restarts",
		Short:   "Measure long shards on real agents that keep being stopped and killed",
		Example: "  tidelab bench restarts\n  tidelab bench restarts --uptime 0 --shard-time 20ms --shards 1000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result, err := restarts.Run(cmd.Context())
			if err != nil {
				return err
			}
			return cli.Print(cmd, result, result.WriteText)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&restarts.Agents, "agents", 3, "agent processes, each of which needs a core")
	flags.Uint64Var(&restarts.Shards, "shards", 1, "shards in the job")
	flags.DurationVar(&restarts.ShardTime, "shard-time", 100*time.Second, "how long a shard computes")
	flags.DurationVar(&restarts.Uptime, "uptime", 20*time.Second, "mean time from an agent's start to its stop; 0 is for ever")
	flags.DurationVar(&restarts.Downtime, "downtime", 5*time.Second, "how long it then stays off")
	flags.Float64Var(&restarts.KillShare, "kills", 0.5, "share of the stops that are kills")
	flags.Int64Var(&restarts.Seed, "seed", 1, "seed of the restarts")
	flags.StringVar(&restarts.Tidepool, "tidepool", "", "the `program` to measure (default: the one beside this)")
	return cmd
}
