package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// namedBuildings is how many a sentence lists.
const namedBuildings = 5

// Headline is what a reader must know beside the average annual loss. It needs only what results.json holds.
func Headline(results *flood.Results) []Fact {
	if results.Scenarios[0].OneMap != nil {
		return slices.Concat(DescribeUnchecked(results.Unchecked), describeUnread(results.Unread))
	}
	var rarest []Fact
	if results.Scenarios[0].AverageAnnualLoss == 0 {
		rarest = describeRarest(results)
	}
	return slices.Concat(DescribeUnchecked(results.Unchecked), describeBelowTheMaps(results), describeErrors(results), describeLeaps(results), describePrecision(results), rarest, []Fact{describeCalibration(results.Calibration)}, describeInTheWater(results), describeUnread(results.Unread), DescribeCells(results))
}

// HeadlineFacts stand beside the range.
func (p page) HeadlineFacts() []Fact { return Headline(p.Results) }

// describeBelowTheMaps says what the years that are commoner than the first map are taken to lose.
func describeBelowTheMaps(results *flood.Results) []Fact {
	s := &results.Scenarios[0]
	if len(s.Maps) == 0 || s.Maps[0].Loss == 0 || s.Maps[0].ReturnPeriod == 1 {
		return nil
	}
	first := s.Maps[0]
	if s.DamageBegins == 0 {
		return []Fact{{"Below the maps", fmt.Sprintf("No flood that is commoner than the %v-year map is taken to do any damage.", first.ReturnPeriod)}}
	}
	// The integral of a loss that is linear in the logarithm of the period, over the chance.
	loss := first.Loss * ((1/s.DamageBegins-1/first.ReturnPeriod)/portable.Log(first.ReturnPeriod/s.DamageBegins) - 1/first.ReturnPeriod)
	return []Fact{{"Below the maps", fmt.Sprintf("About %s of the average comes from floods that no map shows: the loss is taken to rise from nothing at %v years to that of the %v-year map.",
		Money(results.Currency).Short(loss), s.DamageBegins, first.ReturnPeriod)}}
}

func describeInTheWater(results *flood.Results) (facts []Fact) {
	if out := results.LeftOut; out != nil {
		names := strings.Join(out.IDs[:min(len(out.IDs), namedBuildings)], ", ")
		if len(out.IDs) > namedBuildings {
			names += " and others"
		}
		money := Money(results.Currency)
		text := fmt.Sprintf("Every loss leaves out %s %s (%s), worth %s, that would stand in the sea or the river on a calm day and be damaged every year. ",
			count(len(out.IDs)), english.PluralWord(len(out.IDs), "building", ""), names, money.Exact(out.Value))
		if out.Loss > 0 { // which an earlier method's results do not give
			text += fmt.Sprintf("That takes about %s off the average annual loss. ", money.Short(out.Loss))
		}
		facts = append(facts, Fact{"Left out", text + "To price such a building, correct its place, ground or floor, or give a stream that is usually dry a calm_flow of 0."})
	}
	if errors := results.Scenarios[0].Errors; errors != nil && errors.Calm > 0 {
		facts = append(facts, Fact{"Calm day", fmt.Sprintf("Buildings that may stand in the water on a calm day are priced, and make %s of the average annual loss. "+
			"To settle that, give each inflow's usual flow as its calm_flow, and any sea's tide or calm_level.", Money(results.Currency).Short(errors.Calm))})
	}
	for _, s := range results.Scenarios {
		if s.NewlyInTheSea > 0 {
			facts = append(facts, Fact{"In the sea", fmt.Sprintf("In %s, an ordinary tide also reaches %s %s that it does not reach today. They are priced as if they were repaired after each year's flood, and never given up.",
				s.Name, count(s.NewlyInTheSea), english.PluralWord(s.NewlyInTheSea, "building", ""))})
		}
	}
	return facts
}

func describeUnread(columns []study.Unread) []Fact {
	if len(columns) == 0 {
		return nil
	}
	var names []string
	for _, column := range columns {
		names = append(names, column.String())
	}
	return []Fact{{"Not read", "These columns are not read, and change no loss: " + strings.Join(names, "; ") + "."}}
}
