package report

import (
	"fmt"
	"math"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// DescribeCells says what the size of the terrain's cells, and of the solver's, does to the losses.
func DescribeCells(results *flood.Results) (facts []Fact) {
	if results.Cells == nil {
		return nil
	}
	if share := results.Cells.SplitError; share != nil {
		facts = append(facts, Fact{"Cell size", fmt.Sprintf("By a few floods on cells of half the size, solving the same ground in far smaller cells could move the baseline's average by up to about %.0f%%.", math.Ceil(100**share))})
	} else {
		facts = append(facts, Fact{"Cell size", "No flood was solved on smaller cells than the terrain's, so the error of those is not known."})
	}
	if choice := results.Cells.Subgrid; choice.Size > 1 {
		facts = append(facts, Fact{"Sub-grid", DescribeSubgrid(choice)})
	}
	for _, s := range results.Scenarios {
		if s.Subgrid != nil {
			facts = append(facts, Fact{"Sub-grid", "On the terrain of " + s.Name + ", it " + describeError(*s.Subgrid)})
		}
		if s.Walls != nil && !s.Walls.Holds {
			facts = append(facts, Fact{"Levees", "The study cannot tell what " + s.Name + " changes, and its losses are as unsure: on cells of half the size, the levees do something else. " +
				"Look for a line that leaves a narrow gap, or stands in a channel. Draw it clear of that, or use a finer terrain."})
		}
	}
	return facts
}

// DescribeSubgrid says how large the solver's cells are, and how far that moves the water.
func DescribeSubgrid(choice subgrid.Choice) string {
	text := fmt.Sprintf("Each of the solver's cells holds %[1]d × %[1]d of the terrain's (subgrid = %[1]d).", choice.Size)
	if choice.Against == 0 {
		return text + " No pilot floods compared them with smaller ones, so their error is not known."
	}
	return text + fmt.Sprintf(" Against subgrid = %d, that ", choice.Against) + describeError(choice)
}

func describeError(choice subgrid.Choice) string {
	return fmt.Sprintf("moves the pilot floods' depths by %.1f cm and their chances by %.1f%%, or by %.0f%% on the worst patch of land.",
		100*choice.LevelError, 100*choice.Error, 100*choice.WorstError)
}
