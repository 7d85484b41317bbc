package report

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// describePrecision says which figures have reached the precision that a study asked for, if any, and which have not.
func describePrecision(results *flood.Results) (facts []Fact) {
	p := results.Precision
	if p == nil {
		return nil
	}
	var reached, missed []string
	for _, figure := range p.Figures {
		switch {
		case figure.Reached:
			reached = append(reached, figure.Name)
		case figure.Value == 0:
			missed = append(missed, fmt.Sprintf("%s, which is 0 to within %s", figure.Name, Money(results.Currency).Exact(figure.Margin)))
		default:
			missed = append(missed, fmt.Sprintf("%s, which is within %s", figure.Name, percent(figure.Margin/math.Abs(figure.Value))))
		}
	}
	if len(reached) > 0 {
		facts = append(facts, Fact{"Precision", fmt.Sprintf("A precision of %.3g%% is reached, with 95%% confidence, for %s.", 100*p.Share, english.OxfordWordSeries(reached, "and"))})
	}
	if len(missed) > 0 {
		facts = append(facts, Fact{"Not reached", fmt.Sprintf("A precision of %.3g%% is not reached for %s. That would take too many more years; set years to run them all the same.", 100*p.Share, strings.Join(missed, "; nor for "))})
	}
	return facts
}

// describeRarest says how rare a flood full mode's years have met.
func describeRarest(results *flood.Results) []Fact {
	if results.RarestPeriod == 0 {
		return nil
	}
	return []Fact{{"Rarest flood", fmt.Sprintf("The years reach to about the %s-year flood. A loss that only rarer floods bring is in no figure, and in no standard error.",
		whole(roundBelow(results.RarestPeriod)))}}
}

// describeMapErrors says how far each of a scenario's maps may be from that of endless years.
func describeMapErrors(results *flood.Results, s *flood.Scenario) []Fact {
	const topic = "Maps' errors"
	if len(s.MapErrors) == 0 {
		return nil
	}
	chances := s.MapErrors[0]
	text := fmt.Sprintf("In %s, a cell's chance of being wet is within %.1f%% of itself in half of the cells that flood, and within %.1f%% in nine of ten.", s.Name, 100*chances.Typical, 100*chances.High)
	if results.Mode != sim.Full {
		return []Fact{{topic, text + " Each map of depth is one solved flood, and has no error of sampling." + describeMapCells(s.MapErrors)}}
	}
	var depths []string
	for i, m := range s.MapErrors[1:] {
		depths = append(depths, fmt.Sprintf("%.0f and %.0f cm for %s years", math.Ceil(100*m.Typical), math.Ceil(100*m.High), count(s.DepthMaps[i].ReturnPeriod)))
	}
	if len(depths) > 0 {
		text += fmt.Sprintf(" Likewise, the maps of depth are within %s. Counting depths in steps adds up to %.0f cm.", strings.Join(depths, ", "), 100*s.MapStep)
	}
	return []Fact{{topic, text + " All that is with 95% confidence." + describeMapCells(s.MapErrors)}}
}

// A study measures the error of its cells or that of its sub-grid, but never both.
func describeMapCells(maps []flood.MapError) string {
	metres, finer := 0.0, "far smaller cells"
	for _, m := range maps[1:] {
		if metres = max(metres, m.Cells, m.Subgrid); m.Subgrid > 0 {
			finer = "solving with no sub-grid"
		}
	}
	if metres == 0 {
		return ""
	}
	return fmt.Sprintf(" In nine cells of ten, %s could move a chance by another %.1f%% of itself, and a depth by %.0f cm.",
		finer, 100*max(maps[0].Cells, maps[0].Subgrid), math.Ceil(100*metres))
}
