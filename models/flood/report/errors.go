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
	return []Fact{{"Errors", fmt.Sprintf("The measured errors of the average annual loss add up to %s. Any range is apart from those.", money.Errors(e))}}
}

// Errors puts a figure's into words. The page and the text take every error of a loss from here, so both say what results.json does.
func (m Money) Errors(e *flood.Errors) string {
	var parts []string
	for _, part := range []struct {
		amount float64
		source string
	}{
		{e.Sampling, "sampling (at 95%)"}, {e.Ladder, "interpolating between floods"}, {e.Cut, "floods that ended before they had settled"},
		{e.Calm, "an unknown calm day"}, {e.Cells, "the size of the cells"}, {e.Subgrid, "the sub-grid"}, {e.Walls, "how the levees lie on the cells"},
	} {
		if part.amount >= 0.5 {
			parts = append(parts, m.Short(part.amount)+" from "+part.source)
		}
	}
	text := m.Short(e.Total) + " either way"
	if len(parts) > 0 {
		text += ": " + english.OxfordWordSeries(parts, "and")
	}
	if e.CellsUnmeasured {
		text += "; the size of the cells adds an error that was not measured"
	}
	return text
}

// PeriodLoss gives that loss, or the two ends between which it leaps.
func (m Money) PeriodLoss(loss flood.PeriodLoss) string {
	if loss.Leap != nil {
		return m.Short(loss.Leap.Low) + " to " + m.Short(loss.Leap.High)
	}
	return m.Exact(loss.Loss)
}

func describeLeaps(results *flood.Results) (facts []Fact) {
	for _, s := range results.Scenarios {
		for _, loss := range s.Losses {
			if loss.Leap != nil {
				facts = append(facts, Fact{"Cannot tell", fmt.Sprintf("The study cannot tell the %s-year loss of %s: a levee fails about that often, so the size of the cells could make it anything from %s.",
					count(loss.ReturnPeriod), s.Name, Money(results.Currency).PeriodLoss(loss))})
			}
		}
	}
	return facts
}
