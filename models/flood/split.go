package flood

import (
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
	splitFloods, splitCost = 3, 8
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
	if err == nil {
		err = baselineSolved()
	}
	if err != nil {
		return err
	}
	ladder, references := priceLadder(floodsOf(jobs.ladder()), &baseline.Portfolio), floodsOf(jobs.Maps)
	// The loss may move in two ways. The same flood may do other damage. Or it may hold the water of a rarer
	// or a commoner one, which changes how often a levee is topped even where that changes no damage.
	var byDamage, byWater float64
	for row, near := range ladder.nearEach(sim.SplitPeriods) {
		depths, tiles := job.Result.Outputs[sim.DepthsOutput].Floats(row), job.Result.Outputs[sim.TilesOutput].Floats(row)
		whole, damaged := references[slices.Index(sim.LikeliestPeriods(p.study.Mode), sim.SplitPeriods[row])], 1.0
		// A flood that barely does damage may do many times as much on split cells, which says little of the costly ones near it.
		if loss := roughLoss(whole.depths[1:], &baseline.Portfolio); loss+near.meanLoss > 0 {
			damaged += (roughLoss(depths[1:], &baseline.Portfolio) - loss) / max(loss, near.meanLoss)
		}
		byDamage += float64(near.share * damaged)
		byWater += float64(near.share * ladder.withChancesTimes(ladder.chanceOfWater(total(whole.tiles))/ladder.chanceOfWater(total(tiles))))
	}
	// The solver's error halves with the cells, so all further halvings together do as much again.
	share := func(factor float64) float64 { return math.Abs(float64(factor*factor) - 1) }
	plan.Trials, plan.Cells.SplitError = append(plan.Trials, job), new(max(share(byDamage), share(byWater)))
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
