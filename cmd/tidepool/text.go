package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/internal/cli"
)

// writeRows writes a table with aligned columns.
func writeRows[T any](w io.Writer, header string, items []T, cells func(T) []any) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ReplaceAll(header, " ", "\t"))
	for _, item := range items {
		var row []string
		for _, cell := range cells(item) {
			row = append(row, cli.Line(fmt.Sprint(cell)))
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	table.Flush()
}

func when(t time.Time) string {
	if t.IsZero() {
		return "never"
	}
	return t.Local().Format("2006-01-02 15:04")
}

// writeField writes one line of a record, unless it has no value.
func writeField(w io.Writer, name, value string) {
	if value != "" {
		fmt.Fprintf(w, "%-14s %s\n", name, cli.Line(value))
	}
}

func count[T int | uint64](n T) string { return humanize.Comma(int64(n)) }

// roughly rounds a forecast up to whole seconds.
func roughly(seconds float64) time.Duration {
	const century = 100 * 365 * 24 * 3600 // a Duration holds less than three
	return time.Duration(min(seconds, century)+1) * time.Second
}

func tally[K ~string](counts map[K]int) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s: %s", key, count(counts[key])))
	}
	return strings.Join(parts, ", ")
}
