package report

import (
	"cmp"
	"encoding/csv"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
)

// tableName matches those of the files that addTables gives.
var tableName = regexp.MustCompile(`^(gul|il)_S\d+_(splt|melt|palt|ept|summary-info)\.csv$`)

// addTables adds the ORD tables of each of a scenario's sets of summaries, under the names that Oasis gives them.
func addTables(files map[string]func(io.Writer) error, scenario *flood.Scenario, sampling ord.Sampling) {
	for _, set := range scenario.Summaries {
		var figures []ord.Summary
		for _, summary := range set.Summaries {
			figures = append(figures, summary.Figures)
		}
		set.Record.Sampling = sampling
		files[set.Name+"_splt.csv"] = set.Record.WriteSPLT
		files[set.Name+"_melt.csv"] = func(w io.Writer) error { return set.Record.WriteMELT(w, set.Events) }
		files[set.Name+"_palt.csv"] = func(w io.Writer) error { return ord.WritePALT(w, sampling, figures...) }
		files[set.Name+"_ept.csv"] = func(w io.Writer) error { return ord.WriteEPT(w, sampling, figures...) }
		files[set.Name+"_summary-info.csv"] = func(w io.Writer) error { return writeSummaryInfo(w, set) }
	}
}

func writeSummaryInfo(w io.Writer, set flood.SummarySet) error {
	row := func(first string, cells []string, last string) []string {
		row := []string{first}
		for _, cell := range cells {
			row = append(row, client.TextCell(cell))
		}
		return append(row, last)
	}
	rows := [][]string{row("summary_id", set.By, "tiv")}
	for i, summary := range set.Summaries {
		rows = append(rows, row(strconv.Itoa(i+1), summary.Cells, strconv.FormatFloat(summary.Value, 'f', 2, 64)))
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// SummaryRow is one summary's average annual loss, in each of some scenarios.
type SummaryRow struct {
	Label  string
	Losses []float64
}

// SummaryRows returns those of the costliest few summaries of each set that is shown.
func SummaryRows(scenarios []flood.Scenario, few int, shown func(flood.SummarySet) bool) (rows []SummaryRow) {
	for i, set := range scenarios[0].Summaries {
		if i == 0 || !shown(set) { // the first is the whole loss
			continue
		}
		var own []SummaryRow
		for j, summary := range set.Summaries {
			var words []string
			if set.Insured {
				words = append(words, "insured")
			}
			for c, cell := range summary.Cells {
				words = append(words, strings.TrimPrefix(set.By[c]+" "+cmp.Or(cell, "(empty)"), "coverage "))
			}
			own = append(own, SummaryRow{Label: strings.Join(words, ", ")})
			for _, scenario := range scenarios {
				own[j].Losses = append(own[j].Losses, scenario.Summaries[i].Summaries[j].AverageAnnualLoss)
			}
		}
		own = slices.DeleteFunc(own, func(row SummaryRow) bool { return len(set.By) > 0 && slices.Max(row.Losses) == 0 })
		slices.SortStableFunc(own, func(a, b SummaryRow) int { return cmp.Compare(b.Losses[0], a.Losses[0]) })
		rows = append(rows, own[:min(len(own), few)]...)
	}
	return rows
}
