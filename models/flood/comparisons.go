package flood

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// A comparison is a few floods that two jobs solve: one on finer cells, and one on the study's own. See [cellErrors].
//
// With every reach open, a polder can fill through one that hardly ever fails, and not by the way that
// its loss comes. So the costliest reaches are each compared alone too.
type comparison struct {
	alone int   // a reach, or everyReach
	hold  []int // the reaches that do not fail
}

const (
	everyReach = -1
	// At most mostAlone reaches are compared, each with at least leastAloneShare of the average loss. They stand for the others.
	mostAlone, leastAloneShare = 4, 0.01
)

func (c comparison) prefix(scenario *study.Scenario) string {
	if c.alone == everyReach {
		return scenario.Name + "-"
	}
	return fmt.Sprintf("%s-reach%d_", scenario.Name, c.alone+1)
}

// floods returns those of the sim.SplitPeriods. A reach alone has none in which it holds.
func (c comparison) floods(site *sim.Site) sim.Pilots {
	if c.alone != everyReach {
		return floodsOfPeriods(site, sim.SplitPeriods)[len(sim.SplitPeriods):]
	}
	return floodsOfPeriods(site, sim.SplitPeriods)
}

// floodsOfPeriods returns one for each period with the levees holding, and then with them at their weakest if any can fail.
func floodsOfPeriods(site *sim.Site, periods []float64) (floods sim.Pilots) {
	for _, kind := range []sim.ReferenceKind{sim.Likeliest, sim.Breached}[:1+min(len(site.Draws.Reaches), 1)] {
		for _, period := range periods {
			floods = append(floods, sim.Pilot{Reference: sim.Reference{Period: period, Kind: kind}, Tuning: site.River.Settings.Tuning})
		}
	}
	return floods
}

func (c comparison) site(site sim.Site) *sim.Site {
	site.Draws.Reaches = slices.Clone(site.Draws.Reaches)
	for _, reach := range c.hold {
		site.Draws.Reaches[reach] = sim.Fragility{{Level: hydro.Wall}}
	}
	return &site
}

// A comparer has one scenario's comparisons, which begin when they are called. They have no jobs if the study has no finer cells to go to.
type comparer struct {
	everyReach stage[[]*Job]
	alone      []stage[[]*Job] // by reach
}

// comparers returns one for each scenario. Those with the same floods share their jobs.
func (p planner) comparers(ctx context.Context, cells *laidCells, floods []firstFloods) []comparer {
	all, solve := slices.Repeat([]comparer{{everyReach: known[[]*Job](nil)}}, len(floods)), p.solveSplit
	if cells.size != nil && cells.size.Subgrid.Against > 0 {
		solve = p.solveFinest
	} else if cells.size == nil || !canSplit(&p.study.Scenarios[0].Site.River) {
		return all
	}
	firsts := map[contract.Hash]int{}
	for i := range all {
		_, _, inputs := floodKeys(&p.study.Scenarios[i])
		if first, found := firsts[inputs]; found {
			all[i] = all[first]
			continue
		}
		firsts[inputs] = i
		all[i].everyReach = lazy(func() ([]*Job, error) { return solve(ctx, cells, i, comparison{alone: everyReach}) })
		for reach := range p.study.Reaches {
			all[i].alone = append(all[i].alone, lazy(func() ([]*Job, error) {
				worst, err := floods[i].worst()
				if err != nil {
					return nil, err
				}
				return solve(ctx, cells, i, comparison{reach, holdingBeside(referencesOf(worst), reach, len(p.study.Reaches))})
			}))
		}
	}
	return all
}

// holdingBeside returns all the other reaches. But an inner dike gets water only if an outer one fails, so beside that only the other inner ones hold.
func holdingBeside(worst references, reach, count int) (hold []int) {
	eachAlone := worst[len(worst)-count-1:] // and last with none: see [sim.References]
	isInner := func(reach int) bool { return bytes.Equal(eachAlone[reach], eachAlone[count]) }
	for other := range count {
		if other != reach && (!isInner(reach) || isInner(other)) {
			hold = append(hold, other)
		}
	}
	return hold
}

// A comparedReach has a comparison's two jobs, and what the reach adds to all the years' loss. That is zero if it is too little to count.
type comparedReach struct {
	reach int
	cents float64
	jobs  []*Job
}

// costliestReaches compares those of a scenario. A few are all compared at once, whatever they cost. Among more, its years must choose.
func (c comparer) costliestReaches(ctx context.Context, simulating stage[simulation]) ([]comparedReach, error) {
	if len(c.alone) < 2 {
		return nil, nil
	}
	if len(c.alone) <= mostAlone {
		if _, err := atOnce(ctx, len(c.alone), func(_ context.Context, reach int) ([]*Job, error) { return c.alone[reach]() }); err != nil {
			return nil, err
		}
	}
	years, err := simulating()
	if err != nil {
		return nil, err
	}
	var costly []comparedReach
	whole := total(years.allYears().sums(sim.BuildingLossOutput))
	for reach, cents := range years.allYears().sums(sim.ReachLossOutput) {
		if cents > leastAloneShare*whole {
			costly = append(costly, comparedReach{reach: reach, cents: cents})
		} else if len(c.alone) <= mostAlone {
			costly = append(costly, comparedReach{reach: reach})
		}
	}
	slices.SortStableFunc(costly, func(a, b comparedReach) int { return cmp.Compare(b.cents, a.cents) })
	return atOnce(ctx, min(len(costly), mostAlone), func(_ context.Context, i int) (_ comparedReach, err error) {
		costly[i].jobs, err = c.alone[costly[i].reach]()
		return costly[i], err
	})
}
