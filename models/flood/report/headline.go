package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// namedBuildings is how many a sentence lists.
const namedBuildings = 5

// Headline is what a reader must know beside the average annual loss. It needs only what results.json holds.
func Headline(results *flood.Results) []Fact {
	if results.Region != nil {
		return regionHeadline(results.Region)
	}
	var rarest []Fact
	if results.Scenarios[0].AverageAnnualLoss == 0 {
		rarest = describeRarest(results)
	}
	return slices.Concat(describePrecision(results), rarest, []Fact{describeCalibration(results.Calibration)}, describeInTheWater(results),
		describeOffTerrain(results.OffTerrain, results.Currency), describeUnread(results.Unread), DescribeCells(results))
}

// HeadlineFacts stand beside the range.
func (p page) HeadlineFacts() []Fact { return Headline(p.Results) }

func describeInTheWater(results *flood.Results) (facts []Fact) {
	if out := results.LeftOut; out != nil {
		facts = append(facts, Fact{"Left out", fmt.Sprintf("Every loss leaves out %s %s (%s), worth %s, that would stand in the sea or the river on a calm day and be damaged every year. "+
			"To price such a building, correct its place, ground or floor.", count(len(out.IDs)), english.PluralWord(len(out.IDs), "building", ""), someOf(out.IDs), Money(results.Currency).Exact(out.Value))})
	}
	for _, s := range results.Scenarios {
		if s.NewlyInTheSea > 0 {
			facts = append(facts, Fact{"In the sea", fmt.Sprintf("In %s, an ordinary tide also reaches %s %s that it does not reach today. They are priced as if they were repaired after each year's flood, and never given up.",
				s.Name, count(s.NewlyInTheSea), english.PluralWord(s.NewlyInTheSea, "building", ""))})
		}
	}
	return facts
}

func someOf(ids []string) string {
	if len(ids) > namedBuildings {
		return strings.Join(ids[:namedBuildings], ", ") + " and others"
	}
	return strings.Join(ids, ", ")
}

func describeOffTerrain(off *study.OffTerrain, currency string) []Fact {
	if off == nil {
		return nil
	}
	return []Fact{{"Off the terrain", fmt.Sprintf("Every loss leaves out %s %s (%s), worth %s, on land that the study does not cover.",
		count(len(off.IDs)), english.PluralWord(len(off.IDs), "building", ""), someOf(off.IDs), Money(currency).Exact(off.Value))}}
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
