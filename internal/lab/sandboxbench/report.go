// Package sandboxbench times the sandbox against plain wasmtime and native code,
// and measures what a shard costs before its kernel does any work.
package sandboxbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"text/tabwriter"
	"time"
)

// Options says what to measure, and for how long.
type Options struct {
	// JobFile, if set, replaces the built-in workloads.
	JobFile  string
	Rounds   int
	Cores    int
	RateTime time.Duration
}

// Report holds the measurements of each workload.
type Report struct {
	Workloads []Measurement `json:"workloads"`
}

// Measurement has either timings or rates.
type Measurement struct {
	Name    string   `json:"name"`
	Timings []Timing `json:"timings,omitempty"`
	Rates   []Rate   `json:"rates,omitempty"`
}

// fleetCallers is as many goroutines as a stand-in fleet has waiting on one program.
const fleetCallers = 2000

// Run measures the sandbox.
func Run(ctx context.Context, o Options) (*Report, error) {
	if o.Rounds < 1 || o.Cores < 1 {
		return nil, errors.New("rounds and cores must be at least 1")
	}
	load := builtIn
	if o.JobFile != "" {
		load = func() (long, short []workload, err error) { return fromJobFile(o.JobFile) }
	}
	long, short, err := load()
	if err != nil {
		return nil, err
	}
	report := new(Report)
	for _, w := range long {
		timings, err := compare(ctx, w, o.Rounds)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", w.Name, err)
		}
		report.Workloads = append(report.Workloads, Measurement{Name: w.Name, Timings: timings})
	}
	for _, w := range short {
		rates, err := measureRates(ctx, w, o.callers(w), o.RateTime)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", w.Name, err)
		}
		report.Workloads = append(report.Workloads, Measurement{Name: w.Name, Rates: rates})
	}
	return report, nil
}

func (o Options) callers(w workload) []int {
	var counts []int
	for n := 1; n < o.Cores; n *= 4 {
		counts = append(counts, n)
	}
	counts = append(counts, o.Cores)
	if w.Submitted == nil && o.Cores >= runtime.GOMAXPROCS(0) { // only the near-empty kernel, and it takes every core
		counts = append(counts, fleetCallers)
	}
	return counts
}

// WriteText prints the report as tables.
func (r *Report) WriteText(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	for _, m := range r.Workloads {
		if len(m.Timings) > 0 {
			fmt.Fprintf(table, "%s\tbest ms\tmedian\tworst\tmedian ÷ %s\n", m.Name, m.base().Way)
		} else {
			fmt.Fprintf(table, "%s\tshards/s\tµs a shard\tspeed-up\n", m.Name)
		}
		for _, t := range m.Timings {
			fmt.Fprintf(table, "  %s\t%.1f\t%.1f\t%.1f\t%.2f\n", t.Way, t.Best, t.Median, t.Worst, t.Median/m.base().Median)
		}
		for _, rate := range m.Rates {
			fmt.Fprintf(table, "  %d at once\t%.0f\t%.1f\t%.1f\n",
				rate.Callers, rate.ShardsPerSecond, 1e6/rate.ShardsPerSecond, rate.ShardsPerSecond/m.Rates[0].ShardsPerSecond)
		}
		fmt.Fprintln(table)
	}
}

// base is plain wasmtime's timing, or the first in a build without it.
func (m Measurement) base() Timing {
	return m.Timings[max(0, slices.IndexFunc(m.Timings, func(t Timing) bool { return t.Way == plainWay }))]
}
