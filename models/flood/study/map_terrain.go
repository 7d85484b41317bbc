package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// mostCheckedCells take 400 MB. A study of maps may have a far larger terrain, which it only samples.
const mostCheckedCells = 25_000_000

// onTerrain lends use the terrain of a study of maps, and the unit of its heights.
func (l *loader) onTerrain(use func(*grid.Raster, Unit) error) error {
	f := l.file.Terrain
	if f.Blocks != nil {
		return errors.New("terrain.blocks is for the solver, which [maps] replaces; give a terrain of bare ground, or the buildings' own grounds")
	}
	unit, err := lengthUnit("terrain.elevation_unit", cmp.Or(f.ElevationUnit, f.Unit))
	if err != nil {
		return err
	}
	return l.baselineTerrain(unit, func(r *grid.Raster) (err error) {
		if r.System, err = systemOf("terrain.crs", f.CRS, r); err != nil {
			return err
		}
		l.alignLongitudes(r)
		return cmp.Or(l.checkHeights(r, l.file.terrainName(), grid.Terrain, "terrain.elevation_unit", unit), use(r, unit))
	})
}

// sampleTerrain reads it for the report's picture, and for the ground under maps of levels.
func (l *loader) sampleTerrain(r *grid.Raster, unit Unit) error {
	beds, overview, err := l.sample(r, unit)
	if err == nil && l.holdsLevels() {
		err = cmp.Or(l.checkSampledLand(r, unit, beds, overview), l.checkSampledGrounds(r, unit, beds))
	}
	if err != nil {
		return err
	}
	for cell, bed := range overview {
		overview[cell] = orElse(bed, hydro.Wall)
	}
	l.baseline.Site.River.Terrain.Bed = overview
	own := 0
	for row, ground := range l.grounds.metres {
		if l.grounds.metres[row] = orElse(ground, beds[row]); !math.IsNaN(ground) {
			own++
		}
	}
	// Only the ground at the buildings counts here, which smoothing hardly moves. So enough of their own are a check.
	if own < len(l.grounds.metres) && own <= fewGrounds {
		l.needCheck(fmt.Sprintf("the buildings a column ground_ft or ground_m, for all or for over %d of them", fewGrounds))
	}
	return nil
}

// checkSampledLand checks the terrain as the solver's is. Of one that is too large, or that the solver could not take, it checks the overview.
func (l *loader) checkSampledLand(r *grid.Raster, unit Unit, beds, overview []float64) error {
	if r.Columns*r.Rows <= mostCheckedCells {
		if g, err := r.Read(); err == nil {
			return l.checkLand(surface{withoutUnusedMarkers(g, unit, beds), unit, l.Length.toSI(g.CellSize)})
		}
	}
	sampled := &grid.Grid{Frame: l.Frame, Values: converted(slices.Clone(overview), metre, unit)}
	if err := (surface{withoutUnusedMarkers(sampled, unit, beds), unit, l.Length.toSI(max(r.CellSize(), l.Frame.CellSize))}).checkValues(); err != nil {
		return fmt.Errorf("on %d × %d cells under the maps, %w", l.Frame.Columns, l.Frame.Rows, err)
	}
	return nil
}

// withoutUnusedMarkers returns a copy that lacks any marker on which no building stands. That changes no loss, and may be the sea under a cliff.
func withoutUnusedMarkers(g *grid.Grid, unit Unit, beds []float64) *grid.Grid {
	var unused []float32
	for _, marker := range markers {
		if !slices.ContainsFunc(beds, func(bed float64) bool { return float32(bed/unit.SI) == float32(marker) }) {
			unused = append(unused, float32(marker))
		}
	}
	values := slices.Clone(g.Values)
	for cell, value := range values {
		if slices.Contains(unused, float32(value)) {
			values[cell] = math.NaN()
		}
	}
	return &grid.Grid{Frame: g.Frame, Values: values}
}

// checkSampledGrounds takes the terrain's height at each building.
func (l *loader) checkSampledGrounds(r *grid.Raster, unit Unit, beds []float64) error {
	const side = 3 // of the square of cells around a building
	cellMetres := l.Length.toSI(r.CellSize())
	if err := l.checkGroundsAsAWhole(beds, cellMetres); err != nil {
		return err
	}
	var rows []int
	var xs, ys []float64
	for row, b := range l.Buildings {
		if math.Abs(l.grounds.metres[row]-beds[row]) > seaLevelSlack {
			rows = append(rows, row)
			for i := range side * side {
				xs, ys = append(xs, b.X+float64(float64(i%side-1)*r.CellSize())), append(ys, b.Y+float64(float64(i/side-1)*r.CellSize()))
			}
		}
	}
	heights, err := r.Sample(xs, ys)
	for i := 0; err == nil && i < len(rows); i++ {
		around := slices.DeleteFunc(converted(heights[i*side*side:][:side*side], unit, metre), math.IsNaN)
		err = l.checkGround(rows[i], slices.Min(around), slices.Max(around), cellMetres)
	}
	return err
}
