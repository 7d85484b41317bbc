package dem

import (
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// Markers are values that programs write for missing data, and that land could also have.
var Markers = []float64{0, -1, -9, -99, -999, -99.9, -999.9, 99, 255, 999, 9999, 99.9, 999.9, -9999, -32767, -32768, 32767, 65535}

// A Surface is a terrain as its file has it, to be searched for cells that cannot be land.
type Surface struct {
	*grid.Grid
	Unit       units.Unit
	CellMetres float64
}

// CheckValues refuses heights that no land has, markers for missing data, and two groups of heights that lie far apart.
func (s Surface) CheckValues() error {
	least, most := s.Unit.Widened(units.MinElevation), s.Unit.Widened(units.MaxElevation)
	if cell := slices.IndexFunc(s.Values, func(v float64) bool { return v < least || v > most }); cell >= 0 {
		return s.refuse(cell, "is no elevation")
	}
	if err := s.checkMarkers(); err != nil {
		return err
	}
	return s.checkRange()
}

func (s Surface) refuse(cell int, why string) error {
	return fmt.Errorf("%v in row %d, column %d %s; if it marks missing data, declare it as NODATA_value",
		float32(s.Values[cell]), 1+cell/s.Columns, 1+cell%s.Columns, why)
}

// checkMarkers refuses a marker if a cliff parts every cell that holds it from the land
// around. A sea at 0, or a contour at 999, meets the land gently somewhere.
func (s Surface) checkMarkers() error {
	cliff := (5 + s.CellMetres/20) / s.Unit.SI
	gentlest := slices.Repeat([]float64{math.Inf(1)}, len(Markers))
	example := make([]int, len(Markers))
	for cell, value := range s.Values {
		marker := slices.IndexFunc(Markers, func(m float64) bool { return float32(m) == float32(value) })
		if marker < 0 {
			continue
		}
		for neighbour := range s.Around(cell) {
			if step := math.Abs(s.Values[neighbour] - value); step > 0 && step < gentlest[marker] {
				gentlest[marker], example[marker] = step, cell
			}
		}
	}
	for marker, step := range gentlest {
		if step > cliff && !math.IsInf(step, 0) {
			return s.refuse(example[marker], fmt.Sprintf("lies %.0f %s or more from all the land beside it", step, s.Unit.Name))
		}
	}
	return nil
}

// checkRange refuses a terrain whose heights fall into two groups with a wide band between
// them, as when one tile is in another unit. Even a gorge has some cells at every height.
func (s Surface) checkRange() error {
	bandHeight := s.Unit.Widened(1)
	bandOf := func(value float64) float64 { return math.Floor(value/bandHeight - units.MinElevation) }
	counts, total := make([]int, units.MaxElevation-units.MinElevation+1), 0
	for _, value := range s.Values {
		if !math.IsNaN(value) {
			counts[int(bandOf(value))]++
			total++
		}
	}
	widest := (50 + s.CellMetres) / s.Unit.SI
	below, previous := 0, 0
	for band, count := range counts {
		if count == 0 {
			continue
		}
		odd, limit := previous, widest
		if 2*below >= total { // modellers draw walls and buildings as high ground
			odd, limit = band, 3*widest
		}
		if gap := float64(band-previous) * bandHeight; below > 0 && gap > limit {
			cell := slices.IndexFunc(s.Values, func(v float64) bool { return bandOf(v) == float64(odd) })
			return s.refuse(cell, fmt.Sprintf("is one of %d cells that lie %.0f %s from all other heights, as if in another unit", min(below, total-below), gap, s.Unit.Name))
		}
		below, previous = below+count, band
	}
	return nil
}
