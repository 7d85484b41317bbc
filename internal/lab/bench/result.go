package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

// Result is a scenario's measurements.
type Result struct {
	Scenario string `json:"scenario"`
	Shards   uint64 `json:"shards"`
	Agents   int    `json:"agents"`
	Lean     bool   `json:"lean,omitempty"`
	Seed     int64  `json:"seed"`
	Runs     []Run  `json:"runs"`
	// WarmStretch is the median of the warm jobs, if there are several.
	WarmStretch float64 `json:"warm_stretch,omitempty"`
	// Figures are what a study found, beyond its runs.
	Figures []Figure `json:"figures,omitempty"`
	Calls   []Call   `json:"calls,omitempty"`
	// Doubts say where the figures may not be the pool's own.
	Doubts []string `json:"doubts,omitempty"`
	// Error says why the run is not whole.
	Error string `json:"error,omitempty"`
}

func (r *Result) findWarmStretch() {
	var warm []float64
	for _, run := range r.Runs {
		if strings.HasPrefix(run.Name, fleet.Warm) {
			warm = append(warm, run.Stretch)
		}
	}
	if slices.Sort(warm); len(warm) > 1 {
		r.WarmStretch = warm[len(warm)/2]
	}
}

// Figure is a number, whose name gives its unit.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

func (r *Result) note(name string, value float64) {
	r.Figures = append(r.Figures, Figure{name, value})
}

// WriteText writes a column for each run, down to its stretch, then what a study found, and last where the time went.
func (r Result) WriteText(w io.Writer) {
	kind := "agents"
	if r.Lean {
		kind = "lean stand-ins"
	}
	fmt.Fprintf(w, "%s: %s shards on %s %s, seed %d\n\n", r.Scenario, humanize.Comma(int64(r.Shards)), humanize.Comma(int64(r.Agents)), kind, r.Seed)
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	if len(r.Runs) > 0 {
		r.writeRuns(table)
	}
	if r.WarmStretch > 0 {
		fmt.Fprintf(table, "warm stretch\t%.3f\n", r.WarmStretch)
	}
	if len(r.Figures)+len(r.Calls) > 0 {
		fmt.Fprintln(table)
	}
	for _, figure := range r.Figures {
		fmt.Fprintf(table, "%s\t%s\n", figure.Name, humanize.CommafWithDigits(figure.Value, 3))
	}
	writeCalls(table, r.Calls)
	table.Flush()
	for _, doubt := range r.Doubts {
		fmt.Fprintln(w, "Note:", doubt)
	}
	r.writeBreakdowns(w)
}

func (r Result) writeRuns(table io.Writer) {
	row := func(label string, cell func(Run) string) {
		cells := []string{label}
		for _, run := range r.Runs {
			cells = append(cells, cell(run))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	figure := func(label, format string, value func(Run) float64) {
		row(label, func(run Run) string {
			if value(run) == 0 {
				return "-"
			}
			return fmt.Sprintf(format, value(run))
		})
	}

	row("", func(run Run) string { return run.Name })
	row("result", func(run Run) string { return fmt.Sprintf("%s, %s", run.State, run.Check) })
	figure("wall time", "%.2f s", func(run Run) float64 { return run.WallSeconds })
	figure("ideal time", "%.2f s", func(run Run) float64 { return run.IdealSeconds })
	row("99% to the end", func(run Run) string { return fmt.Sprintf("%.2f s", run.TailSeconds) })
	figure("longest pause", "%.2f s", func(run Run) float64 { return run.PauseSeconds })
	figure("shards a second", "%.0f", func(run Run) float64 { return run.ShardsPerSecond })
	figure("servers' CPU a shard", "%.0f µs", func(run Run) float64 { return 1e6 * run.ServerSecondsPerShard })
	figure("votes a second", "%.0f", func(run Run) float64 { return run.VotesPerSecond })
	figure("vote to ack, p50", "%.1f ms", func(run Run) float64 { return 1000 * run.AckP50Seconds })
	figure("vote to ack, p99", "%.1f ms", func(run Run) float64 { return 1000 * run.AckP99Seconds })
	figure("status, p50", "%.1f ms", func(run Run) float64 { return 1000 * run.StatusP50Seconds })
	figure("status, p99", "%.1f ms", func(run Run) float64 { return 1000 * run.StatusP99Seconds })
	if r.Runs[0].Steps > 0 {
		row("steps over 50 ms", func(run Run) string { return fmt.Sprintf("%d of %d", run.LongSteps, run.Steps) })
	}
	figure("runs a shard", "%.3f", func(run Run) float64 { return run.RunsPerShard })
	figure("with lost runs", "%.3f", func(run Run) float64 { return run.ComputedPerShard })
	if r.Runs[0].Breakdown != nil {
		figure("with later checks", "%.3f", func(run Run) float64 { return run.Breakdown.RunsWithChecks })
		figure("which ended after", "%.2f s", func(run Run) float64 { return run.Breakdown.LastCheckSeconds })
		figure("shards left on two votes", "%.0f", func(run Run) float64 { return float64(run.UncheckedShards) })
	}
	figure("bytes a shard", "%.0f", func(run Run) float64 { return run.BytesPerShard })
	figure("through the log", "%.1f MB", func(run Run) float64 { return float64(run.LoggedBytes) / 1e6 })
	for i, disk := range r.Runs[0].Disks {
		if disk.ObjectBytes > 0 {
			row(disk.Name+" at its peak", func(run Run) string {
				return fmt.Sprintf("%s of objects, %s of the disk", humanize.IBytes(run.Disks[i].ObjectBytes), humanize.IBytes(run.Disks[i].UsedBytes))
			})
		}
	}
	for _, role := range r.Runs[0].Usage {
		row(fmt.Sprintf("%s × %d", role.Role, role.Processes), func(run Run) string { return run.usageOf(role.Role).String() })
	}
	figure("stretch", "%.3f", func(run Run) float64 { return run.Stretch })
}

func (u Usage) String() string {
	return fmt.Sprintf("%.1f s CPU (busiest %.1f, peak %.1f cores), %s", u.CPUSeconds, u.BusiestCPUSeconds, u.PeakCores, humanize.IBytes(u.PeakBytes))
}
