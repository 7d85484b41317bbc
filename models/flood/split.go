package flood

import (
	"context"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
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
	split, how := withPlots(cells.asRead.Halved(&cells.asRead.Scenarios[index]), probes), sim.Unsplit
	if !scenario.HasLevees() { // the kernel can then split the cells, from an input a quarter as large
		split, how = towardQuarters(*whole, split), sim.Split
	}
	outputs := map[string]output{
		sim.DepthsOutput: {Type: contract.F64, Length: 1 + len(whole.Plots), Reduce: contract.Concat},
		sim.TilesOutput:  {Type: contract.F64, Length: sim.TilesLength, Reduce: contract.Concat},
	}
	for _, side := range []struct {
		label, how string
		site       *sim.Site
	}{{"split", how, split}, {"unsplit", sim.Unsplit, whole}} {
		file := jobFile{Args: []string{side.how}, Seed: "none", Shards: uint64(len(floods)), site: c.site(*side.site), Outputs: outputs}
		job, err := p.writeAndRun(ctx, prefix+side.label, file, map[string][]byte{sim.PeaksInput: sim.Encode(&scenario.Peaks), sim.PilotsInput: sim.Encode(&floods)})
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, job)
	}
	return jobs, nil
}

func withPlots(site sim.Site, more []sim.Plot) *sim.Site {
	site.Plots = slices.Concat(site.Plots, more)
	return &site
}

// towardQuarters moves each plot's spot to the quarter that it has in the halved site.
func towardQuarters(whole sim.Site, halved *sim.Site) *sim.Site {
	whole.Plots = slices.Clone(whole.Plots)
	sides := [2]float64{-0.25, 0.25}
	for i, plot := range halved.Plots {
		whole.Plots[i].East, whole.Plots[i].South = sides[plot.Cell%2], sides[plot.Cell/halved.River.Terrain.Columns%2]
	}
	return &whole
}
