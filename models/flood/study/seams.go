package study

import (
	"fmt"
	"math"
)

// On low land, a tile in another unit leaves no empty band of heights. But its edge is a straight step, across which
// the heights keep the ratio of a foot to a metre while they rise and fall together. A wall or a quay has a level
// top, or one that keeps its height above the ground.
const (
	// A seam is longer than a building, in cells and in metres.
	shortestSeamCells, shortestSeamMetres = 12, 150
	// leastSeamStep, in metres, is more than a kerb.
	leastSeamStep = 0.3
	// A seam may be hidden for so many cells, where it crosses a bank or the datum.
	longestSeamGap = 2
	// Resampling may leave so many cells of any height between its sides.
	widestBlur = 2
)

// A seam is a stretch of a line across the grid, where one side could be the other in another unit.
type seam struct {
	first, cells, gap int
	// These are sums over its cells: of the step, and of what is left of that in one unit.
	step, stepSquared, misfitSquared float64
	// And these of how far along it a cell is, of that squared, and of that times the step.
	far, farSquared, farStep float64
	// The step changed by at most jump from one cell to the next.
	lastStep, jump float64
	// It has gone so many cells along and aside. A straight line from its start through every cell has a slope between these two.
	along, aside int
	least, most  float64
	slants       bool
}

// spread returns the sum of the squares that a step of one height would leave.
func (s seam) spread() float64 { return s.stepSquared - float64(s.step*s.step)/float64(s.cells) }

// variesTogether reports whether the unit explains the step far better than a step of one height would.
func (s seam) variesTogether() bool { return s.misfitSquared < s.spread()/4 }

// fitsUnit reports whether it does that, and better than a step that grows evenly, as a channel's bank may.
// Slanting lines are so many that some join the walls of two blocks, so there it must also beat a step of two heights.
func (s seam) fitsUnit() bool {
	cells := float64(s.cells)
	spread := s.spread()
	trend := s.farStep - float64(s.far*s.step)/cells
	uneven := spread - float64(trend*trend)/(s.farSquared-float64(s.far*s.far)/cells)
	return s.variesTogether() && s.misfitSquared < uneven && (!s.slants || s.misfitSquared < spread-float64(s.jump*s.jump*cells/4))
}

func (s surface) checkSeams() error {
	var sweeps []sweep
	for blur := range 1 + widestBlur {
		sweeps = append(sweeps, sweep{s, s.Rows, s.Columns, s.Columns, 1, blur}, sweep{s, s.Columns, s.Rows, 1, s.Columns, blur})
	}
	likely := likelySeams{}
	for _, sweep := range sweeps {
		if first, last, found := sweep.findSeam(likely); found {
			return s.seamError(first, last)
		}
	}
	if first, found := likely.corner(s); found {
		return s.seamError(first, likely[first])
	}
	return nil
}

func (s surface) seamError(first, last int) error {
	return fmt.Errorf("from row %d, column %d to row %d, column %d, the heights on one side of a straight line are 0.3048 times those on the other, "+
		"as if a tile were in metres and the next in feet; "+
		"list the tiles in terrain.tiles, each with its elevation_unit, or this grid alone if the land is really so", 1+first/s.Columns, 1+first%s.Columns, 1+last/s.Columns, 1+last%s.Columns)
}

// A sweep goes through the rows or the columns, and follows the seams that cross them.
type sweep struct {
	surface
	lines, width    int
	toLine, toPlace int // from a cell to the next
	blur            int // cells between the sides
}

func (s surface) shortestSeam() int {
	return max(shortestSeamCells, int(shortestSeamMetres/s.cellMetres))
}

// findSeam returns one that is sure by itself, and notes any that are only likely.
func (s sweep) findSeam(likely likelySeams) (first, last int, found bool) {
	// The edge before each place may have its small side before it or after it.
	before, now := make([][2]seam, s.width), make([][2]seam, s.width)
	for line := range s.lines {
		for place := 2; place+s.blur+1 < s.width; place++ {
			for side := range 2 {
				cell := line*s.toLine + (place-1+side*(1+s.blur))*s.toPlace
				step, misfit, fits := s.stepAt(cell, (1-2*side)*s.toPlace)
				next := &now[place][side]
				if !fits && next.cells+before[place-1][side].cells+before[place][side].cells+before[place+1][side].cells == 0 {
					continue // as nearly everywhere
				}
				*next = longestInto(before, place, side, fits)
				if next.gap++; !fits {
					continue
				}
				if next.cells == 0 {
					*next = seam{first: cell, least: -1, most: 1}
				}
				next.add(step, misfit)
				if s.blur == 0 && next.cells >= s.shortestSeam() && next.fitsUnit() || s.partsTwoUnits(next, line, place, side) {
					return next.first, cell, true
				}
				if s.isLikely(next, line, place, side) {
					likely[next.first] = max(likely[next.first], cell)
				}
			}
		}
		before, now = now, before
	}
	return 0, 0, false
}

// longestInto returns the longest seam of the line before that can go on at a place, or none.
func longestInto(before [][2]seam, place, side int, fits bool) (longest seam) {
	for _, aside := range [...]int{0, -1, 1} {
		if from := &before[place-aside][side]; from.cells > longest.cells && (fits || from.gap < longestSeamGap) {
			if moved, straight := from.moved(aside); straight {
				longest = moved
			}
		}
	}
	return longest
}

func (s seam) moved(aside int) (_ seam, straight bool) {
	s.along, s.aside, s.slants = s.along+1, s.aside+aside, s.slants || aside != 0
	s.least, s.most = max(s.least, float64(s.aside-1)/float64(s.along)), min(s.most, float64(s.aside+1)/float64(s.along))
	return s, s.least < s.most
}

func (s *seam) add(step, misfit float64) {
	if s.cells > 0 && step == s.lastStep { // as on a grid that was put on smaller cells, which adds no evidence
		s.gap = 0
		return
	} else if s.cells > 0 {
		s.jump = max(s.jump, math.Abs(step-s.lastStep))
	}
	s.cells, s.gap, s.lastStep = s.cells+1, 0, step
	far := float64(s.along)
	s.far, s.farSquared, s.farStep = s.far+far, s.farSquared+float64(far*far), s.farStep+float64(far*step)
	s.step, s.stepSquared, s.misfitSquared = s.step+step, s.stepSquared+float64(step*step), s.misfitSquared+float64(misfit*misfit)
}

// stepAt returns the step from a cell to the seam's other side, and what is left of it in one unit.
func (s sweep) stepAt(cell, across int) (step, misfit float64, fits bool) {
	other := cell + (1+s.blur)*across
	small, large := s.Values[cell], s.Values[other]
	step, misfit = math.Abs(large-small), math.Abs(large-small/foot.SI)
	return step, misfit, s.unit.toSI(step) > leastSeamStep && misfit < step/3 &&
		math.Abs(s.Values[cell-across]-small) < step/3 && math.Abs(s.Values[other+across]-large) < step/2 // or it is a slope, or a thin wall
}
