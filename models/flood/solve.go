package flood

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
	"github.com/tidepool-compute/tidepool/reduce"
)

// OneFlood is a flood by itself, for calibration. Its heights are in the study's unit.
type OneFlood struct {
	Flood
	Subgrid subgrid.Choice `json:"subgrid"`
	// LandArea is the square kilometres under more than landDepth, of land above the datum.
	LandArea float64   `json:"land_area_km2"`
	Points   []Reading `json:"points,omitempty"`
	Misfit   *Misfit   `json:"misfit,omitempty"`
	Breaches []Passage `json:"breaches,omitempty"`
	Culverts []Passage `json:"culverts,omitempty"`

	// History has rows of the hour, each point's level, and the flow through each breach and then each culvert.
	History [][]float64 `json:"-"`
	// Speeds is in the study's unit of length a second, and zero where it is dry.
	Speeds grid.Field `json:"-"`
	// Depths is zero where it is dry, and Levels NaN. Both are NaN where the terrain has no data.
	Depths, Levels grid.Field `json:"-"`
}

// Passage is the water that went through a breach or a culvert, in cubic metres, from its first end.
type Passage struct {
	Name     string  `json:"name"`
	PeakFlow float64 `json:"peak_flow_m3s"`
	Volume   float64 `json:"volume_m3"`
	// Load is the highest level against a reach until it failed, and Chance what its fragility makes of that.
	Load     *float64 `json:"load,omitempty"`
	Chance   *float64 `json:"chance_of_failing,omitempty"`
	FailedAt *float64 `json:"failed_at_hour,omitempty"`
}

// A flood's history has a row for each so many seconds, and at least so many rows.
const historySeconds, fewestHistoryRows = 300, 100

// landDepth, in metres, leaves out the film that rain puts everywhere.
const landDepth = 0.1

// Reading is the water at a point. A dry point's level is its ground.
type Reading struct {
	Name     string   `json:"name"`
	Level    float64  `json:"level"`
	Depth    float64  `json:"depth"`
	Observed *float64 `json:"observed,omitempty"`
	// Nearest is the level of the nearest water, if that falls short of an observed point.
	Nearest *float64 `json:"nearest_level,omitempty"`
}

// Miss returns how far the model lies above the observed level, which the reading must have.
// A mark at a flood's edge lies on the ground, so a dry point's own level would fit it however low the water is.
func (r Reading) Miss() float64 { return *cmp.Or(r.Nearest, &r.Level) - *r.Observed }

// Misfit compares the readings with their observed levels. A positive bias is a model that is too high.
type Misfit struct {
	Points int     `json:"points"`
	Bias   float64 `json:"bias"`
	RMSE   float64 `json:"rmse"`
}

// cellsOfOneFlood returns those that the study would take. Without a distribution of peaks there is no study, and no pilot.
func (p planner) cellsOfOneFlood(ctx context.Context) (subgrid.Choice, error) {
	baseline := &p.study.Scenarios[0]
	if baseline.Peaks.Gauge.Unit == 0 {
		return subgrid.Untuned(p.study.Subgrid), nil
	}
	choice, _, err := p.fitCells(ctx)
	return choice, err
}

// Solve runs one of a scenario's floods, as the study would.
func Solve(ctx context.Context, s *study.Study, scenario *study.Scenario, event sim.Event, points []study.Point, dir string, runner Runner) (*OneFlood, error) {
	site, terrain, points := scenario.Site, &scenario.Site.River.Terrain, scenario.BesideLevees(points)
	choice, err := planner{s, dir, runner}.cellsOfOneFlood(ctx)
	if err != nil {
		return nil, err
	}
	layout := subgrid.New(&scenario.Site.River, choice.Size)
	if err := checkLinks(s, scenario, layout); err != nil {
		return nil, err
	}
	if sim.GridWords(len(layout.Coarse.Bed))+sim.BalanceLength > contract.MaxOutputValues {
		return nil, fmt.Errorf("one flood may have at most %d of the solver's cells; raise hydraulics.subgrid", 2*(contract.MaxOutputValues-sim.BalanceLength))
	}
	site.Plots, site.River.Settings.Tuning = nil, choice.Tuning
	watch, columns := &site.River.Watch, 1+len(points)+len(site.River.Breaches)+len(site.River.Culverts)
	for _, point := range points {
		watch.Cells = append(watch.Cells, point.Cell)
	}
	mostRows := contract.MaxConcatBytes / contract.ValueBytes / columns / 2 // with room for a hydrograph that is stretched
	watch.Seconds = max(min(historySeconds, site.River.Seconds/fewestHistoryRows), site.River.MostSeconds*(1+event.Length)/float64(mostRows))
	file := jobFile{Args: []string{sim.Grid}, Seed: "none", Shards: 1, site: new(layout.Site(site)), Outputs: map[string]output{
		sim.GridOutput:    {Type: contract.I64, Length: 1, Reduce: contract.Concat},
		sim.SpeedOutput:   {Type: contract.I64, Length: 1, Reduce: contract.Concat},
		sim.ReachedOutput: reachedOutput,
		sim.HistoryOutput: {Type: contract.F64, Length: columns, Reduce: contract.Concat},
		sim.PassageOutput: {Type: contract.F64, Length: sim.PassageLength, Reduce: contract.Concat},
		sim.BalanceOutput: {Type: contract.F64, Length: sim.BalanceLength, Reduce: contract.Concat},
	}}
	job, err := writeJob(s, dir, scenario.Name+"-flood", file, map[string][]byte{sim.EventInput: sim.Encode(&event)})
	if err == nil {
		err = runner.Run(ctx, job)
	}
	if err != nil {
		return nil, err
	}
	one := &OneFlood{Flood: balances(s, job)[0], Subgrid: choice}
	outputs := job.Result.Outputs
	one.readGrids(job, s, &site, layout)
	one.read(outputs[sim.GridOutput], points, terrain.Bed, layout, s.Height.SI)
	one.readHistory(outputs[sim.HistoryOutput], points, layout, s.Height.SI)
	one.readPassages(outputs[sim.PassageOutput], s, site.Draws.Reaches)
	return one, nil
}

