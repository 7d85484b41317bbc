package flood

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

// checks is the jobs from which the errors of a scenario's figures are found.
type checks struct {
	// compared is the two jobs of a [comparison], or nothing if there are no finer cells. alone has those of the costliest reaches.
	compared []*Job
	alone    []comparedReach
	pastFit  []pastFit
	walls    wallTrial
}

// startChecks returns each scenario's.
func (p planner) startChecks(ctx context.Context, group *errgroup.Group, cells *laidCells, records stage[[]*Job], bases []stage[basis], years []stage[simulation]) (all []stage[checks]) {
	comparers, pastFits, walls := p.comparers(ctx, cells, bases), p.startPastFits(ctx, group, records), p.startWallChecks(ctx, group, cells, bases)
	for i, compare := range comparers {
		compared := start(group, compare.everyReach)
		alone := start(group, func() ([]comparedReach, error) { return compare.costliestReaches(years[i]) })
		all = append(all, start(group, func() (c checks, err error) {
			var failures [4]error
			c.compared, failures[0] = compared()
			c.alone, failures[1] = alone()
			c.pastFit, failures[2] = pastFits[i]()
			c.walls, failures[3] = walls[i]()
			return c, cmp.Or(failures[:]...)
		}))
	}
	return all
}
