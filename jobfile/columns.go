package jobfile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
)

const (
	// MeanSuffix ends the name of an output that holds means, each as MeanValues values.
	MeanSuffix = ".mean"
	// HistogramSuffix ends the name of an output that holds a histogram.
	HistogramSuffix = ".histogram"
	// MeanValues counts a mean's count, sum and sum of squares.
	MeanValues = 3
	// maxColumnBytes bounds all of a job's names for columns, since a pool keeps them in memory.
	maxColumnBytes = 64 << 10
)

// HoldsMeans reports whether an output is declared as package kernel/summary writes means.
func HoldsMeans(o contract.Output) bool {
	return strings.HasSuffix(o.Name, MeanSuffix) && o.Type == contract.F64 && o.Reduce == contract.Sum && o.Length%MeanValues == 0
}

// CheckColumns refuses names that do not suit the outputs that they are listed under.
func CheckColumns(c *contract.Contract, columns map[string][]string) error {
	bytes := 0
	for _, o := range c.Outputs {
		names, key, want := columns[o.Name], "outputs."+o.Name+".columns", int(o.Length)
		if HoldsMeans(o) {
			want /= MeanValues
		}
		if len(names) > 0 && len(names) != want {
			return fmt.Errorf("%s has %d names, but needs %d", key, len(names), want)
		}
		sorted := slices.Sorted(slices.Values(names))
		for i, name := range sorted {
			if err := CheckLabel("each of "+key, name); err != nil {
				return err
			}
			if name == "" || i > 0 && name == sorted[i-1] {
				return fmt.Errorf("%s has the name %q, which is empty or used twice", key, name)
			}
			bytes += len(name)
		}
	}
	if bytes > maxColumnBytes {
		return fmt.Errorf("the names of columns have %d bytes together, over the limit of %d", bytes, maxColumnBytes)
	}
	return nil
}

// LoadColumns returns the names that a job file gives to the columns of a contract's outputs. It reads no other file.
func LoadColumns(path string, c *contract.Contract) (map[string][]string, error) {
	return loadWith(path, func(text []byte) (map[string][]string, error) {
		file, err := parseFile(text, path)
		if err != nil {
			return nil, err
		}
		return file.Columns, CheckColumns(c, file.Columns)
	})
}
