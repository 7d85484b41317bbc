package main

import (
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/bench"
)

func newBenchBasinCommand() *cobra.Command {
	var setup bench.Setup
	var onlyWrite string
	run := bench.NewBasin()
	cmd := &cobra.Command{
		Use: "basin", Short: "Measure a flood study of 1,000 × 1,000 cells in which every year is solved, on unpaced agents",
		Example: "  tidelab bench basin\n  tidelab bench basin --analyst analyst.toml --fleet-elsewhere --agents 26 --years 50000 --shards-per-second 50",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if onlyWrite != "" {
				return run.Town.Write(onlyWrite)
			}
			setup.Progress = cmd.ErrOrStderr()
			result, err := run.Run(cmd.Context(), setup)
			if err != nil {
				return err
			}
			return cli.Print(cmd, result, result.WriteText)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&run.Town.Years, "years", run.Town.Years, "years to simulate")
	flags.IntVar(&run.Fleet.Agents, "agents", run.Fleet.Agents, "agents in the fleet")
	flags.Float64Var(&run.ShardsPerSecond, "shards-per-second", 0, "what tidepool run does of the years on all the fleet's machines (default: measure this one)")
	flags.Float64Var(&run.Percent, "percent", run.Percent, "verify this share of the export's shards")
	flags.StringVar(&setup.Dir, "dir", "", "keep the pool's data, the study and its export in this new `folder`")
	flags.StringVar(&setup.Tidepool, "tidepool", "", "the `program` to measure (default: the one beside tidelab)")
	flags.StringVar(&setup.AnalystFile, "analyst", "", "use the pool of this client config `file`, and start none")
	flags.BoolVar(&setup.FleetElsewhere, "fleet-elsewhere", false, "start no fleet: wait for so many agents")
	flags.BoolVar(&setup.ReplayLater, "replay-later", false, "leave the export in --dir, and do not verify it")
	flags.StringVar(&onlyWrite, "write-study", "", "only write the study to this `folder`")
	return cmd
}
