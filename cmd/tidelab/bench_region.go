package main

import (
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/bench"
)

func newBenchRegionCommand() *cobra.Command {
	var setup bench.Setup
	var onlyWrite string
	run := bench.NewRegion()
	cmd := &cobra.Command{
		Use: "region", Short: "Measure a region of 20 towns, 100 million cells and a million buildings, on unpaced agents",
		Example: "  tidelab bench region\n  tidelab bench region --towns 4 --side 300 --buildings 2000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if towns := run.Towns; !(float64(towns.Side)*towns.CellSize >= 2000 && towns.CellSize > 0 && towns.CellSize <= 60) {
				return errors.New("a town must be at least 2,000 m wide, and its cells at most 60 m")
			}
			if onlyWrite != "" {
				return run.Towns.Write(onlyWrite)
			}
			if setup.Progress = cmd.ErrOrStderr(); setup.Dir != "" {
				if setup.Dir, err = filepath.Abs(setup.Dir); err != nil { // for the analyst's cache
					return err
				}
			}
			result, err := run.Run(cmd.Context(), setup)
			if err != nil {
				return err
			}
			return cli.Print(cmd, result, result.WriteText)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&run.Towns.Towns, "towns", run.Towns.Towns, "towns in the region")
	flags.IntVar(&run.Towns.Full, "full", run.Towns.Full, "how many of them are in full mode, with 256 years")
	flags.IntVar(&run.Towns.Side, "side", run.Towns.Side, "cells along each side of a town")
	flags.Float64Var(&run.Towns.CellSize, "cell", run.Towns.CellSize, "a cell's side, in `metres`")
	flags.IntVar(&run.Towns.Buildings, "buildings", run.Towns.Buildings, "buildings in each town")
	flags.IntVar(&run.Towns.Sizes, "sizes", run.Towns.Sizes, "floods that each town's ladder begins with")
	flags.IntVar(&run.Towns.Years, "years", run.Towns.Years, "years to simulate")
	flags.IntVar(&run.Fleet.Agents, "agents", run.Fleet.Agents, "agents in the fleet")
	flags.Float64Var(&run.Percent, "percent", run.Percent, "verify this share of the export's shards")
	flags.StringVar(&setup.Dir, "dir", "", "keep the pool's data, the region and its export in this new `folder`")
	flags.StringVar(&setup.Tidepool, "tidepool", "", "the `program` to measure (default: the one beside tidelab)")
	flags.BoolVar(&setup.ReplayLater, "replay-later", false, "leave the export in --dir, and do not verify it")
	flags.StringVar(&onlyWrite, "write-study", "", "only write the region to this `folder`")
	return cmd
}
