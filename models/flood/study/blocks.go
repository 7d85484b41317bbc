package study

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// Urban modellers raise buildings in the terrain, so that water flows around them. The cell
// under such a building is its roof, or has no data, and its water stands at the foot of its walls.
const (
	// A wall drops by leastWall metres within one cell, and more steeply than wallSlope, which land seldom does all round.
	leastWall, wallSlope = 1, 0.25
	// longestRoof, in metres from a building's place, takes in a row of houses or a warehouse.
	longestRoof = 200
)

func wallHeight(t *hydro.Terrain) float64 { return max(leastWall, wallSlope*t.CellSize) }

// opensEastward reports whether no wall lies that way within a roof's length. It spares most buildings the whole search.
func opensEastward(t *hydro.Terrain, cell int) bool {
	end := cell + min(int(longestRoof/t.CellSize)+1, t.Columns-1-cell%t.Columns)
	for wall := wallHeight(t); cell < end; cell++ {
		if next := t.Bed[cell+1]; next >= hydro.Wall || next <= t.Bed[cell]-wall {
			return false
		}
	}
	return true
}

// footOfBlock returns the nearest ground below the block that a cell is part of, or that cell if it is part of none.
func (l *loader) footOfBlock(t *hydro.Terrain, start int) int {
	return l.footAmong(t, start, func(int) bool { return true })
}

// footAmong is footOfBlock where only some of the ground will do.
func (l *loader) footAmong(t *hydro.Terrain, start int, usable func(cell int) bool) int {
	wall, foot := wallHeight(t), start
	if opensEastward(t, start) {
		return start
	}
	seen := map[int]bool{start: true}
	var drops []int
	for roof := []int{start}; len(roof) > 0; { // depth first, which soon leaves open land
		cell := roof[len(roof)-1]
		roof = roof[:len(roof)-1]
		column, row := cell%t.Columns, cell/t.Columns
		if column == 0 || row == 0 || column == t.Columns-1 || row == t.Rows-1 || l.apart(cell, start)*t.CellSize > longestRoof {
			return start
		}
		for _, near := range [...]int{cell - t.Columns, cell + t.Columns, cell - 1, cell + 1} {
			switch {
			case seen[near] || t.Bed[near] >= hydro.Wall && t.Bed[cell] < hydro.Wall:
			case t.Bed[near] <= t.Bed[cell]-wall:
				drops = append(drops, near)
			default:
				seen[near], roof = true, append(roof, near)
			}
		}
	}
	nearest := math.Inf(1)
	for _, cell := range drops {
		if apart := l.apart(cell, start); !seen[cell] && t.Bed[cell] <= t.Bed[start]-wall && apart < nearest && usable(cell) {
			nearest, foot = apart, cell
		}
	}
	if foot == start {
		return start
	}
	// That may be a cell which the wall only crosses, or a lower roof.
	for cell := range around(l.Frame, foot) {
		if t.Bed[cell] < t.Bed[foot]-wall/10 && usable(cell) {
			foot = cell
		}
	}
	return l.footAmong(t, foot, usable)
}
