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
)

// A seam is a stretch of a line between cells, where one side could be the other in another unit.
type seam struct {
	first, cells, gap int
	// These are sums over its cells: of the step, and of what is left of that in one unit.
	step, stepSquared, misfitSquared float64
}

// fitsUnit reports whether the unit explains the step far better than a step of one height would.
func (s seam) fitsUnit() bool {
	return s.misfitSquared < (s.stepSquared-float64(s.step*s.step)/float64(s.cells))/4
}

func (s surface) checkSeams() error {
	shortest := max(shortestSeamCells, int(shortestSeamMetres/s.cellMetres))
	// Each line between columns, and the one between rows, may have its small side before it or after it.
	betweenColumns := make([][2]seam, s.Columns)
	for row := range s.Rows {
		var betweenRows [2]seam
		for column := range s.Columns {
			cell := row*s.Columns + column
			for side := range 2 {
				found := -1
				if column >= 2 && column+1 < s.Columns {
					found = s.extend(&betweenColumns[column][side], cell-1+side, 1-2*side, shortest)
				}
				if found < 0 && row >= 2 && row+1 < s.Rows {
					found = s.extend(&betweenRows[side], cell-(1-side)*s.Columns, (1-2*side)*s.Columns, shortest)
				}
				if found >= 0 {
					return fmt.Errorf("from row %d, column %d to row %d, column %d, the heights on one side of a straight line are 0.3048 times those on the other, "+
						"as if a tile were in metres and the next in feet; convert one of them", 1+found/s.Columns, 1+found%s.Columns, 1+row, 1+column)
				}
			}
		}
	}
	return nil
}

// extend adds the step from a cell to the one at cell+across. It returns the seam's first cell once that is evident, or else -1.
func (s surface) extend(along *seam, cell, across, shortest int) int {
	small, large := s.Values[cell], s.Values[cell+across]
	step, misfit := math.Abs(large-small), math.Abs(large-small/foot.SI)
	fits := s.unit.toSI(step) > leastSeamStep && misfit < step/3 &&
		math.Abs(s.Values[cell-across]-small) < step/3 && math.Abs(s.Values[cell+2*across]-large) < step/2 // or it is a slope, or a thin wall
	if !fits {
		if along.gap++; along.cells > 0 && along.gap > longestSeamGap {
			*along = seam{}
		}
		return -1
	}
	if along.cells == 0 {
		along.first = cell
	}
	along.cells, along.gap = along.cells+1, 0
	along.step, along.stepSquared, along.misfitSquared = along.step+step, along.stepSquared+float64(step*step), along.misfitSquared+float64(misfit*misfit)
	if along.cells >= shortest && along.fitsUnit() {
		return along.first
	}
	return -1
}
