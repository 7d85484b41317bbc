package flood

import (
	"cmp"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

const (
	// splitFloods are solved on cells of half the size, where each takes as long as splitCost others.
	splitFloods, splitCost = 3, 8
	// mostUnseen is the share of the average loss that may lie nearest to the last of the sim.SplitPeriods, unless that is solved too.
	mostUnseen = 0.3
	// leastChance stands for that of a flood beyond a distribution's end.
	leastChance = 1e-6
)

func canSplit(r *hydro.River) bool {
	return r.Terrain.Subgrid.Size == 0 && 4*subgrid.Bytes(r, 1) <= subgrid.PilotBytes
}

// splitAtOnce returns how many of the sim.SplitPeriods are solved whatever the buildings. In full
// mode the last costs next to nothing beside the years, which a large pool would finish before it if it started late.
func splitAtOnce(mode string) int {
	if mode == sim.Full {
		return len(sim.SplitPeriods)
	}
	return splitFloods
}

// measureSplit solves a few of the baseline's references again, on split cells, to find Cells.SplitError.
// They take longest of all, so they start at once, and only their comparison waits until the baseline is solved.
func (p planner) measureSplit(ctx context.Context, plan *Plan, baselineSolved func() error) error {
	baseline, jobs := &p.study.Scenarios[0], &plan.Scenarios[0]
	if !canSplit(&baseline.Site.River) {
		return nil
	}
	var usual, rare, unsplit []*Job
	var ladder pricedLadder
	atOnce := splitAtOnce(p.study.Mode)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		usual, err = p.solveSplit(ctx, "split", 0, atOnce)
		return err
	})
	group.Go(func() (err error) {
		if p.study.Mode == sim.Fast { // whose maps lack so common a flood
			first := slices.Index(sim.LikeliestPeriods(sim.Full), sim.SplitPeriods[0])
			unsplit, err = p.solveReferences(ctx, "unsplit", sim.Full, holding(baseline.Site), &baseline.Peaks, first, first+1)
		}
		return err
	})
	group.Go(func() (err error) {
		solved := make(chan error, 1) // the baseline's jobs are not this group's, and stop only once it has returned a failure
		go func() { solved <- baselineSolved() }()
		select {
		case err = <-solved:
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
		ladder = priceLadder(floodsAt(jobs.ladder(), baseline.Site.Plots), &baseline.Portfolio)
		if atOnce < len(sim.SplitPeriods) && ladder.nearEach(sim.SplitPeriods)[atOnce].share > mostUnseen {
			rare, err = p.solveSplit(ctx, "split_rare", atOnce, len(sim.SplitPeriods))
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	plan.Trials = slices.Concat(plan.Trials, usual, rare, unsplit)
	plan.Cells.SplitError = new(ladder.splitError(floodsAt(slices.Concat(unsplit, jobs.Maps), baseline.Site.Plots), splitFloodsAt(slices.Concat(usual, rare), &baseline.Site), &baseline.Portfolio))
	return nil
}

// solveSplit solves the floods of some of the sim.SplitPeriods.
func (p planner) solveSplit(ctx context.Context, label string, first, end int) ([]*Job, error) {
	baseline := &p.study.Scenarios[0]
	outputs := rungOutputs()
	delete(outputs, sim.ReachedOutput)
	delete(outputs, sim.BalanceOutput)
	file := jobFile{Args: []string{sim.Split}, Seed: "none", Shards: uint64(end - first), site: holding(baseline.Site), Outputs: outputs, first: first}
	return p.runInParts(ctx, label, file, map[string][]byte{sim.PeaksInput: sim.Encode(&baseline.Peaks)})
}

// splitError compares some floods on split cells with the references of the same chances.
//
// The loss may move in two ways. The same flood may do other damage. Or it may hold the water of a rarer
// or a commoner one, which changes how often a levee is topped even where that changes no damage.
// Floods that move opposite ways are not set against each other: so few cannot show where between them the sign changes.
func (l pricedLadder) splitError(references, split []solvedFlood, portfolio *damage.Portfolio) float64 {
	// The solver's error halves with the cells, so all further halvings together do as much again.
	moved := func(factor float64) float64 { return math.Abs(float64(factor*factor) - 1) }
	var byDamage, byWater float64
	for i, near := range l.nearEach(sim.SplitPeriods[:len(split)]) {
		// One has the very same chance, unless faulty machines sealed a wrong one, which a dispute will replace.
		off := func(flood solvedFlood) float64 { return math.Abs(flood.chance - split[i].chance) }
		whole, damaged := slices.MinFunc(references, func(a, b solvedFlood) int { return cmp.Compare(off(a), off(b)) }), 1.0
		// A flood that barely does damage may do many times as much on split cells, which says little of the costly ones near it.
		if loss := roughLoss(whole.depths[1:], portfolio); loss+near.meanLoss > 0 {
			damaged += (roughLoss(split[i].depths[1:], portfolio) - loss) / max(loss, near.meanLoss)
		}
		byDamage += float64(near.share * moved(damaged))
		byWater += float64(near.share * moved(l.withChancesTimes(l.chanceOfWater(total(whole.tiles))/l.chanceOfWater(total(split[i].tiles)))))
	}
	return max(byDamage, byWater)
}

// splitFloodsAt is floodsAt for split jobs, whose floods rise from one to the next.
func splitFloodsAt(jobs []*Job, site *sim.Site) []solvedFlood {
	floods, next := floodsOf(jobs), 0
	for _, job := range jobs {
		for shard := range job.water.files {
			floods[next].depths = append(floods[next].depths, site.SplitDepths(job.kept(shard).AtEnd)...)
			next++
		}
	}
	return floods
}

// A pricedLadder is a site's floods, smallest first, and their rough losses.
type pricedLadder struct {
	floods []solvedFlood
	losses []float64
}

func priceLadder(floods []solvedFlood, portfolio *damage.Portfolio) pricedLadder {
	l := pricedLadder{floods: floods}
	for i, flood := range floods {
		floods[i].chance = max(flood.chance, leastChance)
		l.losses = append(l.losses, roughLoss(flood.depths[1:], portfolio))
	}
	return l
}

// parts returns each flood's part of the average loss, if every chance is multiplied by a factor.
func (l pricedLadder) parts(factor float64) []float64 {
	parts := sharesOfYears(l.floods, func(flood solvedFlood) float64 { return min(factor*flood.chance, 1) })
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
	above := slices.IndexFunc(l.floods, func(flood solvedFlood) bool { return total(flood.tiles) >= water })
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
