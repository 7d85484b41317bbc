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

// checkedStages are those whose values some check reads.
type checkedStages struct {
	records stage[[]*Job]
	floods  []firstFloods
	sorted  stage[calmRows]
	years   []stage[simulation]
}

// startChecks returns each scenario's.
func (p planner) startChecks(ctx context.Context, group *errgroup.Group, cells *laidCells, stages checkedStages) (all []stage[checks]) {
	comparers, pastFits := p.comparers(ctx, cells, stages.floods), p.startPastFits(ctx, group, stages.records)
	walls := p.startWallChecks(ctx, group, cells, comparers, stages.sorted)
	for i, compare := range comparers {
		compared := start(group, compare.everyReach)
		alone := start(group, func() ([]comparedReach, error) { return compare.costliestReaches(ctx, stages.years[i]) })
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
