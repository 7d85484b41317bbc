package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// writeBreakdowns writes those of the first job and of a typical later one, in under 2,000 characters.
func (r Result) writeBreakdowns(w io.Writer) {
	if len(r.Runs) == 0 || r.Runs[0].Breakdown == nil {
		return
	}
	shown := []Run{r.Runs[0]}
	if at := slices.IndexFunc(r.Runs, func(run Run) bool { return run.Stretch == r.WarmStretch }); at > 0 {
		shown = append(shown, r.Runs[at])
	} else if len(r.Runs) > 1 {
		shown = append(shown, r.Runs[len(r.Runs)-1])
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	row := func(label, format string, figures func(Run, *Breakdown) []any) {
		fmt.Fprint(table, label)
		for _, run := range shown {
			fmt.Fprintf(table, "\t"+format, figures(run, run.Breakdown)...)
		}
		fmt.Fprintln(table)
	}

	fmt.Fprintln(table)
	row("Where the time goes (s)", "%s", func(run Run, _ *Breakdown) []any { return []any{run.Name} })
	row("result", "%s", func(run Run, _ *Breakdown) []any { return []any{run.Check} })
	row("wall time, limit", "%.1f, %.1f", func(run Run, b *Breakdown) []any { return []any{run.WallSeconds, b.LimitSeconds} })
	row(" = 2 × work ÷ slots", "%.0f ÷ %.0f", func(_ Run, b *Breakdown) []any { return []any{b.WorkSeconds, b.OfferedSpeed} })
	row("runs, with checks, by", "%.2f %.2f %.0f", func(run Run, b *Breakdown) []any {
		return []any{run.RunsPerShard, b.RunsWithChecks, b.LastCheckSeconds}
	})
	heading := func(text string) { fmt.Fprintln(table, text+strings.Repeat("\t", len(shown))) }

	heading("Half, 90%, last")
	for _, phase := range []string{firstLease, firstVote, secondVote, accepted, lastAnswer} {
		row(" "+phase, "%.1f %.1f %.1f", func(_ Run, b *Breakdown) []any {
			return []any{b.Phases[phase].Half, b.Phases[phase].Most, b.Phases[phase].Last}
		})
	}
	heading("Requests: p50, p99")
	row(" submit (one)", "%.3f", func(_ Run, b *Breakdown) []any { return []any{b.SubmitSeconds} })
	row(" status", "%.3f, %.3f", func(run Run, _ *Breakdown) []any { return []any{run.StatusP50Seconds, run.StatusP99Seconds} })
	row(" vote to ack", "%.3f, %.3f", func(run Run, _ *Breakdown) []any { return []any{run.AckP50Seconds, run.AckP99Seconds} })
	row(" wait for a lease", "%.3f, %.3f", func(_ Run, b *Breakdown) []any { return []any{b.LeaseWaitP50Seconds, b.LeaseWaitP99Seconds} })

	heading("Slots' time to 90%, in %")
	for i, u := range slotUses {
		row(" "+u.name, "%.1f", func(_ Run, b *Breakdown) []any { return []any{100 * b.Slots[u.name]} })
		if i == 0 {
			row("  of that, earlier jobs", "%.1f", func(_ Run, b *Breakdown) []any { return []any{100 * b.OtherJobs} })
		}
	}
	row("leader's lock; disk MB/s", "%.0f%%; %.0f", func(_ Run, b *Breakdown) []any {
		return []any{100 * b.Load.LeaderLock, b.Load.WrittenBytesPerSecond / 1e6}
	})
	row("cores: coord gate fleet", "%s", func(_ Run, b *Breakdown) []any { return []any{b.Load.coresByRole()} })

	row("short of CPU", "%t", func(_ Run, b *Breakdown) []any { return []any{len(b.Load.Doubts) > 0} })

	heading("Last 1%, last shard")
	for _, cause := range causes {
		row(" "+cause, "%.1f, %.1f", func(_ Run, b *Breakdown) []any { return []any{b.LastShards[cause], b.LastShard[cause]} })
	}
	table.Flush()
	for line := range strings.Lines(text.String()) {
		fmt.Fprintln(w, strings.TrimRight(line, " \n"))
	}
}
