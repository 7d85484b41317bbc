package flood

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// A wall moves by up to a cell when it is laid on the faces. That may close a gap, or open a channel, and turn its benefit
// round. So some floods are solved again on cells of half the size, with the wall and without. See journal/flood-walls.md.

const (
	// The two changes may differ by these shares of the larger, of the loss of the buildings that they touch, and of the whole loss.
	// The second is for a wall that saves on one bank about what it adds on the other.
	ofChange, ofTouched, ofWhole = 0.2, 0.04, 0.001
	// A building is touched once its loss changes by this share, and in proportion below that. A change of markedShare is more than a higher river's.
	touchingShare, markedShare = 0.05, 0.1
	// Smaller cells move a loss without any wall, by at most this factor. The change is allowed to move with it.
	mostCellFactor = 1.5
)

// WallCheck says whether a change in loss that levees take part in holds on cells of half the size. A scenario has a Difference only if it does.
type WallCheck struct {
	Holds bool `json:"holds"`
	// Floods has a comparison with the levees that can fail holding, and another with them at their weakest if there are any.
	Floods []HalvedChange `json:"floods,omitempty"`
	// Topping is how far the change moves there because the levees are topped more or less often.
	Topping float64 `json:"topping,omitempty"`
}

// HalvedChange is a change in the average annual loss, roughly, from the floods of the wallPeriods on the study's cells and on halved ones.
type HalvedChange struct {
	Breached  bool    `json:"breached,omitempty"`
	Whole     float64 `json:"whole"`
	Halved    float64 `json:"halved"`
	Tolerance float64 `json:"tolerance"`
	// Reversed says that much of the change is at buildings which are spared on one size of cell, and not on the other. A sum can hide that.
	Reversed bool `json:"reversed,omitempty"`

	loss float64 // that it is a change from
}

func (c HalvedChange) holds() bool { return math.Abs(c.Halved-c.Whole) <= c.Tolerance && !c.Reversed }

// cellError returns the most by which far smaller cells would move a change from some average loss. As for
// Cells.SplitError, all further halvings do as much again as the first. Levees are seldom at their weakest, so those floods count for less.
func (w *WallCheck) cellError(loss float64) (most float64) {
	for _, c := range w.Floods {
		moved := 2 * math.Abs(c.Halved-c.Whole)
		if c.Breached && c.loss > loss {
			moved *= loss / c.loss
		}
		most = max(most, moved)
	}
	return most + float64(2*w.Topping)
}

// A wallTrial is a scenario's check, and the jobs that it took.
type wallTrial struct {
	check *WallCheck
	jobs  []*Job
}

// startWallChecks checks each scenario that has levees, or is compared with one that has.
func (p planner) startWallChecks(ctx context.Context, group *errgroup.Group, cells *laidCells, comparers []comparer, sorted stage[calmRows]) []stage[wallTrial] {
	scenarios, solver := cells.asRead.Scenarios, newWallSolver(p, cells)
	trials, floods := slices.Repeat([]stage[wallTrial]{known(wallTrial{})}, len(scenarios)), solver.stages(ctx, comparers)
	for i := 1; i < len(scenarios) && cells.size != nil; i++ {
		switch pair := wallPair(scenarios, i); {
		case pair[1] != i:
			trials[i] = trials[pair[1]]
		case scenarios[pair[0]].HasLevees() || scenarios[i].HasLevees():
			before, after := start(group, floods[pair[0]]), start(group, floods[i])
			c := wallChecker{wallSolver: solver, pair: pair, searched: new(sync.Map)}
			trials[i] = start(group, func() (wallTrial, error) { return c.run(ctx, [2]stage[wallFloods]{before, after}, sorted) })
		}
	}
	return trials
}

// wallPair returns the two scenarios whose check stands for that of one's difference. Mostly they are itself and the one that it is against.
//
// But if a levee's rival builds none, all the doubt from how it lies on the cells is in what it saves by itself.
// Their difference may be small beside that, and would then fail any check that goes by its own size.
func wallPair(scenarios []study.Scenario, index int) [2]int {
	s := &scenarios[index]
	switch rival := &scenarios[s.Against]; {
	case s.Without == s.Against, scenarios[s.Without].HasLevees(), s.HasLevees() == rival.HasLevees():
	case s.HasLevees():
		return [2]int{s.Without, index}
	case wallPair(scenarios, s.Against)[0] == s.Without:
		return [2]int{s.Without, s.Against}
	}
	return [2]int{s.Against, index}
}

// A wallChecker checks the change from the first of a pair of scenarios to the second.
type wallChecker struct {
	wallSolver
	pair   [2]int
	floods [2]wallFloods
	priced [2]*damage.Portfolio
	// searched has the jobs that have looked for a topping, by their labels and periods. Any further ones have the suffix.
	searched *sync.Map
	suffix   string
}

