package flood

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// coverDepths runs full mode's years again, with more marks, for as long as a map would lie above a cell's last or under its first.
// No few references can show the deepest water of every set of breaches, or the shallowest of every range, but the years' own counts do.
func (p planner) coverDepths(ctx context.Context, b basis, years simulation) (_ simulation, err error) {
	s, terrain := p.study, &b.scenario.Site.River.Terrain
	periods := mappedPeriods(s)
	if s.Mode != sim.Full || len(periods) == 0 {
		return years, nil
	}
	commonest := periods[0]
	if terrain.Subgrid.Size > 1 { // its map of chances reads a cell's years at the height of each of the terrain's cells
		commonest = 1 / yearlyChance
	}
	for {
		marks := years.Years.solver().marks
		passed := readExceedance(years.allYears(), sim.DepthWeightOutput, 0, marks.Marks)
		weight := years.allYears().weight()
		fewest, most := weight/periods[len(periods)-1], weight/commonest
		deeper, short := passed.beyondMarks(fewest)
		if !short && !passed.underMarks(fewest, most, marks.step) {
			return years, nil
		}
		again := simulation{superseded: slices.Concat(years.superseded, years.allYears()), deeper: append(slices.Clip(years.deeper), deeper)}
		if years, err = p.goOn(ctx, b, fmt.Sprint("-deeper", len(again.deeper)), again); err != nil {
			return years, err
		}
	}
}

// beyondMarks returns one more reference, with far deeper water in each cell whose last mark was passed in so many years.
// It is dry in all others, so that their marks start from nothing.
func (e exceedance) beyondMarks(passed float64) (deeper sim.Map, short bool) {
	const leastAdded = 1 // metre
	for cell := range e.starts {
		years, depth := e.curve(cell)
		last, needed := len(years)-1, 0.0
		if float64(years[last]) >= passed {
			needed, short = depth(last)+max(depth(last), leastAdded), true
		}
		deeper = deeper.Append(needed)
	}
	return deeper, short
}

// underMarks reports whether a depth that from fewest to most years pass lies in any cell's first bin, where that is wider than a step.
func (e exceedance) underMarks(fewest, most, step float64) bool {
	const rounding = 1.05 // far more than a mark's code adds to a step
	for cell := range e.starts {
		if years, depth := e.curve(cell); len(years) > 1 && depth(1) > rounding*step && float64(years[0]) >= fewest && float64(years[1]) < most {
			return true
		}
	}
	return false
}
