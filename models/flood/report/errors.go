package report

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/models/flood"
)

// describeErrors adds up those of the baseline's average, unless sampling is the only one.
func describeErrors(results *flood.Results) []Fact {
	e, money := results.Scenarios[0].Errors, Money(results.Currency)
	if e == nil || e.Total-e.Sampling < 1 { // an earlier method's results have none
		return nil
	}
	var parts []string
	for _, part := range []struct {
		amount float64
		source string
	}{
		{e.Sampling, "sampling (at 95%)"}, {e.Ladder, "interpolating between floods"}, {e.Cut, "floods that ended before they had settled"},
		{e.Calm, "an unknown calm day"}, {e.Cells, "the size of the cells"}, {e.Subgrid, "the sub-grid"},
	} {
		if part.amount >= 0.5 {
			parts = append(parts, money.Short(part.amount)+" from "+part.source)
		}
	}
	return []Fact{{"Errors", fmt.Sprintf("The measured errors of the average annual loss add up to %s either way: %s. Any range is apart from those.",
		money.Short(e.Total), english.OxfordWordSeries(parts, "and"))}}
}
