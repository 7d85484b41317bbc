package flood

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// A pastFit has a gauge's record job, and the jobs of floods that are larger than any which its fit brings. A fit with a light tail
// ends near its 1,000-year peak, and so do the study's years. Many refits go on from there, and no weighing of those years can price that.
type pastFit struct {
	gauge  int
	record *Job
	floods []*Job
}

// refitsGoPast reports whether enough of a record's refits do so, and often enough, to move a range.
func refitsGoPast(record *Job) bool {
	const leastOften = 1.0 / 5000
	table, chances := record.Result.Outputs[sim.BeyondOutput], make([]float64, sim.Refits)
	for refit := range chances {
		chances[refit] = table.Float(1+refit, 0)
	}
	return table.Float(0, 1) > table.Float(0, 0) && outerRange(chances).High > leastOften
}

// startPastFits gives each scenario one for each gauge that needs it.
func (p planner) startPastFits(ctx context.Context, group *errgroup.Group, doubting stage[[]*Job]) (all []stage[[]pastFit]) {
	solved := shared[[]pastFit]{}
	for i := range p.study.Scenarios {
		scenario := &p.study.Scenarios[i]
		_, _, inputs := floodKeys(scenario)
		all = append(all, start(group, solved.once(inputs, func() (fits []pastFit, err error) {
			records, err := doubting()
			if err != nil {
				return nil, err
			}
			fits, err = atOnce(ctx, len(records), func(ctx context.Context, gauge int) (_ pastFit, err error) {
				fit := pastFit{gauge: gauge, record: records[gauge]}
				if refitsGoPast(fit.record) {
					fit.floods, err = p.solvePastFit(ctx, scenario, gauge, fit.record)
				}
				return fit, err
			})
			return slices.DeleteFunc(fits, func(fit pastFit) bool { return fit.floods == nil }), err
		})))
	}
	return all
}

func (p planner) solvePastFit(ctx context.Context, scenario *study.Scenario, gauge int, record *Job) ([]*Job, error) {
	floods := sim.BeyondMarks * sim.FloodsPerPeak(len(scenario.Site.Draws.Reaches))
	file := jobFile{Args: []string{sim.Beyond, strconv.Itoa(gauge)}, Seed: "none", Shards: uint64(floods), site: &scenario.Site, Outputs: map[string]output{
		sim.WaterOutput:  waterOutput(len(scenario.Site.River.Terrain.Bed), 0, 1),
		sim.ChanceOutput: {Type: contract.F64, Length: 1, Reduce: contract.Concat},
	}}
	peaks := sim.Ladder{Gauge: p.study.Ladder.Gauge, Rungs: sim.BeyondMarks, Chosen: record.Result.Outputs[sim.BeyondOutput].Floats(0)}
	return p.runInParts(ctx, scenario.Name+"-past_fit"+strconv.Itoa(gauge+1), file,
		map[string][]byte{sim.PeaksInput: sim.Encode(&scenario.Peaks), sim.LadderInput: sim.Encode(&peaks)})
}

// stepsPerPeak is how many steps lead from one solved peak to the next.
const stepsPerPeak = 16

// A pastLoss is that of a flood past a fit's end. Its share is of the years whose peaks lie in its step.
type pastLoss struct {
	step        int
	share, loss float64
}

// losses returns those of every step, largest first, and the mean loss of the first peak.
// Between two peaks, each way for the reaches to hold or fail goes evenly from its share and its part of the mean at one to those at the other.
func (p pastFit) losses(portfolio *damage.Portfolio) (losses []pastLoss, first float64) {
	var shares, parts []float64
	for _, job := range p.floods {
		for _, flood := range job.solved() {
			shares, parts = append(shares, flood.chance), append(parts, flood.chance*roughLoss(flood.depths[1:], portfolio)/cents)
		}
	}
	perPeak := len(shares) / sim.BeyondMarks
	for step := range stepsPerPeak*(sim.BeyondMarks-1) + 1 {
		peak, along := step/stepsPerPeak, (float64(step%stepsPerPeak)+0.5)/stepsPerPeak
		for way := range perPeak {
			from, to := peak*perPeak+way, min(peak+1, sim.BeyondMarks-1)*perPeak+way
			between := func(values []float64) float64 { return values[from] + float64(along*(values[to]-values[from])) }
			if share := between(shares); share > 0 {
				losses = append(losses, pastLoss{step, share, between(parts) / share})
			}
		}
	}
	slices.SortStableFunc(losses, func(a, b pastLoss) int { return cmp.Compare(b.loss, a.loss) })
	return losses, total(parts[:perPeak])
}

// addTo adds to each refit's losses what those floods cost beyond what the years have priced.
// The rarest years may have gone past the first flood too, so a plain sum would price that stretch twice.
func (p pastFit) addTo(found *refitted, portfolio *damage.Portfolio, periods []PeriodLoss) {
	losses, first := p.losses(portfolio)
	priced := max(first, found.pastMarks[p.gauge])
	for refit := range found.averages {
		limits := finer(p.record.Result.Outputs[sim.BeyondOutput].Floats(1+refit), stepsPerPeak)
		average, passed, row := 0.0, 0.0, len(periods)-1
		for _, flood := range losses {
			from, to := stretch(limits, flood.step+1)
			chance := float64(flood.share * (to - from))
			average, passed = average+float64(chance*flood.loss), passed+chance
			for ; row >= 0 && passed >= 1/float64(periods[row].ReturnPeriod); row-- {
				found.periodLosses[row][refit] = max(found.periodLosses[row][refit], flood.loss)
			}
		}
		found.averages[refit] += max(average-float64(limits[0]*priced), 0)
	}
}
