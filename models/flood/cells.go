package flood

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// Cells is the size of the solver's cells, and what that does to the answer.
type Cells struct {
	Subgrid subgrid.Choice `json:"subgrid"`
	// SplitError estimates the most by which the baseline's average annual loss would move, as a share of it, if the terrain's
	// own cells were split into far smaller ones. It is nil if the terrain is too large to measure that, or has a sub-grid.
	SplitError *float64 `json:"cell_size_error,omitempty"`
}

// laidCells is the solver's cells, on which all of a study's floods but its pilots rest.
type laidCells struct {
	// asRead has each site on the terrain's cells, and solved on the solver's, as the kernel sees it.
	asRead, solved *study.Study
	size           *Cells // nil in a study of maps
	pilots         []*Job
	layouts        []*subgrid.Layout // by scenario
}

// A measuredTerrain has the error of a sub-grid on a terrain that is not the baseline's, and the Trials that found it.
type measuredTerrain struct {
	Trials  []*Job
	subgrid *subgrid.Choice
}

// layCells runs any pilot floods.
func (p planner) layCells(ctx context.Context) (*laidCells, error) {
	if p.study.Scenarios[0].Maps != nil {
		return p.onCells(subgrid.Choice{}, nil)
	}
	fitted, pilots, err := p.fitCells(ctx)
	if err != nil {
		return nil, err
	}
	return p.onCells(fitted, pilots)
}

// onCells does that for cells that some pilots have fitted.
func (p planner) onCells(fitted subgrid.Choice, pilots []*Job) (*laidCells, error) {
	cells := &laidCells{asRead: p.study, solved: new(*p.study), pilots: pilots, layouts: make([]*subgrid.Layout, len(p.study.Scenarios))}
	if p.study.Scenarios[0].Maps != nil {
		return cells, nil
	}
	cells.size, cells.solved.Scenarios = &Cells{Subgrid: fitted}, slices.Clone(p.study.Scenarios)
	laid := map[terrainKey]*subgrid.Layout{}
	for i := range cells.layouts {
		scenario := &p.study.Scenarios[i]
		key := keyOf(&scenario.Site.River.Terrain)
		if laid[key] == nil {
			laid[key] = subgrid.New(&scenario.Site.River, fitted.Size)
		}
		if err := checkLinks(p.study, scenario, laid[key]); err != nil {
			return nil, err
		}
		site := laid[key].Site(scenario.Site)
		site.River.Settings.Tuning = fitted.Tuning
		cells.layouts[i], cells.solved.Scenarios[i].Site = laid[key], site
		cells.solved.Scenarios[i].Levees = leveesOn(laid[key], scenario.Levees)
	}
	return cells, nil
}

// startMeasuring returns each scenario's terrain.
func (p planner) startMeasuring(ctx context.Context, group *errgroup.Group, cells *laidCells) (all []stage[measuredTerrain]) {
	byLayout := map[*subgrid.Layout]stage[measuredTerrain]{cells.layouts[0]: known(measuredTerrain{})}
	for i, layout := range cells.layouts {
		if scenario := &cells.asRead.Scenarios[i]; byLayout[layout] == nil {
			byLayout[layout] = start(group, func() (measuredTerrain, error) {
				if cells.size.Subgrid.Against == 0 {
					return measuredTerrain{}, nil
				}
				pilots := pilotJobs{planner: p, prefix: scenario.Name + "-"}
				measured, err := subgrid.Measure(ctx, scenario.Site, cells.size.Subgrid, pilots.solve)
				return measuredTerrain{pilots.jobs, &measured}, err
			})
		}
		all = append(all, byLayout[layout])
	}
	return all
}

// A terrainKey is the same for the scenarios that leave a terrain alone, since they share its memory.
type terrainKey struct {
	bed   *float64
	weirs *hydro.Weir
}

func keyOf(t *hydro.Terrain) terrainKey {
	if len(t.Weirs) == 0 {
		return terrainKey{bed: &t.Bed[0]}
	}
	return terrainKey{&t.Bed[0], &t.Weirs[0]}
}

