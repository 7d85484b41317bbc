package flood

import (
	"context"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// A ladder follows the leading peak alone, and gives the others their medians. Where the sea does the damage beside a river,
// its floods then say nothing of which years are mild and which are costly. See journal/bug-ladder-follows-one-peak.md.

// rankedFloods is a few floods of the baseline's site, in each of which all the peaks have one chance.
type rankedFloods struct {
	site *sim.Site
	jobs []*Job
}

// rankFloods solves a ladder of its own only if a year draws several peaks.
func (p planner) rankFloods(ctx context.Context, plan *Plan) (err error) {
	site := p.study.Scenarios[0].Site
	if plan.ranked = (rankedFloods{&site, plan.Scenarios[0].Flows}); len(site.Draws.Companions) == 0 {
		return nil
	}
	site.Draws.Companions = slices.Clone(site.Draws.Companions)
	for i := range site.Draws.Companions {
		site.Draws.Companions[i].Weights = [sim.MostPeaks]float64{1}
	}
	plan.ranked.jobs, err = p.solveLadder(ctx, "together", &site, p.study.Ladder)
	plan.Trials = append(plan.Trials, plan.ranked.jobs...)
	return err
}
