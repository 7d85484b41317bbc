package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// writeLosses writes a study's losses, with a column for each scenario.
func writeLosses(w io.Writer, results *flood.Results) {
	if results.Scenarios[0].OneMap != nil {
		writeOneMap(w, results)
		return
	}
	caveat := ""
	if !report.IsCalibrated(results.Calibration) {
		caveat = ", not calibrated"
	}
	fmt.Fprintf(w, "%s: %s years%s\n\n", cli.Line(results.Name), count(results.Years), caveat)
	money := report.Money(results.Currency)
	for scenarios := range slices.Chunk(results.Scenarios, scenariosInATable) {
		writeLossTable(w, results, scenarios)
	}
	for _, fact := range report.Headline(results) {
		fmt.Fprintf(w, "%s\n\n", cli.Line(fact.Text))
	}
	for _, m := range results.Scenarios[0].Maps {
		fmt.Fprintln(w, cli.Line(fmt.Sprintf("the %v-year map costs %s", m.ReturnPeriod, money.Exact(m.Loss))))
	}
	for _, s := range results.Scenarios[1:] {
		d := s.Difference
		if d == nil { // the headline has said why
			continue
		}
		if d.Against != "" && d.Against != study.Baseline { // earlier methods name none
			s.Name += ", against " + d.Against + ","
		}
		fmt.Fprint(w, cli.Line(fmt.Sprintf("%s changes the average annual loss by %s (95%% confidence: %s to %s, from sampling alone)",
			s.Name, money.Exact(d.Mean), money.Exact(d.Low), money.Exact(d.High))))
		if d.Range != nil {
			fmt.Fprint(w, cli.Line("; the record's length leaves "+money.Span(d.Range)))
		}
		if d.Errors != nil { // which an earlier method's results do not give
			fmt.Fprint(w, cli.Line("; its measured errors add up to "+money.Errors(d.Errors)))
		}
		if s.Harm != nil {
			fmt.Fprint(w, "\n  ", cli.Line(money.Harm(s.Harm)))
		}
		if mixed := report.Mixed(s); mixed != "" {
			fmt.Fprint(w, "\n  ", cli.Line(mixed))
		}
		fmt.Fprintln(w)
	}
	for _, s := range results.Scenarios {
		for _, levee := range s.Levees {
			fmt.Fprintln(w, cli.Line(s.Name+": "+report.Holding(results, levee)))
		}
	}
	if len(results.Scenarios) > 1 || results.Scenarios[0].Maps != nil || results.Scenarios[0].Levees != nil {
		fmt.Fprintln(w)
	}
	writeAppraisals(w, results)
}

func writeOneMap(w io.Writer, results *flood.Results) {
	money, one := report.Money(results.Currency), results.Scenarios[0].OneMap
	fmt.Fprintf(w, "%s\n%s\n\n", cli.Line(fmt.Sprintf("%s: the flood of %s costs %s", results.Name, one.File, money.Exact(one.MeanLoss))), cli.Line(money.OneMap(one)))
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "with all as written\tdamaged\tstructures\tcontents\t")
	for _, row := range report.Categories(&results.Scenarios[0]).Rows {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t\n", cli.Line(row.Name), count(row.Damaged), cli.Line(money.Exact(row.Structure)), cli.Line(money.Exact(row.Contents)))
	}
	table.Flush()
	fmt.Fprintln(w)
	for _, fact := range report.Headline(results) {
		fmt.Fprintf(w, "%s\n\n", cli.Line(fact.Text))
	}
}

func writeAppraisals(w io.Writer, results *flood.Results) {
	appraised := report.Appraised(results)
	for _, s := range appraised {
		fmt.Fprintln(w, cli.Line(s.Name+": "+report.Verdict(s.Appraisal)+"."))
		fmt.Fprintln(w, " ", cli.Line(strings.Join(report.Money(results.Currency).Appraisal(s), " ")))
	}
	if len(appraised) > 0 {
		fmt.Fprintf(w, "%s\n\n", report.DescribeEconomics(results.Economics))
	}
}

// scenariosInATable fit a wide terminal.
const scenariosInATable = 5

func writeLossTable(w io.Writer, results *flood.Results, scenarios []flood.Scenario) {
	money := report.Money(results.Currency)
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', tabwriter.AlignRight)
	row := func(label string, cell func(flood.Scenario) string) {
		fmt.Fprint(table, label)
		for _, scenario := range scenarios {
			fmt.Fprint(table, "\t", cli.Line(cell(scenario)))
		}
		fmt.Fprintln(table, "\t")
	}
	row("", func(s flood.Scenario) string { return s.Name })
	row("average annual loss", func(s flood.Scenario) string { return money.Exact(s.AverageAnnualLoss) })
	if results.Ranged() {
		row(fmt.Sprintf("90%% range from %d years of record", results.RecordYears), func(s flood.Scenario) string {
			return money.Span(s.Range)
		})
		row("expected over that doubt", func(s flood.Scenario) string {
			if s.ExpectedAnnualLoss == nil {
				return "unknown"
			}
			return money.Exact(*s.ExpectedAnnualLoss)
		})
	}
	row("standard error of sampling", func(s flood.Scenario) string { return money.Exact(s.StandardError) })
	for i, loss := range results.Scenarios[0].Losses {
		row(count(loss.ReturnPeriod)+"-year loss", func(s flood.Scenario) string { return money.PeriodLoss(s.Losses[i]) })
	}
	for i, reach := range results.Scenarios[0].Reaches {
		row(cli.Line(reach.Name)+" fails in a year", func(s flood.Scenario) string { return fmt.Sprintf("%.3g%%", 100*s.Reaches[i].Chance) })
		row("and adds, a year", func(s flood.Scenario) string { return money.Exact(s.Reaches[i].Loss) })
	}
	table.Flush()
	fmt.Fprintln(w)
}

func writeJobHash(w io.Writer, job flood.JobRecord) {
	fmt.Fprint(w, job.Label)
	if job.ID != client.LocalID {
		fmt.Fprintf(w, " (job %s, %s)", cli.Line(job.ID), cli.Line(string(job.State)))
	}
	fmt.Fprintln(w)
	if job.State == client.Sealed {
		writeField(w, "  result hash", job.ResultHash.String())
	}
}

// writeDraft writes a draft's losses, rounded as befits them.
func writeDraft(w io.Writer, draft *flood.Draft) {
	fmt.Fprintf(w, "DRAFT of %s: %s years\n\n", cli.Line(draft.Name), count(draft.Years))
	money := report.Money(draft.Currency)
	for _, s := range draft.Scenarios {
		fmt.Fprint(w, cli.Line(fmt.Sprintf("%s loses roughly %s a year", s.Name, money.Short(s.AverageAnnualLoss))))
		if draft.Floods == 0 {
			fmt.Fprint(w, cli.Line(", give or take "+money.Short(2*s.StandardError)))
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintln(w)
	for _, fact := range report.DescribeUnchecked(draft.Unchecked) {
		fmt.Fprintln(w, fact.Text)
	}
	if draft.Floods > 0 {
		fmt.Fprintf(w, "It rests on %d floods, so it may be off by a fifth, or by far more where a levee is topped.\n", draft.Floods)
	}
	fmt.Fprintln(w, "A draft checks no flood, and writes no report. Run the study without --draft before you rely on it.")
}
