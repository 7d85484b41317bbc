package report

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// describeCatalogue says what it holds, and how the years are made of that.
func describeCatalogue(s *study.Study) []Fact {
	c := s.Scenarios[0].Catalogue
	years := fmt.Sprintf("%s, from the seed %s. Each storm comes as often as its rate says, in years that are drawn at random.", count(s.Years), c.Seed)
	if c.Span > 0 {
		years = fmt.Sprintf("The catalogue's %s, gone through %s, with damage drawn from the seed %s.", count(c.Span), english.Plural(int(s.Years)/c.Span, "time", ""), s.Seed)
	}
	solved := len(c.Solved())
	facts := []Fact{{"Years", years}, {"Catalogue", fmt.Sprintf("%s has %s %s: %s with series that are solved, and %s with grids from another model. A year has %.4g on average.",
		c.File, count(len(c.Storms)), english.PluralWord(len(c.Storms), "storm", ""), count(solved), count(len(c.Storms)-solved), c.Rate())}}
	if s.OffMaps > 0 {
		facts = append(facts, Fact{"Off the grids", count(s.OffMaps) + " buildings lie beyond every grid, and count as dry."})
	}
	return facts
}

// describeStormBalances is describeFloods for a catalogue.
func describeStormBalances(results *flood.Results) (facts []Fact) {
	worst := -1.0
	var told []string
	for _, s := range results.Scenarios {
		b := s.StormBalance
		if b == nil {
			continue
		}
		if worst = max(worst, b.Error); len(b.Unsettled) > 0 && !slices.Equal(b.Unsettled, told) {
			facts = append(facts, Fact{"Not settled", fmt.Sprintf("In %s, water was still rising somewhere at the end of %s (%s).", s.Name, english.Plural(len(b.Unsettled), "storm", ""), someOf(b.Unsettled))})
			told = b.Unsettled
		}
	}
	if worst >= 0 {
		facts = slices.Insert(facts, 0, describeBalance(worst))
	}
	return facts
}

// CostliestStorms returns those that add the most to the first scenario's average.
func (p page) CostliestStorms() []flood.StormLoss {
	storms := slices.DeleteFunc(slices.Clone(p.Baseline.Storms), func(s flood.StormLoss) bool { return s.AverageAnnualLoss == 0 })
	slices.SortStableFunc(storms, func(a, b flood.StormLoss) int { return cmp.Compare(b.AverageAnnualLoss, a.AverageAnnualLoss) })
	return storms[:min(len(storms), listedBuildings)]
}

func writeStormsCSV(w io.Writer, scenario *flood.Scenario) error {
	rows := [][]string{{"storm", "kind", "rate", "occurrences", "mean_loss", "standard_deviation", "average_annual_loss"}}
	money := func(amount float64) string { return strconv.FormatFloat(amount, 'f', 2, 64) }
	for _, s := range scenario.Storms {
		rows = append(rows, []string{
			client.TextCell(s.ID), client.TextCell(s.Kind), strconv.FormatFloat(s.Rate, 'f', -1, 64), strconv.Itoa(s.Occurrences),
			money(s.MeanLoss), money(s.StandardDeviation), money(s.AverageAnnualLoss),
		})
	}
	if scenario.Summaries != nil {
		rows[0] = append(rows[0], "event_id")
		for i, id := range scenario.EventIDs() {
			rows[1+i] = append(rows[1+i], strconv.Itoa(id))
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}
