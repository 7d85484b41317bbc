package main

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/fleetsim"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

func newSimSurgeCommand() *cobra.Command {
	var seed int64
	surge := fleetsim.Surge{Tuning: dispatch.DefaultTuning()}
	cmd := &cobra.Command{
		Use:     "surge",
		Short:   "Simulate a fleet that grows to 400,000 machines, and then loses its leader",
		Example: "  tidelab sim surge --agents 4000 --rush 2m",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			surge.OnPart = func(p fleetsim.SurgePart) { fmt.Fprintf(cmd.ErrOrStderr(), "%s: %.1f%% busy\n", p.Name, 100*p.Busy) }
			report, err := surge.Watch(cmd.Context(), seed)
			if err != nil {
				return err
			}
			return cli.Print(cmd, report, func(w io.Writer) { printSimSurge(w, report) })
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&surge.Agents, "agents", 8000, "how many machines stand for the whole fleet; the leader's speed changes with it")
	flags.DurationVar(&surge.Rush, "rush", fleet.Surge().Fleet.Rush.Over.Duration, "how long the newcomers take to join")
	flags.DurationVar(&surge.VoteTime, "vote-time", 40*time.Microsecond, "the leader's time for each vote, at the full size")
	flags.Int64Var(&seed, "seed", 1, "the fleet's seed")
	return cmd
}

func printSimSurge(w io.Writer, r fleetsim.SurgeReport) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "part\tbusy\tvotes a second\tshards a vote\toffered ÷ accepted\tlongest queue")
	for _, p := range r.Parts {
		fmt.Fprintf(table, "%s\t%.1f%%\t%.0f\t%.1f\t%.2f\t%.1f s\n", p.Name, 100*p.Busy, p.VotesPerSecond, p.ShardsPerVote, p.OfferedPerShard, p.QueueSeconds)
	}
	table.Flush()
	fmt.Fprintf(w, "after the leader's death, votes were taken again in %.1f s, and at 90%% of their former rate in %.1f s; %.1f s of the fleet's time were lost\n", r.StandstillSeconds, r.RecoverySeconds, r.LostSeconds)
	fmt.Fprintf(w, "%d large jobs ended, within %.0f s of the last part, and %d jobs were wrong; the last 1%% of a large job took %.0f s, and a small job %.1f s (medians)\n", r.Jobs, r.DrainSeconds, r.Wrong, r.TailSeconds, r.SmallSeconds)
}
