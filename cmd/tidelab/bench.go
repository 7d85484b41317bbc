package main

import (
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/lab/bench"
)

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bench",
		Short:   "Measure the pool and its parts",
		Example: "  tidelab bench quick",
	}
	cmd.AddCommand(newScenarioCommand(bench.Quick(), "Measure the stretch of 100,000 shards on 2,000 agents, cold and warm"))
	cmd.AddCommand(newScenarioCommand(bench.Full(), "Measure the stretch of 2,000,000 shards on 40,000 agents, cold and warm"))
	cmd.AddCommand(newBenchSandboxCommand())
	return cmd
}
