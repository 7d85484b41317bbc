package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sheet"
)

// quantilesFlag adds the flag for the shares at which histograms are read.
func quantilesFlag(cmd *cobra.Command, shares *[]float64) {
	*shares = sheet.DefaultQuantiles
	cmd.Flags().Func("quantiles", "a `list` of those to read from each histogram", func(text string) error {
		*shares = nil
		for item := range strings.SplitSeq(text, ",") {
			share, err := strconv.ParseFloat(strings.TrimSpace(item), 64)
			if err != nil || !(share > 0 && share < 1) {
				return fmt.Errorf("%.40q is not a number between 0 and 1, as in 0.5,0.995", item)
			}
			*shares = append(*shares, share)
		}
		return nil
	})
	cmd.Flag("quantiles").DefValue = strings.ReplaceAll(strings.Trim(fmt.Sprint(*shares), "[]"), " ", ",")
}

// saveTables writes a file for each output, and one more for each histogram's quantiles.
func saveTables(cmd *cobra.Command, job client.Job, folder string, quantiles []float64) error {
	folder = syspath.Clean(folder)
	var paths []string
	var sheets []sheet.Sheet
	for _, name := range slices.Sorted(maps.Keys(job.Outputs)) {
		paths, sheets = append(paths, filepath.Join(folder, name+".csv")), append(sheets, sheet.Of(name, job.Outputs[name], job.Columns[name]))
		if h := sheet.ReadHistogram(name, job.Outputs[name]); h != nil {
			paths, sheets = append(paths, filepath.Join(folder, strings.TrimSuffix(name, "histogram")+"quantiles.csv")), append(sheets, h.Quantiles(quantiles))
		}
	}
	failedPath := filepath.Join(folder, reduce.FailedShardsTable+".csv")
	if len(job.FailedShards) > 0 {
		paths, sheets = append(paths, failedPath), append(sheets, sheet.Of("", reduce.TableOfShards(job.FailedShards), []string{"shard"}))
	} else {
		_ = os.Remove(failedPath) // an earlier job's
	}
	for i, path := range paths {
		if filepath.Dir(path) != filepath.Clean(folder) || slices.ContainsFunc(paths[:i], func(other string) bool { return strings.EqualFold(other, path) }) {
			return fmt.Errorf("%q cannot be a table's own file: save one output at a time, with --name", path)
		}
	}
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	for i, path := range paths {
		if _, err := atomicfile.Stream(path, 0o644, sheets[i].WriteCSV); err != nil {
			return err
		}
	}
	job.Outputs = nil
	saved := struct {
		client.Job
		Files []string `json:"files"`
	}{job, paths}
	return cli.Print(cmd, saved, func(w io.Writer) {
		for _, path := range paths {
			fmt.Fprintln(w, "wrote", cli.Line(path))
		}
	})
}
