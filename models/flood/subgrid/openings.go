package subgrid

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// An opening is a gap in a bank that has no sill, and is no wider than the solver's cells. It may lie inside one of
// them, and then passes between 0.8 and 1.8 times its flow. The land behind it is where people build.

// leadsOn is how many cells the ground must go on for, on both sides of an opening. Where two banks meet it does not.
const leadsOn = 4

// floodsOpening reports whether the rarest pilot flood comes near one, for cells of a size.
func (t *truth) floodsOpening(size int) bool {
	terrain := &t.site.River.Terrain
	apart := probesApart(terrain)
	for probe, plot := range t.site.Plots {
		top, left := plot.Cell/terrain.Columns/apart*apart, plot.Cell%terrain.Columns/apart*apart
		for i := 0; i < apart*apart && t.depths[pilots-1][probe] > 0; i++ {
			if row, column := top+i/apart, left+i%apart; besideBank(terrain, row, column) && partsGround(terrain, row, column, size-1) {
				return true
			}
		}
	}
	return false
}

// isBank reports whether a cell is on a crest that stands over a level.
func isBank(t *hydro.Terrain, row, column int, level float64) bool {
	bed := t.BedAt(row, column)
	return bed < hydro.Wall && bed > level+hydro.LeastCrest && t.CrestWidth(row, column, 0, 1)+t.CrestWidth(row, column, 1, 0) > 0
}

// besideBank reports whether a cell is at the foot of one.
func besideBank(t *hydro.Terrain, row, column int) bool {
	over := func(w way) bool { return isBank(t, row+int(w.down), column+int(w.right), t.BedAt(row, column)) }
	return slices.ContainsFunc(sides[:], over) && !isBank(t, row, column, -hydro.Wall)
}

var sides = [...]way{{0, 1}, {1, 0}, {0, -1}, {-1, 0}}

// partsGround reports whether a plug over a cell, and so many on each side of it, would cut the ground around it in two.
func partsGround(t *hydro.Terrain, row, column, plug int) bool {
	type offset struct{ down, right int }
	from := func(o offset) int { return max(o.down, -o.down, o.right, -o.right) }
	level, edge := t.BedAt(row, column), plug+leadsOn
	// Water spreads from the cell. Each time that it leaves the plug for new ground, it fills all of that first.
	seen, inside, parts := map[offset]bool{{}: true}, []offset{{}}, 0
	var spread func(o offset) (far bool)
	spread = func(o offset) (far bool) {
		for _, w := range sides {
			next := offset{o.down + int(w.down), o.right + int(w.right)}
			if seen[next] || from(next) > edge || isBank(t, row+next.down, column+next.right, level) {
				continue
			}
			seen[next] = true
			switch {
			case from(next) <= plug:
				inside = append(inside, next)
			case from(o) > plug:
				far = spread(next) || far
			case spread(next):
				parts++
			}
		}
		return far || from(o) == edge
	}
	for i := 0; i < len(inside); i++ {
		spread(inside[i])
	}
	return parts > 1
}
