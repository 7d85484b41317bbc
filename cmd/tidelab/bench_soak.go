package main

import (
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/bench"
)

func newBenchSoakCommand() *cobra.Command {
	var setup bench.Setup
	soak := bench.NewSoak()
	cmd := &cobra.Command{
		Use: "soak", Short: "Watch memory, disk and learnt speeds through an hour of tiny, strict, cancelled and large jobs",
		Example: "  tidelab bench soak --for 10m --keep 20",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			setup.Progress = cmd.ErrOrStderr()
			readings, err := soak.Run(cmd.Context(), setup)
			if err != nil {
				return err
			}
			return cli.Print(cmd, map[string]bench.Readings{"readings": readings}, readings.WriteText)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.DurationVar(&soak.For, "for", soak.For, "how long to go on")
	flags.IntVar(&soak.Keep, "keep", 0, "jobs that an analyst keeps before deleting the oldest (default: all)")
	flags.Int64Var(&soak.Fleet.Seed, "seed", soak.Fleet.Seed, "seed of the fleet and the jobs")
	flags.StringVar(&setup.Dir, "dir", "", "keep the pool's data and logs in this new `folder`")
	flags.StringVar(&setup.Tidepool, "tidepool", "", "the `program` to measure (default: the one beside tidelab)")
	return cmd
}
