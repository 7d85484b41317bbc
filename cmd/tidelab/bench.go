package main

import (
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/lab/bench"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bench",
		Short:   "Measure the pool and its parts",
		Example: "  tidelab bench quick",
	}
	cmd.AddCommand(newScenarioCommand(bench.Quick(), "Measure the stretch of 100,000 shards on 2,000 agents, cold and warm"))
	cmd.AddCommand(newScenarioCommand(bench.Full(), "Measure the stretch of 2,000,000 shards on 40,000 agents, cold and warm"))
	cmd.AddCommand(newScenarioCommand(bench.Series(fleet.InOffices()), "Measure the full run on machines in offices, which pause and drift"))
	cmd.AddCommand(newScenarioCommand(bench.Series(fleet.Field()), "Measure the offices run on machines with 2 to 8 slots"))
	cmd.AddCommand(newScenarioCommand(bench.Series(fleet.Desktops()), "Measure the field run with 90% of the machines on one platform"))
	cmd.AddCommand(newScenarioCommand(bench.Series(fleet.Brisk()), "Measure the field run at its true pace, with shards of 0.24 s"))
	cmd.AddCommand(newScenarioCommand(bench.Series(fleet.Noisy()), "Measure the field run on machines that are all wrong once in 500 runs"))
	cmd.AddCommand(newScenarioCommand(bench.Maps(fleet.Maps()), "Measure 200,000 shards that each write a flood map, and what the coordinators store"))
	cmd.AddCommand(newScenarioCommand(bench.Maps(fleet.FieldMaps()), "Measure the maps run on the machines of the field run"))
	cmd.AddCommand(newScenarioCommand(bench.Series(fleet.Terrain()), "Measure the offices run with a new input of 1 GB for each job"))
	cmd.AddCommand(newScenarioCommand(bench.Files(), "Measure 100,000 shards that keep 20 GB of files, and a job that reads them"))
	cmd.AddCommand(newScenarioCommand(bench.Day(), "Measure a working day of 60 analysts, with sweeps, a leader's death and an evening"))
	cmd.AddCommand(newScenarioCommand(bench.Mix(), "Measure the most shards a second that the pool accepts of a day's morning"))
	cmd.AddCommand(newScenarioCommand(bench.Surge(), "Measure a fleet that grows from 40,000 machines to 400,000, and a leader's death"))
	cmd.AddCommand(newScenarioCommand(bench.Morning(), "Measure how soon 40,000 machines that return within a minute are busy"))
	cmd.AddCommand(newScenarioCommand(bench.Jobs(), "Measure what a small job costs the servers"))
	cmd.AddCommand(newScenarioCommand(bench.Overload(), "Measure what too many submissions, waiters or votes cost a large job"))
	cmd.AddCommand(newBenchBasinCommand())
	cmd.AddCommand(newBenchCheckCommand())
	cmd.AddCommand(newBenchPrecisionCommand())
	cmd.AddCommand(newBenchRestartsCommand())
	cmd.AddCommand(newBenchSandboxCommand())
	cmd.AddCommand(newBenchSoakCommand())
	cmd.AddCommand(newScenarioCommand(bench.Failover(bench.Quick()), "Measure what killing the leader and a gateway costs the quick run"))
	cmd.AddCommand(newScenarioCommand(bench.Votes(), "Measure the most votes a second that the pool makes durable"))
	cmd.AddCommand(newScenarioCommand(bench.Steady(), "Measure acknowledgements at 22,000 blocks a second for five minutes"))
	cmd.AddCommand(newScenarioCommand(bench.Empty(), "Measure 2,000,000 shards that cost next to nothing"))
	cmd.AddCommand(newScenarioCommand(bench.Wide(), "Measure shards that read 200 MB and write a large map"))
	cmd.AddCommand(newScenarioCommand(bench.Exodus(bench.Quick()), "Measure what losing 30% of the agents at once costs the quick run"))
	cmd.AddCommand(newScenarioCommand(bench.Stalls(), "Measure what stalls that outlast leases cost the coordinators"))
	cmd.AddCommand(newScenarioCommand(bench.Reconnect(), "Measure how soon 40,000 agents are back after all gateways restart"))
	cmd.AddCommand(newScenarioCommand(bench.Share(), "Measure fair shares, and small jobs' times, on a busy pool"))
	cmd.AddCommand(newScenarioCommand(bench.Calls(), "Time commands and API calls on a small pool and a large one"))
	return cmd
}