func checkLinks(s *study.Study, scenario *study.Scenario, layout *subgrid.Layout) error {
	if cell, found := layout.Swallowed(&scenario.Site.River); found {
		return fmt.Errorf("%s: the breach or culvert at %s has both ends in one of the solver's cells, and would pass no water; lower hydraulics.subgrid",
			scenario.Name, s.Place(cell))
	}
	return nil
}

// fitCells returns the study's cells, and the jobs that fitted them to the baseline.
func (p planner) fitCells(ctx context.Context) (subgrid.Choice, []*Job, error) {
	pilots := pilotJobs{planner: p}
	choice, err := subgrid.Fit(ctx, p.study.Scenarios[0].Site, p.study.Subgrid, pilots.solve)
	return choice, pilots.jobs, err
}

// pilotJobs solves one terrain's pilot floods, and keeps their jobs in order of label.
type pilotJobs struct {
	planner
	prefix string

	mu   sync.Mutex
	jobs []*Job
}

func (p *pilotJobs) solve(ctx context.Context, label string, site *sim.Site, pilots sim.Pilots) (depths [][]float64, err error) {
	job, err := p.solvePilots(ctx, p.prefix+label, site, &p.study.Scenarios[0].Peaks, pilots)
	if err != nil {
		return nil, err
	}
	for _, flood := range job.pilots() {
		depths = append(depths, flood.depths[1:])
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.jobs = append(p.jobs, job)
	slices.SortFunc(p.jobs, func(a, b *Job) int { return strings.Compare(a.Label, b.Label) })
	return depths, nil
}

// solvePilots runs a pilot job, whose floods are read at the site's plots.
func (p planner) solvePilots(ctx context.Context, label string, site *sim.Site, peaks *sim.Peaks, pilots sim.Pilots) (*Job, error) {
	return p.solvePilotsBy(ctx, sim.Probe, label, site, peaks, pilots)
}

// solvePilotsBy does so by one of the kernel's tasks. The rarest floods, which come last, take several times as long as the rest. So its shards run backward.
func (p planner) solvePilotsBy(ctx context.Context, task, label string, site *sim.Site, peaks *sim.Peaks, pilots sim.Pilots) (*Job, error) {
	cells, backward := len(site.River.Terrain.Bed), slices.Clone(pilots)
	if slices.Reverse(backward); task == sim.Split {
		cells *= 4
	}
	file := jobFile{Args: []string{task}, Seed: "none", Shards: uint64(len(pilots)), site: site, Outputs: map[string]output{
		sim.WaterOutput: waterOutput(cells, 0, 1), sim.TilesOutput: tilesOutput,
	}}
	return p.writeAndRun(ctx, label, file, map[string][]byte{sim.PeaksInput: sim.Encode(peaks), sim.PilotsInput: sim.Encode(&backward)})
}

// pilots returns such a job's floods, in the order in which they were asked for.
func (j *Job) pilots() []solved {
	floods := j.solved()
	slices.Reverse(floods)
	return floods
}

// solveFinest solves a comparison on the finest cells, and on a scenario's sub-grid. Pilots look at the
// flooded land as a whole, and so can miss a narrow opening, or thin water, that decides the buildings' loss.
func (p planner) solveFinest(ctx context.Context, cells *laidCells, index int, c comparison) (jobs []*Job, err error) {
	scenario, asRead, fitted := &p.study.Scenarios[index], cells.asRead.Scenarios[index].Site, &cells.size.Subgrid
	probed := c.site(*withPlots(asRead, subgrid.Probes(&asRead.River.Terrain, splitProbes)))
	layouts := [...]*subgrid.Layout{subgrid.New(&asRead.River, fitted.Against), cells.layouts[index]}
	return atOnce(ctx, len(layouts), func(ctx context.Context, side int) (*Job, error) {
		site := layouts[side].Site(*probed)
		site.River.Settings.Tuning = [...]hydro.Tuning{subgrid.Untuned(fitted.Against).Tuning, fitted.Tuning}[side]
		return p.solvePilots(ctx, c.prefix(scenario)+[...]string{"finest", "coarse"}[side], &site, &scenario.Peaks, c.floods(&site))
	})
}
