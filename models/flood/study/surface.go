package study

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
)

// No land is higher or lower, in feet or metres. Beyond lie markers for missing data.
const maxElevation, minElevation = 30_000, -2_000

// markers are values that programs write for missing data, and that land could also have.
var markers = []float64{0, -1, -9, -99, -999, -99.9, -999.9, 99, 255, 999, 9999, 99.9, 999.9, -9999, -32767, -32768, 32767, 65535}

// A surface is a terrain as its file has it, to be searched for cells that cannot be land.
type surface struct {
	*grid.Grid
	unit       Unit
	cellMetres float64
}

func (s surface) checkValues() error {
	least, most := s.unit.widened(minElevation), s.unit.widened(maxElevation)
	if cell := slices.IndexFunc(s.Values, func(v float64) bool { return v < least || v > most }); cell >= 0 {
		return s.refuse(cell, "is no elevation")
	}
	if err := s.checkMarkers(); err != nil {
		return err
	}
	return s.checkRange()
}

func (s surface) refuse(cell int, why string) error {
	return fmt.Errorf("%v in row %d, column %d %s; if it marks missing data, declare it as NODATA_value",
		float32(s.Values[cell]), 1+cell/s.Columns, 1+cell%s.Columns, why)
}

// checkMarkers refuses a marker if a cliff parts every cell that holds it from the land
// around. A sea at 0, or a contour at 999, meets the land gently somewhere.
func (s surface) checkMarkers() error {
	cliff := (5 + s.cellMetres/20) / s.unit.SI
	gentlest := slices.Repeat([]float64{math.Inf(1)}, len(markers))
	example := make([]int, len(markers))
	for cell, value := range s.Values {
		marker := slices.IndexFunc(markers, func(m float64) bool { return float32(m) == float32(value) })
		if marker < 0 {
			continue
		}
		for neighbour := range around(s.Frame, cell) {
			if step := math.Abs(s.Values[neighbour] - value); step > 0 && step < gentlest[marker] {
				gentlest[marker], example[marker] = step, cell
			}
		}
	}
	for marker, step := range gentlest {
		if step > cliff && !math.IsInf(step, 0) {
			return s.refuse(example[marker], fmt.Sprintf("lies %.0f %s or more from all the land beside it", step, s.unit.Name))
		}
	}
	return nil
}

// checkRange refuses a terrain whose heights fall into two groups with a wide band between
// them, as when one tile is in another unit. Even a gorge has some cells at every height.
func (s surface) checkRange() error {
	bandHeight := s.unit.widened(1)
	bandOf := func(value float64) float64 { return math.Floor(value/bandHeight - minElevation) }
	counts, total := make([]int, maxElevation-minElevation+1), 0
	for _, value := range s.Values {
		if !math.IsNaN(value) {
			counts[int(bandOf(value))]++
			total++
		}
	}
	widest := (50 + s.cellMetres) / s.unit.SI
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
			return s.refuse(cell, fmt.Sprintf("is one of %d cells that lie %.0f %s from all other heights, as if in another unit", min(below, total-below), gap, s.unit.Name))
		}
		below, previous = below+count, band
	}
	return nil
}

// around yields a cell and its eight neighbours, as far as the frame has them.
func around(f grid.Frame, cell int) iter.Seq[int] {
	return func(yield func(int) bool) {
		column, row := cell%f.Columns, cell/f.Columns
		for y := max(row-1, 0); y <= min(row+1, f.Rows-1); y++ {
			for x := max(column-1, 0); x <= min(column+1, f.Columns-1); x++ {
				if !yield(y*f.Columns + x) {
					return
				}
			}
		}
	}
}
