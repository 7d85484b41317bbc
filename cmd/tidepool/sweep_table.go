package main

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sheet"
)

// A sweepTable is the flags that say how to show a sweep's results.
type sweepTable struct {
	path, name string
	quantiles  []float64
}

func (t *sweepTable) register(cmd *cobra.Command) {
	cmd.Flags().StringVarP(&t.path, "output", "o", "", "write the whole table to this .csv `file`")
	cmd.Flags().StringVar(&t.name, "name", "", "list all rows of this output, in place of one row for each variant")
	quantilesFlag(cmd, &t.quantiles)
}

func (t *sweepTable) check(c *contract.Contract) error {
	if t.path != "" && !strings.EqualFold(filepath.Ext(t.path), ".csv") {
		return fmt.Errorf("%s must end in .csv", t.path)
	}
	if t.name != "" && !slices.ContainsFunc(c.Outputs, func(o contract.Output) bool { return o.Name == t.name }) {
		return fmt.Errorf("the sweep has no output %.80q", t.name)
	}
	return nil
}

// print fails the command, after it has printed the table, if any variant has failed or is disputed.
func (t *sweepTable) print(cmd *cobra.Command, id string, c *contract.Contract, variants []client.Variant) error {
	table := sheet.Compare(variants, c.Outputs, t.quantiles)
	if t.name != "" {
		table = sheet.Stack(variants, t.name)
	}
	if t.path != "" {
		if _, err := atomicfile.Stream(t.path, 0o644, table.WriteCSV); err != nil {
			return err
		}
	}
	result := struct {
		ID   string `json:"sweep"`
		File string `json:"file,omitempty"`
		sheet.Sheet
	}{id, t.path, table}
	err := cli.Print(cmd, result, func(w io.Writer) {
		if t.path != "" {
			fmt.Fprintf(w, "wrote %s (%d × %d)\n", t.path, len(table.Rows), len(table.Header))
			return
		}
		const frameColumns, valueColumns = 3, 8
		writeSheet(w, table, jobfile.MaxVariants, min(len(variants[0].Parameters)+frameColumns+valueColumns, len(table.Header)-2))
		fmt.Fprintln(w, "-o FILE.csv saves every column, with each variant's job and result hash")
	})
	if err != nil {
		return err
	}
	return judgeSweep(cmd, c, variants)
}

func judgeSweep(cmd *cobra.Command, c *contract.Contract, variants []client.Variant) error {
	if slices.ContainsFunc(variants, func(v client.Variant) bool { return !v.State.Ended() }) {
		cmd.PrintErrln("warning: these values are provisional, and each variant's cover only the shards beside them")
	} else if slices.ContainsFunc(variants, func(v client.Variant) bool { return v.Err() == nil && v.Shards != variants[0].Shards }) {
		advice := "`tidepool sweep stop` cuts all to the fewest"
		if c.Table != nil { // where that would drop cases
			advice = "their sums cover different numbers of rows"
		}
		cmd.PrintErrln("warning: the variants differ in their shards:", advice)
	}
	if slices.ContainsFunc(variants, func(v client.Variant) bool { return v.State == client.Screened }) {
		cmd.PrintErrln("warning: some of these values are screened, not sealed")
	}
	for _, v := range variants {
		if v.Missing() != "" {
			cmd.PrintErrf("warning: shards of variant %d are missing: %s\n", v.Number, v.Missing())
		}
	}
	for _, v := range variants {
		if err := faultOf(v.Job); err != nil {
			return cli.AfterResult(fmt.Errorf("variant %d (%s): %w", v.Number, strings.Join(jobfile.Assignments(v.Parameters), ", "), err))
		}
	}
	return nil
}
