package flood

import (
	"cmp"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// A wall moves by up to a cell when it is laid on the faces. That may close a gap, or open a channel, and turn its benefit
// round. So a few floods are solved again on cells of half the size, with the wall and without. See journal/flood-walls.md.

// wallPeriods are the return periods from which those floods are chosen.
var wallPeriods = []float64{1.5, 2.5, 5, 10, 25, 50, 100, 300, 1500, 10_000}

const (
	halvedFloods = 3
	// The two changes may differ by these shares of the larger, of the loss of the buildings that they touch, and of the whole loss.
	// The second is for a wall that saves on one bank about what it adds on the other.
	ofChange, ofTouched, ofWhole = 0.2, 0.04, 0.001
	// A building is touched once its loss changes by this share, and in proportion below that. A change of markedShare is more than a higher river's.
	touchingShare, markedShare = 0.05, 0.1
	// Smaller cells move a loss without any wall, by at most this factor. The change is allowed to move with it.
	mostCellFactor = 1.5
	// mostHalvedCells take the host about 2 GiB. A larger terrain has one scenario checked at a time.
	mostHalvedCells = 120_000_000
)

// WallCheck says whether a change in loss that levees take part in holds on cells of half the size. A scenario has a Difference only if it does.
type WallCheck struct {
	Holds bool `json:"holds"`
	// Floods has a comparison with the levees that can fail holding, and another with them at their weakest if there are any.
	Floods []HalvedChange `json:"floods,omitempty"`
	// Topping is how far the change moves there because the levees are topped more or less often.
	Topping float64 `json:"topping,omitempty"`
}

// HalvedChange is a change in the average annual loss, roughly, from a few floods on the study's cells and on halved ones.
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

// A wallChecker checks the change from the first of a pair of scenarios to the second.
// Its planner has the study on the solver's cells, and asRead has it on the terrain's.
type wallChecker struct {
	planner
	*wallTrial
	asRead *study.Study
	pair   [2]int
	priced [2]*damage.Portfolio // of each, once it is known
}

// startWallChecks checks each scenario that has levees, or is compared with one that has.
func (p planner) startWallChecks(ctx context.Context, group *errgroup.Group, cells *laidCells, bases []stage[basis]) []stage[wallTrial] {
	scenarios := cells.asRead.Scenarios
	trials := slices.Repeat([]stage[wallTrial]{known(wallTrial{})}, len(scenarios))
	if cells.size == nil {
		return trials
	}
	turns := semaphore.NewWeighted(int64(max(mostHalvedCells/8/p.study.Frame.Cells(), 1)))
	for i := 1; i < len(scenarios); i++ {
		if against := scenarios[i].Against; scenarios[i].HasLevees() || scenarios[against].HasLevees() {
			trials[i] = start(group, func() (wallTrial, error) {
				if err := turns.Acquire(ctx, 1); err != nil {
					return wallTrial{}, err
				}
				defer turns.Release(1)
				c := wallChecker{planner: p, wallTrial: new(wallTrial), asRead: cells.asRead, pair: [2]int{against, i}}
				err := c.run(ctx, [2]stage[basis]{bases[against], bases[i]})
				return *c.wallTrial, err
			})
		}
	}
	return trials
}

func (c wallChecker) run(ctx context.Context, bases [2]stage[basis]) error {
	kinds := []sim.ReferenceKind{sim.Likeliest}
	if len(c.study.Reaches) > 0 {
		kinds = append(kinds, sim.Breached)
	}
	var all, chosen sim.Pilots
	for _, kind := range kinds {
		for _, period := range wallPeriods {
			all = append(all, sim.Pilot{Reference: sim.Reference{Period: period, Kind: kind}})
		}
	}
	jobs, err := c.solve(ctx, "whole", all, func(i int) sim.Site { return c.study.Scenarios[i].Site })
	for side, preparing := range bases {
		b, unprepared := preparing()
		if err = cmp.Or(err, unprepared); err != nil {
			return err
		}
		c.priced[side] = &b.scenario.Portfolio
	}
	whole, samples := c.price(jobs), make([][]sample, len(kinds))
	for k := range kinds {
		first := k * len(wallPeriods)
		for _, s := range typicalFloods(whole[first:][:len(wallPeriods)]) {
			s.whole, s.halved = first+s.whole, len(chosen)
			samples[k], chosen = append(samples[k], s), append(chosen, all[s.whole])
		}
	}
	if c.check = (&WallCheck{Holds: true}); len(chosen) == 0 { // no flood does damage in either
		return nil
	}
	if jobs, err = c.solve(ctx, "halved", chosen, c.halve); err != nil {
		return err
	}
	halved := c.price(jobs)
	for k, kind := range kinds {
		change := compareChanges(average(whole, samples[k], func(s sample) int { return s.whole }), average(halved, samples[k], func(s sample) int { return s.halved }))
		change.Breached = kind == sim.Breached
		c.check.Floods, c.check.Holds = append(c.check.Floods, change), c.check.Holds && change.holds()
	}
	for side := 0; side < len(c.pair) && c.check.Holds && err == nil; side++ {
		err = c.checkTopping(ctx, side, whole[:len(wallPeriods)])
	}
	return err
}

// halve returns a scenario's site on cells of half the size. If those would need a far larger machine than the study, it has a sub-grid.
func (c wallChecker) halve(index int) sim.Site {
	scenario := &c.asRead.Scenarios[index]
	site, size := c.asRead.Halved(scenario), c.study.Subgrid
	room := min(max(subgrid.PilotBytes, 2*subgrid.Bytes(&scenario.Site.River, size)), study.MostFloodBytes)
	site.River.Settings.Tuning = c.study.Scenarios[index].Site.River.Settings.Tuning
	if least := subgrid.Smallest(&site.River, room); least > size {
		size, site.River.Settings.Tuning = least, subgrid.Untuned(least).Tuning
	}
	return subgrid.New(&site.River, size).Site(site)
}

var sideSuffixes = [...]string{"_before", "_after"}

// solve runs some floods in both scenarios.
func (c wallChecker) solve(ctx context.Context, label string, floods sim.Pilots, siteOf func(scenario int) sim.Site) ([]*Job, error) {
	jobs := make([]*Job, 2)
	group, ctx := errgroup.WithContext(ctx)
	for side, suffix := range sideSuffixes {
		site, floods := siteOf(c.pair[side]), slices.Clone(floods) // in turn, since halving takes much memory
		for i := range floods {
			floods[i].Tuning = site.River.Settings.Tuning
		}
		group.Go(func() (err error) {
			jobs[side], err = c.solvePilots(ctx, c.study.Scenarios[c.pair[1]].Name+"-"+label+suffix, &site, &c.study.Scenarios[c.pair[side]].Peaks, floods)
			return err
		})
	}
	err := group.Wait()
	c.jobs = append(c.jobs, jobs...)
	return jobs, err
}

// lossPair is each building's rough loss in the first of two scenarios and in the second.
type lossPair [2][]float64

// price returns the losses in each flood of a pair of jobs.
func (c wallChecker) price(jobs []*Job) []lossPair {
	losses := make([]lossPair, jobs[0].File.Contract.Shards)
	for side, job := range jobs {
		for row, flood := range job.pilots() {
			losses[row][side] = lossesAt(flood.depths[1:], c.priced[side])
		}
	}
	return losses
}

func lossesAt(depths []float64, portfolio *damage.Portfolio) []float64 {
	losses := make([]float64, len(depths))
	for i, depth := range depths {
		losses[i] = roughBuildingLoss(depth, i, portfolio) / cents
	}
	return losses
}

// A sample is a flood that stands for a share of the years. It has a row among those on whole cells, and one among those on halved cells.
type sample struct {
	whole, halved int
	years         float64
}

// typicalFloods chooses among those of the wallPeriods. Each stands for an equal part of the
// first scenario's loss and of the change together, since small cells may find a change where these have none.
func typicalFloods(floods []lossPair) (chosen []sample) {
	chances := make([]solved, len(floods))
	for i, period := range wallPeriods {
		chances[i].chance = 1 / period
	}
	years := sharesOfYears(chances, func(flood solved) float64 { return flood.chance })
	parts, changes := make([]float64, len(floods)), make([]float64, len(floods))
	for i, flood := range floods {
		for building, before := range flood[0] {
			parts[i], changes[i] = parts[i]+float64(years[i]*before), changes[i]+float64(years[i]*math.Abs(flood[1][building]-before))
		}
	}
	loss, change := total(parts), total(changes)
	if loss+change == 0 {
		return nil
	}
	for i := range parts {
		parts[i] = parts[i]/cmp.Or(loss, 1) + changes[i]/cmp.Or(change, 1)
	}
	for _, i := range equalParts(parts, halvedFloods) {
		if len(chosen) == 0 || chosen[len(chosen)-1].whole != i {
			chosen = append(chosen, sample{whole: i})
		}
		chosen[len(chosen)-1].years += years[i] * total(parts) / (halvedFloods * parts[i])
	}
	return chosen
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

func average(floods []lossPair, samples []sample, row func(sample) int) (mean lossPair) {
	for side := range mean {
		mean[side] = make([]float64, len(floods[0][side]))
		for _, s := range samples {
			for building, loss := range floods[row(s)][side] {
				mean[side][building] += float64(s.years * loss)
			}
		}
	}
	return mean
}

// compareChanges takes the buildings' average losses on two sizes of cell.
func compareChanges(whole, halved lossPair) HalvedChange {
	c, scale := HalvedChange{loss: total(whole[0])}, 1.0
	var touched, reversed, marked float64
	if loss := total(halved[0]); loss > 0 && c.loss > 0 {
		scale = min(max(c.loss/loss, 1/mostCellFactor), mostCellFactor)
	}
	for building, before := range whole[0] {
		onWhole, onHalved := whole[1][building]-before, float64(scale*(halved[1][building]-halved[0][building]))
		c.Whole, c.Halved = c.Whole+onWhole, c.Halved+onHalved
		larger := max(math.Abs(onWhole), math.Abs(onHalved))
		if touched += min(before, larger/touchingShare); larger > markedShare*before {
			marked += larger
		}
		if apart := math.Abs(onHalved - onWhole); 2*apart > max(before, whole[1][building]) {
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
