package main

import (
	"fmt"
	"io"
	"maps"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/poolsim"
)

type simPoolCommand struct {
	first, count uint64
	trace        bool
	options      poolsim.Options
}

func newSimPoolCommand() *cobra.Command {
	var s simPoolCommand
	cmd := &cobra.Command{
		Use:   "pool",
		Short: "Check the five promises on simulated pools, under random faults",
		Long: `Check the five promises on simulated pools, under random faults. Each seed is one pool:
real coordinators over a simulated clock, network and disks. A seed always runs the same way.`,
		Example: `  tidelab sim pool --seeds 100000
  tidelab sim pool --seed 4711 --trace`,
		Args: cobra.NoArgs,
		RunE: s.run,
	}
	cmd.Flags().Uint64Var(&s.first, "seed", 1, "the first seed")
	cmd.Flags().Uint64Var(&s.count, "seeds", 1000, "how many seeds to run")
	cmd.Flags().BoolVar(&s.trace, "trace", false, "run one seed, and print what happens")
	cmd.Flags().BoolVar(&s.options.LogOnly, "log-only", false, "test only the replicated log, which is faster")
	cmd.Flags().BoolVar(&s.options.Panels, "panels", false, "have enough idle agents for jobs to get panels")
	cmd.MarkFlagsMutuallyExclusive("seeds", "trace")
	return cmd
}

func (s *simPoolCommand) run(cmd *cobra.Command, _ []string) error {
	// Almost nothing outlives a seed, so the default would collect all the time.
	const gcPercent = 2000
	debug.SetGCPercent(gcPercent)
	if s.trace {
		s.count, s.options.Trace = 1, cmd.ErrOrStderr()
	}
	bar := cli.NewProgress(cmd.ErrOrStderr(), "seeds")
	summary := poolsim.Sweep(cmd.Context(), s.first, s.count, s.options, func(done uint64) { bar.Set(done, s.count, "") })
	bar.Close()
	if err := cli.Print(cmd, summary, func(w io.Writer) { printSweep(w, summary) }); err != nil {
		return err
	}
	if len(summary.Violations) > 0 {
		return cli.AfterResult(fmt.Errorf("a promise was broken: see how with --seed %d --trace", summary.Violations[0].Seed))
	}
	if summary.Seeds < s.count {
		return cli.AfterResult(fmt.Errorf("stopped after %d of %d seeds", summary.Seeds, s.count))
	}
	return nil
}

func printSweep(w io.Writer, summary poolsim.Summary) {
	for _, what := range slices.Sorted(maps.Keys(summary.Counts)) {
		fmt.Fprintf(w, "%12d  %s\n", summary.Counts[what], what)
	}
	for _, violation := range summary.Violations {
		fmt.Fprintln(w, violation)
	}
	fmt.Fprintf(w, "%d seeds, %.1f simulated hours, %d events, %d violations\n",
		summary.Seeds, summary.SimulatedSeconds/3600, summary.Events, len(summary.Violations))
}
