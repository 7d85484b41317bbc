package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
)

// violationsShown fit a screen. The first is the one to study, and --json has all.
const violationsShown = 20

func newFaultsCheckCommand() *cobra.Command {
	var outages, fullDisks, leaderDeaths []string
	cmd := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a saved history against the five promises",
		Long: `Check a saved history against the five promises. Tell it of faults that came from outside
in Unix times, by the clock of the machine that recorded it.`,
		Example: `  tidelab faults check history.jsonl
  tidelab faults check history.jsonl --no-majority 1799110240.5-1799110260 --leader-died 1799110300.2`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return checkHistory(cmd, args[0], func(h *history.History) error { return addOutsideFaults(h, outages, fullDisks, leaderDeaths) })
		},
	}
	cmd.Flags().StringSliceVar(&outages, "no-majority", nil, "`FROM-TO`, for each spell that surely had no majority")
	cmd.Flags().StringSliceVar(&fullDisks, "disks-full", nil, "`FROM-TO`, for each spell in which most disks were full")
	cmd.Flags().StringSliceVar(&leaderDeaths, "leader-died", nil, "each `TIME` from which to measure how soon work resumed")
	return cmd
}

func addOutsideFaults(h *history.History, outages, fullDisks, leaderDeaths []string) error {
	sinceStart := func(unixTime string) (time.Duration, bool) {
		sinceEpoch, err := time.ParseDuration(unixTime + "s")
		at := time.Unix(0, 0).Add(sinceEpoch).Sub(h.Start)
		return at, err == nil && at >= 0
	}
	spells := func(flag string, texts []string) (spans []history.Span, err error) {
		for _, text := range texts {
			from, to, _ := strings.Cut(text, "-")
			began, okFrom := sinceStart(from)
			ended, okTo := sinceStart(to)
			if !okFrom || !okTo || ended < began {
				return nil, fmt.Errorf("%s %q is not two Unix times in order, after the history's start at %d", flag, text, h.Start.Unix())
			}
			spans = append(spans, history.Span{Began: began, Ended: ended})
		}
		return spans, nil
	}
	without, err := spells("--no-majority", outages)
	if err != nil {
		return err
	}
	h.Outages = append(h.Outages, without...)
	if h.FullDisks, err = spells("--disks-full", fullDisks); err != nil {
		return err
	}
	for _, text := range leaderDeaths {
		at, ok := sinceStart(text)
		if !ok {
			return fmt.Errorf("--leader-died %q is no Unix time after the history's start at %d", text, h.Start.Unix())
		}
		h.Faults = append(h.Faults, history.Fault{Span: history.Span{Began: at, Ended: at}, Kind: "outside", Leader: true})
	}
	return nil
}

// checkHistory prints the verdict on a history file, after amend has added to it, if that is not nil.
func checkHistory(cmd *cobra.Command, path string, amend func(*history.History) error) error {
	h, err := history.Load(path)
	if err == nil && amend != nil {
		err = amend(h)
	}
	if err != nil {
		return err
	}
	verdict := struct {
		history.Figures
		Violations []history.Violation `json:"violations"`
	}{history.Measure(h), append([]history.Violation{}, history.Check(h)...)}
	if err := cli.Print(cmd, verdict, func(w io.Writer) {
		printFaultFigures(w, verdict.Figures)
		for _, violation := range verdict.Violations[:min(len(verdict.Violations), violationsShown)] {
			fmt.Fprintln(w, cli.Line(violation.String()))
		}
		fmt.Fprintf(w, "%d violations\n", len(verdict.Violations))
	}); err != nil {
		return err
	}
	if len(verdict.Violations) > 0 {
		return cli.AfterResult(fmt.Errorf("the history in %s is not clean", path))
	}
	return nil
}

func printFaultFigures(w io.Writer, f history.Figures) {
	fmt.Fprintf(w, "calls     in %.0f s: %s\n", f.Seconds, tally(f.Calls))
	fmt.Fprintf(w, "jobs      %s; %d shards sealed, %d exports replayed\n", tally(f.Jobs), f.Shards, f.Replays)
	fmt.Fprintf(w, "faults    %s\n", tally(f.Faults))
	fmt.Fprintf(w, "outages   %d (calls in them: %s); slowest status %.2f s, longest standstill %.1f s\n", f.Outages, tally(f.CallsInOutages), f.SlowestStatus, f.LongestStandstill)
	for _, kind := range slices.Sorted(maps.Keys(f.Resumed)) {
		times := f.Resumed[kind]
		fmt.Fprintf(w, "resumed   after %s of the leader, %d times: median %.2f s, slowest %.2f s\n", cli.Line(kind), len(times), times[len(times)/2], times[len(times)-1])
	}
	perShard := func(c history.Cost) float64 { return float64(c.Runs) / float64(max(c.Shards, 1)) }
	fmt.Fprintf(w, "runs      %.3f a shard in %d jobs whose leader was struck, %.3f in %d others; %d known to the pool", perShard(f.Struck), f.Struck.Jobs, perShard(f.Calm), f.Calm.Jobs, f.Runs)
	if f.FleetRuns > 0 {
		fmt.Fprintf(w, ", of %d made", f.FleetRuns)
	}
	fmt.Fprintln(w)
}

func tally[K ~string](counts map[K]int) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(counts[key], " ", key))
	}
	return cli.Line(cmp.Or(strings.Join(parts, ", "), "none"))
}
