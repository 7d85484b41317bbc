package study

import (
	"math"
	"slices"
)

// Where the ground slopes evenly, or a seam is blurred, its heights alone could be a bank's. But a unit
// also multiplies every bump and slope of a tile, so the land beside the seam can tell them apart.
const (
	// Such a seam is longSeam times the shortest, and one unit leaves at most closeFit of its step.
	longSeam = 2
	closeFit = 0.12
	// Two belts on each side are as rough as the other side's in one unit, within this factor.
	likeRoughness = 1.5
	// A side that is narrower than so many of the shortest seam is a channel or an embankment.
	narrowestTile = 3
)

// The sides are read on so many lines across the seam, at so many places in each belt.
const sideLines, beltPlaces = 24, 6

// A flank is one side of a seam, on a line across it.
type flank struct {
	line, place, outward int
}

func (s seam) fitsClosely() bool { return s.misfitSquared <= closeFit*closeFit*s.stepSquared }

// partsTwoUnits reports whether the land beside a seam is alike but for its unit. The seam has come to the edge before a place.
func (s sweep) partsTwoUnits(m *seam, line, place, smallSide int) bool {
	if m.cells < longSeam*s.shortestSeam() || !m.fitsClosely() || !m.variesTogether() {
		return false
	}
	small, large := s.flanks(m, longSeam*s.shortestSeam(), line, place, smallSide)
	for belt := range 2 {
		if !s.alikeInOneUnit(small, large, belt, likeRoughness) {
			return false
		}
	}
	return !s.isNarrow(small, large) && !s.isNarrow(large, small)
}

// flanks returns the two sides of a seam's last cells.
func (s sweep) flanks(m *seam, cells, line, place, smallSide int) (small, large []flank) {
	var sides [2][sideLines]flank
	for i := range sideLines {
		back := i * (cells - 1) / (sideLines - 1)
		edge := place - back*m.aside/m.along
		sides[0][i], sides[1][i] = flank{line - back, edge - 2, -1}, flank{line - back, edge + s.blur + 1, 1} // a slanting seam may be a cell off
	}
	return sides[smallSide][:], sides[1-smallSide][:]
}

// alikeInOneUnit reports whether a belt on one side is as rough as that on the other, within a factor.
func (s sweep) alikeInOneUnit(small, large []flank, belt int, factor float64) bool {
	ratio := s.roughness(small, belt) / foot.SI / s.roughness(large, belt)
	return ratio > 1/factor && ratio < factor
}

// height returns that of the land so many cells from a flank, or NaN beyond the grid.
func (s sweep) height(from flank, cells int) float64 {
	place := from.place + cells*from.outward
	if place < 0 || place >= s.width {
		return math.NaN()
	}
	return s.Values[from.line*s.toLine+place*s.toPlace]
}

// roughness sums the steps from cell to cell in a belt, but for the largest quarter, which may be walls and ditches. It is NaN if a cell is missing.
func (s sweep) roughness(side []flank, belt int) (sum float64) {
	steps := make([]float64, 0, sideLines*beltPlaces)
	for _, from := range side {
		for i := range beltPlaces {
			cells := (belt*beltPlaces + i) * s.shortestSeam() / (2 * beltPlaces)
			steps = append(steps, math.Abs(s.height(from, cells+1)-s.height(from, cells)))
		}
	}
	slices.Sort(steps)
	for _, step := range steps[:len(steps)*3/4] {
		sum += step
	}
	return sum
}

// isNarrow reports whether a side soon comes most of the way back to the other's height, on most lines.
func (s sweep) isNarrow(side, other []flank) bool {
	narrow := 0
	for i, from := range side {
		own, step := s.height(from, 0), s.height(other[i], 0)-s.height(from, 0)
		for cells := range narrowestTile * s.shortestSeam() {
			if (s.height(from, cells)-own)/step > 0.75 {
				narrow++
				break
			}
		}
	}
	return 2*narrow > len(side)
}
