package flood

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

const (
	// splitFloods are solved on cells of half the size, where each takes as long as splitCost others.
	splitFloods, splitCost = 4, 8
	// leastChance stands for that of a flood beyond a distribution's end.
	leastChance = 1e-6
)

func canSplit(r *hydro.River) bool {
	return r.Terrain.Subgrid.Size == 0 && 4*subgrid.Bytes(r, 1) <= subgrid.PilotBytes
}

// measureSplit solves a few of the baseline's references again, on split cells, to find Cells.SplitError.
// They take longest of all, so they start at once, and only their comparison waits until the baseline is solved.
func (p planner) measureSplit(ctx context.Context, plan *Plan, baselineSolved func() error) error {
	baseline, jobs := &p.study.Scenarios[0], &plan.Scenarios[0]
	if !canSplit(&baseline.Site.River) {
		return nil
	}
	outputs := rungOutputs(&baseline.Site)
	maps.DeleteFunc(outputs, func(name string, _ output) bool { return name != sim.DepthsOutput && name != sim.TilesOutput })
	file := jobFile{Args: []string{sim.Split}, Seed: "none", Shards: uint64(len(sim.SplitPeriods)), site: holding(baseline.Site), Outputs: outputs}
	job, err := p.writeAndRun(ctx, "split", file, map[string][]byte{sim.PeaksInput: sim.Encode(&baseline.Peaks)})
	var common []*Job
	if first := slices.Index(sim.LikeliestPeriods(sim.Full), sim.SplitPeriods[0]); err == nil && p.study.Mode == sim.Fast { // whose maps lack so common a flood
		common, err = p.solveReferences(ctx, "unsplit", sim.Full, holding(baseline.Site), &baseline.Peaks, first, first+1)
	}
	if err == nil {
		err = baselineSolved()
	}
	if err != nil {
		return err
	}
	ladder, references := priceLadder(floodsOf(jobs.ladder()), &baseline.Portfolio), floodsOf(slices.Concat(common, jobs.Maps))
	// The solver's error halves with the cells, so all further halvings together do as much again.
	twice := func(factor float64) float64 { return math.Abs(float64(factor*factor) - 1) }
	// The loss may move in two ways. The same flood may do other damage. Or it may hold the water of a rarer
	// or a commoner one, which changes how often a levee is topped even where that changes no damage.
	// Floods that move opposite ways are not set against each other: so few cannot show where between them the sign changes.
	var byDamage, byWater float64
	for row, near := range ladder.nearEach(sim.SplitPeriods) {
		depths, tiles := job.Result.Outputs[sim.DepthsOutput].Floats(row), job.Result.Outputs[sim.TilesOutput].Floats(row)
		whole := references[len(common)+slices.Index(sim.LikeliestPeriods(p.study.Mode), sim.SplitPeriods[row])]
		byDamage += float64(near.share * twice(1+near.moved(whole.depths, depths, &baseline.Portfolio)))
		byWater += float64(near.share * twice(ladder.withChancesTimes(ladder.chanceOfWater(total(whole.tiles))/ladder.chanceOfWater(total(tiles)))))
	}
	plan.Trials, plan.Cells.SplitError = slices.Concat(plan.Trials, []*Job{job}, common), new(max(byDamage, byWater))
	return nil
}

