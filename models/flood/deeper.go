package flood

import (
	"context"
	"fmt"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// coverDepths runs full mode's years again, with more marks, for as long as a map would lie above a cell's last or under its first.
// No few references can show the deepest water of every set of breaches, or the shallowest of every range, but the years' own counts do.
func (p planner) coverDepths(ctx context.Context, scenario *study.Scenario, jobs *ScenarioJobs) error {
	s := p.study
	periods, cells := mappedPeriods(s), len(scenario.Site.River.Terrain.Bed)
	if s.Mode != sim.Full || len(periods) == 0 {
		return nil
	}
	commonest := periods[0]
	if jobs.layout.Size > 1 { // its map of chances reads a cell's years at the height of each of the terrain's cells
		commonest = 1 / yearlyChance
	}
	for {
		marks, _ := jobs.references().marks(s, cells) // as for the job
		passed := readExceedance(jobs.allYears(), sim.DepthWeightOutput, 0, marks.Marks)
		years := jobs.allYears().weight()
		fewest, most := years/periods[len(periods)-1], years/commonest
		deeper, short := passed.beyondMarks(fewest)
		if !short && !passed.underMarks(fewest, most, marks.step) {
			return nil
		}
		jobs.deeper, jobs.superseded, jobs.Begun = append(jobs.deeper, deeper), append(jobs.superseded, jobs.allYears()...), nil
		job, err := yearsJob(s, scenario, p.dir, fmt.Sprint("-deeper", len(jobs.deeper)), jobs)
		if err == nil {
			err = p.run(ctx, job)
		}
		if err != nil {
			return err
		}
		jobs.Years = job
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
