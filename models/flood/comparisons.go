package flood

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// A comparison is a few floods that two jobs solve: one on finer cells, and one on the study's own. See [cellErrors].
//
// With every reach open, a polder can fill through one that hardly ever fails, and not by the way that
// its loss comes. So the costliest reaches are each compared alone too, once the years have shown which they are.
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

// floods returns one for each of the sim.SplitPeriods with the levees holding, and then with them at their weakest. A reach alone has only the second kind.
func (c comparison) floods(site *sim.Site) (floods sim.Pilots) {
	kinds := []sim.ReferenceKind{sim.Likeliest, sim.Breached}[:1+min(len(site.Draws.Reaches), 1)]
	if c.alone != everyReach {
		kinds = kinds[1:]
	}
	for _, kind := range kinds {
		for _, period := range sim.SplitPeriods {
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
func (p planner) comparers(ctx context.Context, cells *laidCells, bases []stage[basis]) []comparer {
	all, solve := slices.Repeat([]comparer{{everyReach: known[[]*Job](nil)}}, len(bases)), p.solveSplit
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
		all[i].everyReach = sync.OnceValues(func() ([]*Job, error) { return solve(ctx, cells, i, comparison{alone: everyReach}) })
		for reach := range p.study.Reaches {
			all[i].alone = append(all[i].alone, sync.OnceValues(func() ([]*Job, error) {
				b, err := bases[i]()
				if err != nil {
					return nil, err
				}
				return solve(ctx, cells, i, comparison{reach, holdingBeside(referencesOf(b.worst), reach, len(p.study.Reaches))})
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

// A comparedReach has a comparison's two jobs, and what the reach adds to all the years' loss.
type comparedReach struct {
	reach int
	cents float64
	jobs  []*Job
}

// costliestReaches compares those of a scenario, once its years have run.
func (c comparer) costliestReaches(simulating stage[simulation]) ([]comparedReach, error) {
	jobs, err := simulating()
	if err != nil || len(c.alone) < 2 {
		return nil, err
	}
	var costly []comparedReach
	whole := total(jobs.allYears().sums(sim.BuildingLossOutput))
	for reach, cents := range jobs.allYears().sums(sim.ReachLossOutput) {
		if cents > leastAloneShare*whole {
			costly = append(costly, comparedReach{reach: reach, cents: cents})
		}
	}
	slices.SortStableFunc(costly, func(a, b comparedReach) int { return cmp.Compare(b.cents, a.cents) })
	costly = costly[:min(len(costly), mostAlone)]
	var group errgroup.Group
	for i := range costly {
		group.Go(func() (err error) { costly[i].jobs, err = c.alone[costly[i].reach](); return err })
	}
	return costly, group.Wait()
}