func (f *OneFlood) readHistory(table reduce.Table, points []study.Point, layout *subgrid.Layout, unit float64) {
	for i := range table.Rows() {
		row := table.Floats(i)
		row[0] /= 3600
		for j, point := range points {
			spot := layout.Spot(point.Cell)
			level := layout.Coarse.Bed[spot.Cell] + row[1+j]
			if level <= spot.Floor {
				level = spot.Bed
			}
			row[1+j] = level / unit
		}
		f.History = append(f.History, row)
	}
}

func (f *OneFlood) readPassages(table reduce.Table, s *study.Study, reaches []sim.Fragility) {
	for i := range table.Rows() {
		row := table.Floats(i)
		passage := Passage{Name: fmt.Sprint("culvert ", 1+i-len(reaches)), PeakFlow: row[0], Volume: row[1]}
		if i >= len(reaches) {
			f.Culverts = append(f.Culverts, passage)
			continue
		}
		passage.Name, passage.Load, passage.Chance = s.Reaches[i], new(row[2]/s.Height.SI), new(reaches[i].Chance(row[2]))
		if row[3] >= 0 {
			passage.FailedAt = new(row[3] / 3600)
		}
		f.Breaches = append(f.Breaches, passage)
	}
}

// readGrids keeps only the solver's cells, since a terrain's may take gigabytes.
func (f *OneFlood) readGrids(job *Job, s *study.Study, site *sim.Site, layout *subgrid.Layout) {
	terrain, outputs := &site.River.Terrain, job.Result.Outputs
	depths, _ := outputs[sim.GridOutput].File() // only a sum can pass 64 bits
	speeds, _ := outputs[sim.SpeedOutput].File()
	solved := func(cell int) float64 { return sim.ReadGrid(depths, cell) }
	film := readFilm(site, len(layout.Coarse.Bed), []*Job{job}, func(*Job) func(flood, cell int) float64 {
		return func(_, cell int) float64 { return solved(cell) }
	})
	if layout.Size == 1 {
		film.depth = 0 // the kernel has left out what counts as dry
	}
	depthOf := func(cell int) float64 { return film.depthAt(layout, cell, solved) }
	field := func(ifDry float64, unit study.Unit, ifWet func(cell int, depth float64) float64) grid.Field {
		return grid.Field{Frame: s.Frame, At: func(cell int) float64 {
			switch depth := depthOf(cell); {
			case terrain.Bed[cell] >= hydro.Wall:
				return math.NaN()
			case depth > 0:
				return ifWet(cell, depth) / unit.SI
			}
			return ifDry
		}}
	}
	f.Depths = field(0, s.Height, func(_ int, depth float64) float64 { return depth })
	f.Levels = field(math.NaN(), s.Height, func(cell int, depth float64) float64 { return terrain.Bed[cell] + depth })
	f.Speeds = field(0, s.Length, func(cell int, _ float64) float64 { return sim.ReadGrid(speeds, layout.Owner(cell)) })
	for cell, bed := range terrain.Bed {
		if bed > 0 && bed < hydro.Wall && depthOf(cell) > max(landDepth, site.WetDepth()) {
			f.LandArea += terrain.CellSize * terrain.CellSize / 1e6
		}
	}
}

func (f *OneFlood) read(table reduce.Table, points []study.Point, bed []float64, layout *subgrid.Layout, unit float64) {
	depths, _ := table.File() // only a sum can pass 64 bits
	for _, point := range points {
		nearest := float64(hydro.Wall)
		if !math.IsNaN(point.Observed) {
			nearest = layout.Coarse.NearestLevel(layout.Owner(point.Cell), func(cell int) float64 { return sim.ReadGrid(depths, cell) })
		}
		f.Points = append(f.Points, readingAt(point, bed[point.Cell]/unit, f.Depths.At(point.Cell), nearest/unit))
	}
	f.Misfit = misfitOf(f.Points)
}
