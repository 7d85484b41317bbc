package flood

import (
	"context"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// A pastFit has a gauge's record job, and a job of floods that are larger than any which its fit brings. A fit with a light tail
// ends near its 1,000-year peak, and so do the study's years. Many refits go on from there, and no weighing of those years can price that.
type pastFit struct{ record, floods *Job }

// refitsGoPast reports whether enough of a record's refits do so, and often enough, to move a range.
func refitsGoPast(record *Job) bool {
	const leastOften = 1.0 / 5000
	table, chances := record.Result.Outputs[sim.BeyondOutput], make([]float64, sim.Refits)
	for refit := range chances {
		chances[refit] = table.Float(1+refit, 0)
	}
	return table.Float(0, 1) > table.Float(0, 0) && outerRange(chances).High > leastOften
}

// solvePastFits gives each scenario one for each gauge that needs it.
func (p planner) solvePastFits(ctx context.Context, plan *Plan) error {
	for gauge, record := range plan.Records {
		if !refitsGoPast(record) {
			continue
		}
		solved := shared{}
		for i := range p.study.Scenarios {
			scenario := &p.study.Scenarios[i]
			_, _, inputs := floodKeys(scenario)
			jobs, err := solved.once(inputs, func() ([]*Job, error) { return p.solvePastFit(ctx, scenario, gauge, record) })()
			if err != nil {
				return err
			}
			plan.Scenarios[i].pastFit = append(plan.Scenarios[i].pastFit, pastFit{record, jobs[0]})
		}
	}
	return nil
}

func (p planner) solvePastFit(ctx context.Context, scenario *study.Scenario, gauge int, record *Job) ([]*Job, error) {
	file := jobFile{Args: []string{sim.Beyond, strconv.Itoa(gauge)}, Seed: "none", Shards: sim.BeyondMarks, site: &scenario.Site, Outputs: map[string]output{
		sim.DepthsOutput: {Type: contract.F64, Length: 1 + len(scenario.Site.Plots), Reduce: contract.Concat},
	}}
	peaks := sim.Ladder{Gauge: p.study.Ladder.Gauge, Rungs: sim.BeyondMarks, Chosen: record.Result.Outputs[sim.BeyondOutput].Floats(0)}
	job, err := p.writeAndRun(ctx, scenario.Name+"-past_fit"+strconv.Itoa(gauge+1), file,
		map[string][]byte{sim.PeaksInput: sim.Encode(&scenario.Peaks), sim.LadderInput: sim.Encode(&peaks)})
	return []*Job{job}, err
}

// addTo adds to each refit's losses what those floods cost beyond the first of them, which the years have priced.
func (p pastFit) addTo(found *refitted, portfolio *damage.Portfolio, periods []PeriodLoss) {
	ladder := pricedLadder{floods: make([]solved, sim.BeyondMarks)}
	first := roughLoss(p.floods.Result.Outputs[sim.DepthsOutput].Floats(0)[1:], portfolio)
	for row := range ladder.floods {
		ladder.losses = append(ladder.losses, max(roughLoss(p.floods.Result.Outputs[sim.DepthsOutput].Floats(row)[1:], portfolio)-first, 0)/cents)
	}
	for refit := range found.averages {
		chances := p.record.Result.Outputs[sim.BeyondOutput].Floats(1 + refit)
		for mark, chance := range chances {
			ladder.floods[mark].chance = chance
		}
		found.averages[refit] += total(ladder.parts(1))
		for mark, chance := range chances {
			const never = 1e-12 // which has a logarithm
			ladder.floods[mark].chance = max(chance, never)
		}
		for row, period := range periods {
			// The rarest years may have gone past the first flood too, so a sum would price that stretch twice.
			if chance := 1 / float64(period.ReturnPeriod); chance < chances[0] {
				found.periodLosses[row][refit] = max(found.periodLosses[row][refit], first/cents+ladder.lossOfChance(chance))
			}
		}
	}
}