// run does not wait to learn which buildings are left out. If any are, it checks again without them, which seldom takes other floods.
func (c wallChecker) run(ctx context.Context, solving [2]stage[wallFloods], sorted stage[calmRows]) (_ wallTrial, err error) {
	for side, index := range c.pair {
		if c.floods[side], err = solving[side](); err != nil {
			return wallTrial{}, err
		}
		c.priced[side] = &c.study.Scenarios[index].Portfolio
	}
	withAll, unchecked := c.check(ctx)
	found, err := sorted()
	if err = cmp.Or(unchecked, err); err != nil || len(found.wet) == 0 {
		return withAll, err
	}
	for side, index := range c.pair {
		c.priced[side] = &(&LeftOut{Rows: found.wet}).outOf(c.study.Scenarios[index]).Portfolio
	}
	c.suffix = "_again"
	trial, err := c.check(ctx)
	trial.jobs = slices.Concat(withAll.jobs, slices.DeleteFunc(trial.jobs, func(job *Job) bool { return slices.Contains(withAll.jobs, job) }))
	return trial, err
}

func (c wallChecker) check(ctx context.Context) (wallTrial, error) {
	check, jobs := WallCheck{Holds: true}, slices.Concat(c.floods[0].jobs, c.floods[1].jobs)
	whole, halved := c.price(onWhole), c.price(onHalved)
	for first := 0; first < len(whole); first += len(wallPeriods) {
		var change HalvedChange
		if mean := average(whole[first:]); total(mean[0])+total(mean[1]) > 0 { // or else the study has no change to check
			change = compareChanges(mean, average(halved[first:]))
		}
		change.Breached = first > 0
		check.Floods, check.Holds = append(check.Floods, change), check.Holds && change.holds()
	}
	if !check.Holds {
		return wallTrial{&check, jobs}, nil
	}
	searches, err := atOnce(ctx, len(c.pair), func(ctx context.Context, side int) (toppingSearch, error) {
		return c.checkTopping(ctx, side, whole[:len(wallPeriods)], check.Floods[0].Whole)
	})
	for _, search := range searches {
		check.Topping, jobs = check.Topping+search.moved, append(jobs, search.jobs...)
	}
	return wallTrial{&check, jobs}, err
}

// price returns the losses in each flood on one size of cell.
func (c wallChecker) price(size int) []lossPair {
	losses := make([]lossPair, len(c.floods[0].bySize[size]))
	for side, portfolio := range c.priced {
		for row, flood := range c.floods[side].bySize[size] {
			losses[row][side] = lossesIn(flood, portfolio)
		}
	}
	return losses
}

// average takes the floods of the wallPeriods, and any more after them.
func average(floods []lossPair) (mean lossPair) {
	chances := make([]solved, len(wallPeriods))
	for i, period := range wallPeriods {
		chances[i].chance = 1 / period
	}
	for side := range mean {
		mean[side] = make([]float64, len(floods[0][side]))
		for row, years := range sharesOfYears(chances, func(flood solved) float64 { return flood.chance }) {
			for building, loss := range floods[row][side] {
				mean[side][building] += float64(years * loss)
			}
		}
	}
	return mean
}

// lossPair is each building's rough loss in the first of two scenarios and in the second.
type lossPair [2][]float64

func lossesIn(flood solved, portfolio *damage.Portfolio) []float64 {
	losses := make([]float64, len(portfolio.Buildings))
	for i := range losses {
		losses[i] = roughBuildingLoss(flood.depths[1+i], i, portfolio) / cents
	}
	return losses
}

// compareChanges takes the buildings' average losses on two sizes of cell.
func compareChanges(whole, halved lossPair) HalvedChange {
	c, scale := HalvedChange{loss: total(whole[0])}, 1.0
	var touched, reversed, marked float64
	if loss := total(halved[0]); loss > 0 && c.loss > 0 {
		scale = min(max(c.loss/loss, 1/mostCellFactor), mostCellFactor)
	}
	for building, before := range whole[0] {
		byWhole, byHalved := whole[1][building]-before, float64(scale*(halved[1][building]-halved[0][building]))
		c.Whole, c.Halved = c.Whole+byWhole, c.Halved+byHalved
		larger := max(math.Abs(byWhole), math.Abs(byHalved))
		if touched += min(before, larger/touchingShare); larger > markedShare*before {
			marked += larger
		}
		if apart := math.Abs(byHalved - byWhole); 2*apart > max(before, whole[1][building]) {
			reversed += apart
		}
	}
	c.Reversed = reversed > float64(ofChange*marked)+float64(ofWhole*c.loss)
	c.Tolerance = float64(ofChange*max(math.Abs(c.Whole), math.Abs(c.Halved))) + float64(ofTouched*touched) + float64(ofWhole*c.loss)
	return c
}

// withholdUnsureChanges must come before any step that quotes a Difference.
func (r *Results) withholdUnsureChanges(plan *Plan) {
	for i := range r.Scenarios {
		scenario := &r.Scenarios[i]
		if scenario.Walls = plan.Scenarios[i].walls.check; scenario.Walls != nil && !scenario.Walls.Holds {
			scenario.Difference = nil
		}
	}
}