// measureSubgrid solves the same few floods on a scenario's sub-grid and on the finest cells, if it has had pilots. Those look at
// the flooded land as a whole, and so can miss a narrow opening, or thin water, that decides the buildings' loss.
func (p planner) measureSubgrid(ctx context.Context, plan *Plan, index int, prepare func() error) error {
	scenario, asRead, jobs, finest := &p.study.Scenarios[index], plan.asRead.Scenarios[index].Site, &plan.Scenarios[index], plan.Cells.Subgrid.Against
	if finest == 0 {
		return nil
	}
	fine := subgrid.New(&asRead.River, finest).Site(asRead)
	fine.River.Settings.Tuning = subgrid.Untuned(finest).Tuning
	for _, side := range []struct {
		suffix string
		site   *sim.Site
	}{{"-finest", holding(fine)}, {"-coarse", holding(scenario.Site)}} {
		var pilots sim.Pilots
		for _, period := range sim.SplitPeriods {
			pilots = append(pilots, sim.Pilot{Reference: sim.Reference{Period: period}, Tuning: side.site.River.Settings.Tuning})
		}
		job, err := p.solvePilots(ctx, scenario.Name+side.suffix, side.site, &scenario.Peaks, pilots)
		if err != nil {
			return err
		}
		jobs.subgridTrials = append(jobs.subgridTrials, job)
	}
	if err := prepare(); err != nil {
		return err
	}
	onFine, onCoarse := jobs.subgridTrials[0].Result.Outputs[sim.DepthsOutput], jobs.subgridTrials[1].Result.Outputs[sim.DepthsOutput]
	byPilots := cmp.Or(jobs.subgrid, &plan.Cells.Subgrid).Error
	for row, near := range priceLadder(floodsOf(jobs.ladder()), &scenario.Portfolio).nearEach(sim.SplitPeriods) {
		const unseen = 2 // the floods near it may differ by more
		moved := float64(unseen * near.share * near.moved(onCoarse.Floats(row), onFine.Floats(row), &scenario.Portfolio))
		jobs.subgridMoves, byPilots = append(jobs.subgridMoves, moved), byPilots-math.Abs(moved)
	}
	jobs.subgridMoves = append(jobs.subgridMoves, max(byPilots, 0))
	return nil
}

// A pricedLadder is a site's floods, smallest first, and their rough losses.
type pricedLadder struct {
	floods []solved
	losses []float64
}

func priceLadder(floods []solved, portfolio *damage.Portfolio) pricedLadder {
	l := pricedLadder{floods: floods}
	for i, flood := range floods {
		floods[i].chance = max(flood.chance, leastChance)
		l.losses = append(l.losses, roughLoss(flood.depths[1:], portfolio))
	}
	return l
}

// parts returns each flood's part of the average loss, if every chance is multiplied by a factor.
func (l pricedLadder) parts(factor float64) []float64 {
	parts := sharesOfYears(l.floods, func(flood solved) float64 { return min(factor*flood.chance, 1) })
	for i, loss := range l.losses {
		parts[i] *= loss
	}
	return parts
}

// nearFloods is the floods of a ladder that one return period stands for.
type nearFloods struct {
	share    float64 // of the average loss
	meanLoss float64 // in the years in which they do any damage
}

// moved returns the share by which their loss changes, given two rows of sim.DepthsOutput for the flood that stands for them.
// One that barely does damage may do many times as much on other cells, which says little of the costly ones near it.
func (n nearFloods) moved(from, to []float64, portfolio *damage.Portfolio) float64 {
	loss := roughLoss(from[1:], portfolio)
	if loss+n.meanLoss == 0 {
		return 0
	}
	return (roughLoss(to[1:], portfolio) - loss) / max(loss, n.meanLoss)
}

// nearEach gives each flood to the nearest of some periods. If none does damage, as behind levees that hold, the first has the whole share.
func (l pricedLadder) nearEach(periods []float64) []nearFloods {
	near, years, parts := make([]nearFloods, len(periods)), make([]float64, len(periods)), l.parts(1)
	whole, nearest := total(parts), 0
	if whole == 0 {
		near[0].share = 1
	}
	for rung, part := range parts {
		chance := l.floods[rung].chance
		for nearest+1 < len(periods) && chance*chance*periods[nearest]*periods[nearest+1] < 1 {
			nearest++
		}
		if part > 0 {
			near[nearest].share += part / whole
			years[nearest] += part / l.losses[rung]
			near[nearest].meanLoss = near[nearest].share * whole / years[nearest]
		}
	}
	return near
}

// withChancesTimes returns by what the average loss is multiplied if every chance is by a factor.
func (l pricedLadder) withChancesTimes(factor float64) float64 {
	if whole := total(l.parts(1)); whole > 0 {
		return total(l.parts(factor)) / whole
	}
	return factor
}

// chanceOfWater returns that of a year's flood holding more than some cubic metres.
func (l pricedLadder) chanceOfWater(water float64) float64 {
	above := slices.IndexFunc(l.floods, func(flood solved) bool { return total(flood.tiles) >= water })
	if above < 0 {
		return l.floods[len(l.floods)-1].chance
	} else if above == 0 {
		return l.floods[0].chance
	}
	low, high := l.floods[above-1], l.floods[above]
	return low.chance * portable.Pow(high.chance/low.chance, (water-total(low.tiles))/(total(high.tiles)-total(low.tiles)))
}

func total(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}
