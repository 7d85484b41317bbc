package flood

import (
	"context"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

const (
	// A flood on cells of half the size takes as long as splitCost others.
	splitCost = 8
	// splitProbes is about the most cells at which those two are compared for the maps.
	splitProbes = 2000
)

func canSplit(r *hydro.River) bool {
	return r.Terrain.Subgrid.Size == 0 && 4*subgrid.Bytes(r, 1) <= study.MostFloodBytes
}

// solveSplit solves a comparison on cells of half the size, and on a scenario's own.
func (p planner) solveSplit(ctx context.Context, cells *laidCells, index int, c comparison) (jobs []*Job, err error) {
	scenario, prefix := &p.study.Scenarios[index], ""
	if index > 0 || c.alone != everyReach {
		prefix = c.prefix(scenario)
	}
	terrain, floods := &scenario.Site.River.Terrain, c.floods(&scenario.Site)
	probes := subgrid.Probes(terrain, splitProbes)
	whole := withPlots(scenario.Site, probes)
	for i := range probes {
		probes[i].Cell = terrain.Quarters(probes[i].Cell)[i%4]
	}
	split, task := withPlots(cells.asRead.Halved(&cells.asRead.Scenarios[index]), probes), sim.Probe
	if !scenario.HasLevees() { // the kernel can then split the cells, from an input a quarter as large
		split.River, task = whole.River, sim.Split
	}
	return atOnce(ctx, 2, func(ctx context.Context, side int) (*Job, error) {
		if side == 0 {
			return p.solvePilotsBy(ctx, task, prefix+"split", c.site(*split), &scenario.Peaks, floods)
		}
		return p.solvePilots(ctx, prefix+"unsplit", c.site(*whole), &scenario.Peaks, floods)
	})
}

func withPlots(site sim.Site, more []sim.Plot) *sim.Site {
	site.Plots = slices.Concat(site.Plots, more)
	return &site
}
