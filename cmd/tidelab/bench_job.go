package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/bench"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// newScenarioCommand measures a scenario, whose sizes are the flags' defaults.
func newScenarioCommand(scenario bench.Scenario, short string) *cobra.Command {
	var setup bench.Setup
	var profileFile string
	var jobs int
	var faster float64
	var faults bool
	cmd := &cobra.Command{
		Use:   scenario.Name,
		Short: short,
		Example: fmt.Sprintf(`  tidelab bench %[1]s
  tidelab bench %[1]s --analyst analyst.toml --operator operator.toml`, scenario.Name),
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if faster <= 0 {
				return fmt.Errorf("--faster is %g, but must be above 0", faster)
			}
			scenario.Fleet = scenario.Fleet.SpedUp(faster)
			if profileFile != "" {
				if err := scenario.Fleet.Save(profileFile); err != nil {
					return err
				}
				return cli.Print(cmd, map[string]string{"profile": profileFile}, func(w io.Writer) { fmt.Fprintln(w, "Wrote", profileFile) })
			}
			if jobs > 0 {
				scenario.Steps = scenario.Steps[:min(jobs, len(scenario.Steps))]
			}
			if faults {
				var err error
				if scenario, err = scenario.Disturbed(); err != nil {
					return err
				}
			}
			setup.Progress = cmd.ErrOrStderr()
			result, err := scenario.Run(cmd.Context(), setup)
			if err != nil && len(result.Runs)+len(result.Figures) == 0 {
				return err
			} else if err != nil {
				result.Error = err.Error()
			}
			return cmp.Or(cli.Print(cmd, result, result.WriteText), cli.AfterResult(err))
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&scenario.Job.Assurance, "assurance", jobfile.DefaultAssurance, "screening, paired, standard or strict")
	flags.Uint64Var(&scenario.Job.Shards, "shards", scenario.Job.Shards, "shards in each job")
	if scenario.SmallJobs > 0 {
		flags.IntVar(&scenario.SmallJobs, "jobs", scenario.SmallJobs, "jobs to run, a hundred at a time")
		flags.IntVar(&scenario.Waiters, "waiters", 0, "then measure so many clients that wait for a job")
	} else {
		flags.IntVar(&jobs, "jobs", 0, "stop after this many jobs (default: run them all)")
	}
	if scenario.Job.FileBytes > 0 {
		flags.IntVar(&scenario.Job.FileBytes, "file-bytes", scenario.Job.FileBytes, "the mean size of a shard's file, which every coordinator stores")
	} else {
		flags.IntVar(&scenario.Job.Sums, "sums", scenario.Job.Sums, "sums that each shard writes")
	}
	if scenario.Job.Wet > 0 {
		flags.IntVar(&scenario.Job.Wet, "wet", scenario.Job.Wet, "how many of them are not zero")
		flags.BoolVar(&scenario.Job.Scattered, "scattered", false, "put those anywhere, and not along a river")
	}
	if scenario.Variants > 0 {
		flags.Lookup("shards").Usage = "shards in the largest job; each sweep has half as many"
		flags.IntVar(&scenario.StoredJobs, "stored", scenario.StoredJobs, "jobs that the pool has run before the day")
		flags.IntVar(&scenario.Variants, "variants", scenario.Variants, "variants in each sweep")
	}
	if scenario.Analysts > 0 {
		flags.IntVar(&scenario.Analysts, "analysts", scenario.Analysts, "analysts who send jobs")
	}
	if scenario.TooMuch != "" {
		flags.StringVar(&scenario.TooMuch, "of", scenario.TooMuch, "submissions, waiters or work")
		flags.DurationVar(&scenario.LoadFor, "for", 0, "how long the load lasts (default: 30 shard times)")
		flags.IntVar(&scenario.Waiters, "waiters", scenario.Waiters, "clients that wait, in an overload of those")
	}
	if scenario.Rounds > 0 {
		flags.IntVar(&scenario.Rounds, "rounds", scenario.Rounds, "the most rounds, each 1.5 times as fast as the last")
	}
	flags.IntVar(&scenario.Fleet.Agents, "agents", scenario.Fleet.Agents, "agents in the fleet")
	flags.BoolVar(&scenario.Fleet.Lean, "lean", scenario.Fleet.Lean, "use lean stand-ins in place of real agents")
	flags.IntSliceVar(&scenario.Fleet.Slots, "slots", scenario.Fleet.Slots, "shards that an agent runs at once; each draws one of these")
	flags.Float64Var(&faster, "faster", 1, "make all the fleet's times shorter by this factor")
	flags.BoolVar(&setup.RealTimeRules, "real-time-rules", false, "do not speed up the waits in the pool's rules with the fleet, as 0.7.0 cannot")
	flags.Int64Var(&scenario.Fleet.Seed, "seed", scenario.Fleet.Seed, "seed of the fleet and the jobs")
	flags.BoolVar(&faults, "faults", false, "at 40% of the last job, kill the leader and freeze a gateway for 20 s")
	flags.IntVar(&setup.Pages, "pages", 0, "web pages to keep open")
	flags.IntVar(&setup.Coordinators, "coordinators", 3, "coordinators to start")
	flags.IntVar(&setup.Gateways, "gateways", 0, "gateways to start (default: one for 10,000 agents, and at least 2)")
	flags.IntVar(&setup.ServerCores, "server-cores", 0, "give the servers so many cores of their own, and the fleet the rest")
	flags.StringVar(&setup.Dir, "dir", "", "keep the pool's data and logs in this new `folder`")
	flags.StringVar(&setup.Tidepool, "tidepool", "", "the `program` to measure (default: the one beside tidelab)")
	flags.StringVar(&setup.AnalystFile, "analyst", "", "use the pool of this client config `file`, and start none")
	flags.StringVar(&setup.OperatorFile, "operator", "", "that pool's operator's config `file`, to invite the fleet")
	flags.BoolVar(&setup.FleetElsewhere, "fleet-elsewhere", false, "start no fleet: wait for one with the same profile")
	flags.StringVar(&setup.JobFile, "job", "", "run this job `file`, which must have as many shards as --shards")
	flags.BoolVar(&setup.ReplayLater, "replay-later", false, "leave the exports, or a list for bench check, in --dir")
	flags.StringVar(&profileFile, "write-profile", "", "only write that profile to this `file`")
	return cmd
}

func newBenchCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "check FILE",
		Short:   "Compute again the jobs that a run with --replay-later has listed, and compare their hashes",
		Example: "  tidelab bench check run/sealed.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			result, err := bench.CheckLater(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return cli.Print(cmd, result, func(w io.Writer) {
				fmt.Fprintf(w, "All %.0f sealed jobs equal a local run.\n", result.Figures[0].Value)
			})
		},
	}
}
