package flood

import (
	"context"
	"fmt"
	"math"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// OneFlood is a flood by itself, for calibration. Its heights are in the study's unit.
type OneFlood struct {
	Flood
	// LandArea is the square kilometres under more than landDepth, of land above the datum.
	LandArea float64   `json:"land_area_km2"`
	Points   []Reading `json:"points,omitempty"`
	Misfit   *Misfit   `json:"misfit,omitempty"`

	// Depths is zero where it is dry, and Levels NaN. Both are NaN where the terrain has no data.
	Depths, Levels []float64 `json:"-"`
}

// landDepth, in metres, leaves out the film that rain puts everywhere.
const landDepth = 0.1

// Reading is the water at a point. A dry point's level is its ground.
type Reading struct {
	Name     string   `json:"name"`
	Level    float64  `json:"level"`
	Depth    float64  `json:"depth"`
	Observed *float64 `json:"observed,omitempty"`
}

// Misfit compares the readings with their observed levels. A positive bias is a model that is too high.
type Misfit struct {
	Points int     `json:"points"`
	Bias   float64 `json:"bias"`
	RMSE   float64 `json:"rmse"`
}

// Solve runs a scenario's flood of one size, in metres or cubic metres a second, just as a study would.
func Solve(ctx context.Context, s *study.Study, scenario *study.Scenario, size float64, points []study.Point, dir string, runner Runner) (*OneFlood, error) {
	terrain := &scenario.Site.River.Terrain
	words := sim.GridWords(len(terrain.Bed))
	if words+sim.BalanceLength > contract.MaxOutputValues {
		return nil, fmt.Errorf("one flood's grid may have at most %d cells", 2*(contract.MaxOutputValues-sim.BalanceLength))
	}
	file := jobFile{Args: []string{sim.Grid}, Seed: "none", Shards: 1, Outputs: map[string]output{
		sim.GridOutput:    {Type: contract.I64, Length: words, Reduce: contract.Concat},
		sim.BalanceOutput: {Type: contract.F64, Length: sim.BalanceLength, Reduce: contract.Concat},
	}}
	job, err := writeJob(s, dir, scenario.Name+"-flood", file, map[string][]byte{
		sim.SiteInput: sim.Encode(&sim.Site{River: scenario.Site.River}), sim.LadderInput: sim.Encode(&sim.Ladder{Rungs: 1, Chosen: []float64{size}}),
	})
	if err == nil {
		err = runner.Run(ctx, job)
	}
	if err != nil {
		return nil, err
	}
	one := &OneFlood{Flood: balances(s, job)[0]}
	grid := job.Result.Outputs[sim.GridOutput]
	for cell, bed := range terrain.Bed {
		one.addCell(bed, sim.ReadGrid(grid.Int(0, cell/2).Int64(), cell), scenario.Site.WetDepth(), terrain.CellSize, s.Height.SI)
	}
	one.read(points, terrain.Bed, s.Height.SI)
	return one, nil
}

func (f *OneFlood) addCell(bed, depth, dry, cellSize, unit float64) {
	level := bed + depth
	switch {
	case bed >= hydro.Wall:
		depth, level = math.NaN(), math.NaN()
	case depth <= dry:
		depth, level = 0, math.NaN()
	case depth > landDepth && bed > 0:
		f.LandArea += cellSize * cellSize / 1e6
	}
	f.Depths, f.Levels = append(f.Depths, depth/unit), append(f.Levels, level/unit)
}

func (f *OneFlood) read(points []study.Point, bed []float64, unit float64) {
	var count, sum, squares float64
	for _, point := range points {
		reading := Reading{Name: point.Name, Level: bed[point.Cell]/unit + f.Depths[point.Cell], Depth: f.Depths[point.Cell]}
		if off := reading.Level - point.Observed; !math.IsNaN(off) {
			reading.Observed, count, sum, squares = &point.Observed, count+1, sum+off, squares+float64(off*off)
		}
		f.Points = append(f.Points, reading)
	}
	if count > 0 {
		f.Misfit = &Misfit{int(count), sum / count, math.Sqrt(squares / count)}
	}
}
