package flood

import (
	"context"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// These are a catalogue's forms of the checks in sense.go, calm.go and wall_check.go, which choose their floods by return period.

func (s *floodedStorm) balance() hydro.Balance {
	_, balance := sim.ReadBalance(s.job.Result.Outputs[sim.BalanceOutput].Floats(s.shard))
	return balance
}

func roughWetLoss(wet sim.WetBuildings, portfolio *damage.Portfolio) (cents float64) {
	for building, depth := range wet.All {
		cents += roughBuildingLoss(float64(depth), building, portfolio)
	}
	return cents
}

// checkStorms refuses floods that have lost water, or that would do much more damage by going on.
func checkStorms(scenario *study.Scenario, storms []floodedStorm) error {
	average, worst, worstPart := sim.Losses{}, 0, 0.0
	for i := range storms {
		storm, loss := &storms[i], sim.Losses{}
		if storm.job != nil && math.Abs(storm.balance().Lost()) > sim.MostLost {
			return fmt.Errorf("%s: storm %q has lost %.2g%% of its water %s", scenario.Name, storm.ID, 100*storm.balance().Lost(), leakRemedy)
		}
		for _, flood := range storm.floods {
			loss.Add(sim.Losses{AtEnd: roughWetLoss(flood.Wet, &scenario.Portfolio), Later: roughWetLoss(flood.later, &scenario.Portfolio)}, storm.Rate*flood.chance)
		}
		if average.Add(loss, 1); loss.Later-loss.AtEnd > worstPart {
			worst, worstPart = i, loss.Later-loss.AtEnd
		}
	}
	if missed, tooMuch := average.Missed(0); tooMuch {
		b := storms[worst].balance()
		return fmt.Errorf("%s: the %s: after %.3g hours of storm %q, the water is still rising by %.1f cm an hour; go on with its series until the water has fallen, or raise hydraulics.duration_hours",
			scenario.Name, costlyFloods(missed), b.Seconds/3600, storms[worst].ID, 100*b.Rising)
	}
	return nil
}

// findInCalmWater solves a calm day only if every solved storm damages some one building.
func (p planner) findInCalmWater(ctx context.Context, plan *Plan) error {
	baseline, hits := &p.study.Scenarios[0], map[int]int{}
	solved := baseline.Catalogue.Solved()
	var rows []int
	for _, storm := range plan.Scenarios[0].storms {
		for building, depth := range storm.floods[len(storm.floods)-1].Wet.All {
			if storm.job == nil || roughBuildingLoss(float64(depth), building, &p.study.FirstWith(building).Portfolio) == 0 {
				continue
			}
			if hits[building]++; hits[building] == len(solved) {
				rows = append(rows, building)
			}
		}
	}
	if river := &baseline.Site.River; len(rows) == 0 || len(river.Inflows)+len(river.Sea.Cells) == 0 {
		return nil
	}
	jobs, err := p.solveStorms(ctx, "calm", holding(baseline.Site), sim.Storms{calmDay(&baseline.Site.River, solved)})
	if err == nil {
		plan.Trials = append(plan.Trials, jobs...)
		plan.leaveOutWet(p.study, rows, jobs[0].keptStorm(0)[0].AtEnd.Depths(baseline.Site.Plots))
	}
	return err
}

// calmDay has no rain, each river at its lowest in any storm, and the sea where the lowest starts.
func calmDay(river *hydro.River, storms []*study.Storm) sim.Storm {
	calm := sim.Storm{Sea: study.Tide(&river.Sea), Seconds: river.Seconds, MostSeconds: river.Seconds}
	for inflow := range river.Inflows {
		least := math.Inf(1)
		for _, storm := range storms {
			peak := 0.0
			for _, point := range storm.Series.Flows[inflow] {
				least, peak = min(least, point.Base), max(peak, point.Base)
			}
			least = min(least, calmShare*peak)
		}
		calm.Flows = append(calm.Flows, hydro.Series{{}, {Seconds: calmRampSeconds, Base: least}})
	}
	return calm
}

// roughLosses returns each building's, over a storm's floods by their chances.
func roughLosses(floods []stormFlood, portfolio *damage.Portfolio) []float64 {
	losses := make([]float64, len(portfolio.Buildings))
	for _, flood := range floods {
		for building, depth := range flood.Wet.All {
			losses[building] += flood.chance * roughBuildingLoss(float64(depth), building, portfolio) / cents
		}
	}
	return losses
}

// runOnStorms chooses among the storms that both scenarios solve. If there are none, nothing shows that the change holds.
func (c wallChecker) runOnStorms(ctx context.Context, plan *Plan) error {
	pairs := solvedInBoth(plan.Scenarios[c.pair[0]].storms, plan.Scenarios[c.pair[1]].storms)
	price := func(floods func(side int) []stormFlood) (losses lossPair) {
		for side := range losses {
			losses[side] = roughLosses(floods(side), &c.study.Scenarios[c.pair[side]].Portfolio)
		}
		return losses
	}
	onWholeCells := func(i int) lossPair { return price(func(side int) []stormFlood { return pairs[i][side].floods }) }
	totals, rates := make([]lossPair, len(pairs)), make([]float64, len(pairs))
	for i := range pairs {
		totals[i], rates[i] = asOneBuilding(onWholeCells(i)), pairs[i][1].Rate
	}
	samples := typicalOfShares(totals, rates)
	if c.check = (&WallCheck{Holds: len(pairs) > 0}); len(samples) == 0 {
		return nil
	}
	halvedFloods, err := c.solveHalvedStorms(ctx, pairs, samples)
	if err != nil {
		return err
	}
	var whole, halved []lossPair
	for i := range samples {
		samples[i].halved, whole = i, append(whole, onWholeCells(samples[i].whole))
		halved = append(halved, price(func(side int) []stormFlood { return halvedFloods[side][i] }))
	}
	row := func(s sample) int { return s.halved }
	change := compareChanges(average(whole, samples, row), average(halved, samples, row))
	c.check = &WallCheck{change.holds(), []HalvedChange{change}}
	return nil
}

func solvedInBoth(before, after []floodedStorm) (pairs [][2]*floodedStorm) {
	for i := range before {
		at, found := slices.BinarySearchFunc(after, before[i].ID, func(s floodedStorm, id string) int { return study.CompareStorms(s.ID, id) })
		if found && before[i].job != nil && after[at].job != nil {
			pairs = append(pairs, [2]*floodedStorm{&before[i], &after[at]})
		}
	}
	return pairs
}

// asOneBuilding keeps the loss, and the sum of the sizes of the changes. Thousands of storms could not each keep every building's.
func asOneBuilding(losses lossPair) lossPair {
	before, change := total(losses[0]), 0.0
	for building, loss := range losses[0] {
		change += math.Abs(losses[1][building] - loss)
	}
	return lossPair{{before}, {before + change}}
}

// solveHalvedStorms returns each sample's floods in both scenarios.
func (c wallChecker) solveHalvedStorms(ctx context.Context, pairs [][2]*floodedStorm, samples []sample) (floods [2][][]stormFlood, err error) {
	var jobs [2][]*Job
	group, ctx := errgroup.WithContext(ctx)
	for side, suffix := range [...]string{"-halved_before", "-halved_after"} {
		site, storms := c.halve(c.pair[side]), sim.Storms(nil)
		for _, s := range samples {
			storms = append(storms, c.study.Scenarios[c.pair[side]].Series(pairs[s.whole][side].Storm))
		}
		group.Go(func() (err error) {
			jobs[side], err = c.solveStorms(ctx, c.study.Scenarios[c.pair[1]].Name+suffix, &site, storms)
			for i := 0; err == nil && i < len(jobs[side]); i++ {
				for shard := range jobs[side][i].water.files {
					floods[side] = append(floods[side], jobs[side][i].stormFloods(shard, site.Plots))
				}
			}
			return err
		})
	}
	err = group.Wait()
	c.jobs = slices.Concat(jobs[:]...)
	return floods, err
}
