package study

import (
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/table"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// A model that has its buildings as blocks leaves each one dry in its maps, in the midst of deep water.
// A real island has a shore, where the water is shallow.
const (
	// A probe goes out from a building in so many steps, each of a cell or of probeStep metres.
	probeSteps, probeStep = 12, 2
	// againstWall, in metres, is deeper than water at a shore.
	againstWall = 0.3
	// mostProbed buildings are a fair sample.
	mostProbed = 10_000
)

var probeDirections = [...][2]float64{{1, 0}, {-1, 0}, {0, 1}, {0, -1}}

const probesEach = len(probeDirections) * probeSteps

// checkHoles refuses a map in which most of the buildings that water surrounds are dry.
func (l *loader) checkHoles(r *grid.Raster, flood *MappedFlood) error {
	if l.file.Maps.Mounds {
		return nil
	}
	probed := l.probedBuildings()
	dry := slices.DeleteFunc(slices.Clone(probed), func(row int) bool { return flood.Depths[row] > 0 })
	wet := len(probed) - len(dry)
	depths, err := l.depthsAround(r, dry)
	if err != nil {
		return err
	}
	var holes []int
	for i, probes := range slices.Collect(slices.Chunk(depths, probesEach)) {
		if meetsWallsOfWater(probes) {
			holes = append(holes, dry[i])
		}
	}
	if len(holes) <= max(wet, 2) {
		return nil
	}
	return fmt.Errorf("most buildings that its water surrounds are dry, such as %q, as if the model had them as blocks. "+
		"Fill such holes with gdal_fillnodata.py, and under maps of levels give bare ground; or if they stand on high ground, set %s.mounds = true", l.Buildings[holes[0]].ID, l.mapsKey())
}

// meetsWallsOfWater reports whether the first water in every direction is deep.
func meetsWallsOfWater(depths []float64) bool {
	for ray := range slices.Chunk(depths, probeSteps) {
		first := slices.IndexFunc(ray, func(depth float64) bool { return depth > 0 })
		if first < 0 || ray[first] < againstWall {
			return false
		}
	}
	return true
}

// probedBuildings returns the rows of a fair sample.
func (l *loader) probedBuildings() (rows []int) {
	for row := 0; row < len(l.Buildings); row += l.probeStride() {
		rows = append(rows, row)
	}
	return rows
}

func (l *loader) probeStride() int { return 1 + len(l.Buildings)/mostProbed }

func (l *loader) probesOf(buildings []int, step float64) (xs, ys []float64) {
	xs, ys = make([]float64, 0, probesEach*len(buildings)), make([]float64, 0, probesEach*len(buildings))
	for _, row := range buildings {
		for _, toward := range probeDirections {
			for i := range probeSteps {
				reach := step * float64(i+1)
				xs, ys = append(xs, l.Buildings[row].X+float64(reach*toward[0])), append(ys, l.Buildings[row].Y+float64(reach*toward[1]))
			}
		}
	}
	return xs, ys
}

// depthsAround returns the water in metres, or NaN, at the probes of some of the probedBuildings.
func (l *loader) depthsAround(r *grid.Raster, buildings []int) ([]float64, error) {
	step := max(r.CellSize(), probeStep/l.Length.SI)
	depths, err := r.Sample(l.probesOf(buildings, step))
	if err != nil {
		return nil, err
	}
	depths = units.Converted(depths, l.elevation, units.Metre)
	if !l.holdsLevels() {
		return depths, nil
	}
	beds, err := l.bedsAtProbes(step)
	if err != nil {
		return nil, err
	}
	for i, row := range buildings {
		for probe, bed := range beds[row/l.probeStride()*probesEach:][:probesEach] {
			depths[i*probesEach+probe] -= table.OrElse(bed, l.grounds.metres[row])
		}
	}
	return depths, nil
}

// bedsAtProbes returns the terrain in metres, or NaN, at those of all the probedBuildings. A catalogue reads it once for each size
// of cell, and not for each of its storms.
func (l *loader) bedsAtProbes(step float64) (beds []float64, err error) {
	const mostSizes = 16 // each takes up to 4 MB
	if beds = l.probedBeds[step]; beds != nil {
		return beds, nil
	}
	if l.file.terrainName() == "" {
		return slices.Repeat([]float64{math.NaN()}, probesEach*len(l.probedBuildings())), nil
	}
	err = l.onTerrain(func(terrain *grid.Raster, unit units.Unit) (err error) {
		beds, err = terrain.Sample(l.probesOf(l.probedBuildings(), step))
		units.Converted(beds, unit, units.Metre)
		return err
	})
	if err == nil && l.probedBeds != nil && len(l.probedBeds) < mostSizes {
		l.probedBeds[step] = beds
	}
	return beds, err
}
