package flood

import (
	"context"
	"fmt"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// coverDepths runs full mode's years again, with higher marks, for as long as a map would lie above a cell's last.
// No few references can show the deepest water of every set of breaches, but the years' own counts do.
func (p planner) coverDepths(ctx context.Context, scenario *study.Scenario, jobs *ScenarioJobs) error {
	s := p.study
	periods, cells := mappedPeriods(s), len(scenario.Site.River.Terrain.Bed)
	if s.Mode != sim.Full || len(periods) == 0 {
		return nil
	}
	for {
		marks, _ := jobs.references().marks(s, cells) // as for the job
		passed := readExceedance(jobs.allYears(), sim.DepthWeightOutput, 0, marks.Marks)
		deeper, short := passed.beyondMarks(jobs.allYears().weight() / periods[len(periods)-1])
		if !short {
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
