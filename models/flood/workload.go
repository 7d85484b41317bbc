package flood

import (
	"context"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// A workload is the floods that a study's file foretells, counted as floods on its own cells.
// It lacks those that only results call for, such as floods past a fit. But it takes every levee to be topped.
type workload struct {
	// before are those that are no year's. chain is the most of them that must be solved one after another.
	before, chain float64
	// waters is how many scenarios have their own. years is how many have costly ones, which in fast mode is all.
	waters, years int
}

func workloadOf(s *study.Study) workload {
	if s.Scenarios[0].Maps != nil {
		return workload{years: len(s.Scenarios)}
	}
	type job struct {
		kind    string
		terrain terrainKey
		inputs  contract.Hash
	}
	w, counted := workload{chain: 1}, map[job]bool{}
	finer, subgridded := finerCost(s)
	hasWalls := func(i int) bool {
		return i > 0 && (s.Scenarios[i].HasLevees() || s.Scenarios[s.Scenarios[i].Against].HasLevees())
	}
	walled := map[int]bool{}
	for i, scenario := range s.Scenarios {
		if hasWalls(i) {
			walled[i], walled[scenario.Against] = true, true
		}
	}
	for i, bare := range s.Scenarios { // since hashing a large terrain takes long
		terrain, draws := keyOf(&bare.Site.River.Terrain), &bare.Site.Draws
		bare.Site.River.Terrain, bare.Site.River.Settings.Roughness, bare.Site.Plots = hydro.Terrain{}, nil, nil
		flows, likeliest, worst := floodKeys(&bare)
		add := func(kind string, inputs contract.Hash, floods int, cost float64) (isNew bool) {
			if isNew = !counted[job{kind, terrain, inputs}]; isNew {
				w.before, counted[job{kind, terrain, inputs}] = w.before+float64(float64(floods)*cost), true
			}
			return isNew
		}
		maps, kinds := len(sim.LikeliestPeriods(s.Mode)), 1+min(len(s.Reaches), 1)
		if add("maps", likeliest, maps, 1); s.Mode == sim.Fast {
			add("flows", flows, s.Ladder.Rungs+s.ExtraSizes, 1)
		}
		if add("worst", worst, len(sim.References(s.Mode, draws))-maps, 1) {
			w.waters++
		}
		compared := kinds * len(sim.SplitPeriods)
		if len(s.Reaches) > 1 {
			compared += min(len(s.Reaches), mostAlone) * len(sim.SplitPeriods)
		}
		if finer > 0 {
			add("compared", worst, compared, finer+1)
		}
		if subgridded {
			add("pilots", contract.Hash{}, pilotFloods, finer+1)
		}
		if periods := len(wallPeriods); walled[i] {
			if finer > 0 && !subgridded {
				periods -= len(sim.SplitPeriods)
			}
			add("walls", worst, kinds*periods, splitCost+1)
		}
		if hasWalls(i) {
			w.before, w.chain = w.before+toppingSteps*toppingFloods*(splitCost+1), (1+toppingSteps)*splitCost
		}
	}
	if w.chain, w.years = max(w.chain, finer), w.waters; s.Mode == sim.Fast {
		w.years = len(s.Scenarios)
	}
	return w
}

// pilotFloods is how many of a sub-grid's are solved on the finest cells.
const pilotFloods = 3

// finerCost returns that of a [comparison]'s flood on finer cells, or zero if a study has none, and whether those are a sub-grid's finest.
func finerCost(s *study.Study) (cost float64, subgridded bool) {
	river := &s.Scenarios[0].Site.River
	if times := float64(s.Subgrid) / float64(subgrid.Smallest(river, subgrid.PilotBytes)); times > 1 {
		return costOnCells(times), true
	}
	if s.Subgrid == 1 && canSplit(river) {
		return splitCost, false
	}
	return 0, false
}

// costOnCells is for those that are so many times finer than a study's. A flood's steps go with that, and so does each side of its grid.
func costOnCells(finer float64) float64 { return finer * finer * finer }

// withPastFits adds those floods, for which it runs the gauges' records.
func (p planner) withPastFits(ctx context.Context, w workload) (workload, error) {
	records, err := p.doubtRecords(ctx)
	for i := 0; i < len(records) && err == nil; i++ {
		if refitsGoPast(records[i]) {
			w.before += float64(w.waters * sim.BeyondMarks * sim.FloodsPerPeak(len(p.study.Reaches)))
		}
	}
	return w, err
}
