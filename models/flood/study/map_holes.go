package study

import (
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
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

var probeDirections = [][2]float64{{1, 0}, {-1, 0}, {0, 1}, {0, -1}}

// checkHoles refuses a map in which most of the buildings that water surrounds are dry.
func (l *loader) checkHoles(r *grid.Raster, flood *MappedFlood) error {
	if l.file.Maps.Mounds {
		return nil
	}
	step, stride := max(r.CellSize(), probeStep/l.Length.SI), 1+len(l.Buildings)/mostProbed
	var dry []int
	var xs, ys []float64
	wet := 0
	for row := 0; row < len(l.Buildings); row += stride {
		if flood.Depths[row] > 0 {
			wet++
			continue
		}
		dry = append(dry, row)
		for _, toward := range probeDirections {
			for i := range probeSteps {
				reach := step * float64(i+1)
				xs, ys = append(xs, l.Buildings[row].X+float64(reach*toward[0])), append(ys, l.Buildings[row].Y+float64(reach*toward[1]))
			}
		}
	}
	depths, err := l.depthsAround(r, dry, xs, ys)
	if err != nil {
		return err
	}
	var holes []int
	for i, probes := range slices.Collect(slices.Chunk(depths, len(probeDirections)*probeSteps)) {
		if meetsWallsOfWater(probes) {
			holes = append(holes, dry[i])
		}
	}
	if len(holes) <= max(wet, 2) {
		return nil
	}
	return fmt.Errorf("most buildings that its water surrounds are dry, such as %q, as if the model had them as blocks. "+
		"Fill such holes with gdal_fillnodata.py, and under maps of levels give bare ground; or if they stand on high ground, set maps.mounds = true", l.Buildings[holes[0]].ID)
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

// depthsAround returns the water in metres, or NaN, at the probes of some buildings.
func (l *loader) depthsAround(r *grid.Raster, buildings []int, xs, ys []float64) ([]float64, error) {
	depths, err := r.Sample(xs, ys)
	if err != nil {
		return nil, err
	}
	depths = converted(depths, l.elevation, metre)
	if !l.holdsLevels() {
		return depths, nil
	}
	beds := slices.Repeat([]float64{math.NaN()}, len(xs))
	if l.file.terrainName() != "" {
		err = l.onTerrain(func(terrain *grid.Raster, unit Unit) (err error) {
			beds, err = terrain.Sample(xs, ys)
			converted(beds, unit, metre)
			return err
		})
	}
	for i := range depths {
		depths[i] -= orElse(beds[i], l.grounds.metres[buildings[i*len(buildings)/len(depths)]])
	}
	return depths, err
}
