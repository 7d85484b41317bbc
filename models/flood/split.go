package flood

import (
	"context"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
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

// measureSplit solves a few of the baseline's floods again, on split cells, to find Cells.SplitError.
func (p planner) measureSplit(ctx context.Context, plan *Plan) error {
	baseline := &p.study.Scenarios[0]
	if !canSplit(&baseline.Site.River) {
		return nil
	}
	ladder := priceLadder(floodsOf(plan.ranked.jobs), &baseline.Portfolio)
	rungs, chosen := ladder.typicalRungs(), sim.Ladder{Gauge: p.study.Ladder.Gauge, Rungs: splitFloods}
	for _, rung := range rungs {
		chosen.Chosen = append(chosen.Chosen, ladder.floods[rung].flow())
	}
	file := jobFile{Args: []string{sim.Split}, Seed: "none", Shards: splitFloods, site: plan.ranked.site, Outputs: map[string]output{
		sim.DepthsOutput: {Type: contract.F64, Length: 1 + len(baseline.Site.Plots), Reduce: contract.Concat},
		sim.TilesOutput:  {Type: contract.F64, Length: sim.TilesLength, Reduce: contract.Concat},
	}}
	job, err := p.writeAndRun(ctx, "split", file, map[string][]byte{sim.LadderInput: sim.Encode(&chosen)})
	if err != nil {
		return err
	}
	// The loss may move in two ways. The same flood may do other damage. Or it may hold the water of a rarer
	// or a commoner one, which changes how often a levee is topped even where that changes no damage.
	var byDamage, byWater float64
	for row, rung := range rungs {
		depths, tiles, damaged := job.Result.Outputs[sim.DepthsOutput].Floats(row), job.Result.Outputs[sim.TilesOutput].Floats(row), 1.0
		if whole := ladder.losses[rung]; whole > 0 {
			damaged = roughLoss(depths[1:], &baseline.Portfolio) / whole
		}
		byDamage += damaged / splitFloods
		byWater += ladder.withChancesTimes(ladder.floods[rung].chance/ladder.chanceOfWater(total(tiles))) / splitFloods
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

// typicalRungs returns floods that each stand for an equal part of the average loss.
// If none does damage, as behind levees that hold, they stand for the wettest years.
func (l pricedLadder) typicalRungs() []int {
	parts := l.parts(1)
	if total(parts) == 0 {
		parts = sharesOfYears(l.floods, func(flood solved) float64 { return min(flood.chance, sim.WettestYears) / sim.WettestYears })
	}
	return equalParts(parts, splitFloods)
}

// equalParts returns the floods at the middles of some equal shares of their parts' sum.
func equalParts(parts []float64, count int) (rungs []int) {
	whole, rung, reached := total(parts), 0, parts[0]
	for i := range count {
		for rung+1 < len(parts) && reached < whole*float64(2*i+1)/float64(2*count) {
			rung++
			reached += parts[rung]
		}
		rungs = append(rungs, rung)
	}
	return rungs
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
