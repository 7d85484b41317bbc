package main

import (
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/sandboxbench"
)

func newBenchSandboxCommand() *cobra.Command {
	var options sandboxbench.Options
	cmd := &cobra.Command{
		Use:   "sandbox [JOB.toml]",
		Short: "Time the sandbox against plain wasmtime and native code",
		Long: "Times kernels in the sandbox, on plain wasmtime, in wasmtime's own NaN mode and natively,\n" +
			"and checks that all agree. Then counts short shards a second on more and more cores.\n" +
			"With a job file, it measures that job's kernel instead of the built-in ones.",
		Example: "  tidelab bench sandbox\n  tidelab bench sandbox examples/pi/job.toml",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 {
				options.JobFile = args[0]
			}
			report, err := sandboxbench.Run(cmd.Context(), options)
			if err != nil {
				return err
			}
			return cli.Print(cmd, report, report.WriteText)
		},
	}
	cmd.Flags().IntVar(&options.Rounds, "rounds", 7, "how often to time each way")
	cmd.Flags().IntVar(&options.Cores, "cores", runtime.GOMAXPROCS(0), "the most cores to use")
	cmd.Flags().DurationVar(&options.RateTime, "rate-time", time.Second, "how long to count shards for each rate")
	return cmd
}
