package flood

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// A calmDay is one that a study may have to solve. What the last one leaves dry is priced.
type calmDay struct {
	label string
	study.CalmDay
	isLast bool
}

// calmDaysOf returns them in the order in which they are read, as far as they differ.
func calmDaysOf(calm *study.Calm) (days []calmDay) {
	add := func(label string, day study.CalmDay, flows []hydro.Point, isLast bool) {
		day.Flows = flows
		days = append(days, calmDay{label, day, isLast})
	}
	if add("calm", calm.Low, calm.Low.Flows, len(calm.Keys) == 0); len(calm.Keys) > 0 {
		add("calm_high", calm.High, calm.High.Flows, true)
	}
	if !slices.Equal(calm.Dry, calm.Low.Flows) {
		add("calm_dry", calm.Low, calm.Dry, false)
	}
	if calm.FarEbb != nil {
		add("calm_ebb", *calm.FarEbb, calm.Low.Flows, len(calm.Keys) == 0)
	}
	if !slices.Equal(calm.Steady, calm.High.Flows) {
		add("calm_steady", calm.High, calm.Steady, false)
	}
	return days
}

// mustComeThrough reports whether its flows must have come all the way, with a yearly flood of some size.
func (d calmDay) mustComeThrough(size float64) bool {
	return d.isLast && smallestShare(d.Flows, size) > 0
}

// solveCalm solves a day on a site that it may change.
func (p planner) solveCalm(ctx context.Context, day calmDay, suffix string, site *sim.Site, size float64) (*Job, error) {
	if day.mustComeThrough(size) && site.River.Steady {
		site.River.MostSeconds = max(site.River.MostSeconds, longestCalmDays*24*3600)
	}
	jobs, err := p.solveFlows(ctx, day.label+suffix, site, []float64{size})
	return jobs[0], err
}

// partByWater takes a day's job, and finds which of some buildings it wets. A tide hides whether its flows have come through, so they may be
// solved again at low water. That leaves them to fill any lagoon alone. If they cannot, it is enough that they come as far as the tide did.
func (p planner) partByWater(ctx context.Context, day calmDay, job *Job, rows []int) (wet, dry []int, more []*Job, err error) {
	first := job.solved()[0]
	size, dry := first.flow(), rows
	isFinal := func(job *Job, isSteady bool) bool {
		// A low flow takes longer than a flood to run down the river.
		later, balance := job.solved()[0].later, readBalances(job)[0]
		wetted, left := partRows(dry, func(row int) bool { return later[row] > damage.WetDepth })
		wet, dry = slices.Sorted(slices.Values(append(wet, wetted...))), left
		cameThrough := isSteady && (balance.Settled() || balance.Filling <= smallestShare(day.Flows, size)/2)
		return !day.mustComeThrough(size) || len(dry) == 0 || cameThrough
	}
	if isFinal(job, !day.HasTide()) {
		return wet, dry, nil, nil
	}
	if day.HasTide() {
		ebbed := calmSite(p.study.Scenarios[0].Site, day.AtLowWater())
		for _, suffix := range []string{"_river", "_mouth"} {
			if job, err = p.solveCalm(ctx, day, suffix, ebbed, size); err != nil {
				return nil, nil, nil, err
			}
			if more = append(more, job); isFinal(job, ebbed.River.Steady) {
				return wet, dry, more, nil
			}
			drainWhereTheTideCame(&ebbed.River, first, day.HighTide(size))
		}
	}
	return nil, nil, nil, fmt.Errorf("a calm day's flow has not come through in %d days, so the study cannot tell which buildings stand in the river; "+
		"give a larger calm_flow, or raise the beds of lakes to their usual level", longestCalmDays)
}

// drainWhereTheTideCame makes sea of the cells that a day wetted, and that its high tide can reach over the ground or through open culverts.
func drainWhereTheTideCame(river *hydro.River, day solved, highTide float64) {
	tidal, wetted := river.Terrain.Below(highTide, river.Sea.Cells), wetRungs{floods: []solved{day}, depths: river.Terrain.Subgrid.Size > 1}
	from := slices.Clone(river.Sea.Cells)
	for known := 0; known < len(from); {
		known = len(from)
		for _, culvert := range river.Culverts {
			for _, link := range culvert.Links {
				if !culvert.Flap && tidal[link.From] != tidal[link.To] && max(river.Terrain.Bed[link.From], river.Terrain.Bed[link.To]) < highTide {
					from = append(from, link.From, link.To)
					tidal = river.Terrain.Below(highTide, from)
				}
			}
		}
	}
	river.Sea.Cells, river.Sea.Floors = nil, nil
	for cell := range tidal {
		if tidal[cell] && wetted.wet(0, cell, 0) {
			river.Sea.Cells = append(river.Sea.Cells, cell)
		}
	}
}

// smallestShare returns that of the least of some flows in their sum. It is zero only if all are.
func smallestShare(flows []hydro.Point, size float64) float64 {
	var least, sum float64
	for _, p := range flows {
		if flow := p.Base + float64(p.PerSize*size); flow > 0 {
			least, sum = min(cmp.Or(least, flow), flow), sum+flow
		}
	}
	return least / cmp.Or(sum, 1)
}

// calmSite returns a site on a calm day, when no rain falls and all levees hold.
func calmSite(site sim.Site, day study.CalmDay) *sim.Site {
	river := &site.River
	site.Draws, site.Film, site.Runoff, river.Rain, river.Breaches = sim.Draws{Lead: site.Draws.Lead, Companions: site.Draws.Companions}, 0, false, nil, nil
	river.Sea.Level, river.Sea.Surge = day.Sea, day.Surge
	if day.HighestPool != nil {
		river.Sea.PoolLevel = min(river.Sea.PoolLevel, *day.HighestPool)
	}
	river.Steady, river.Seconds = !day.HasTide(), max(river.Seconds, study.TideSeconds)
	river.MostSeconds = max(river.MostSeconds, river.Seconds)
	river.Inflows = slices.Clone(river.Inflows)
	for i, flow := range day.Flows {
		flow.Seconds = calmRampSeconds
		river.Inflows[i].Flow = hydro.Series{{}, flow}
	}
	return &site
}
