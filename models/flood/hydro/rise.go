package hydro

import "slices"

// gaugedTiles is how many tiles the grid is cut into along each side, and leastTile the fewest cells along one.
// A tile's mean depth shows land that is filling, and hardly a ripple, or a trickle into a pit.
const gaugedTiles, leastTile = 16, 4

const calmSeconds = 60

// A gauge reads the depth of the water near a cell.
type gauge struct {
	cell  int
	depth float64
}

func (t *Terrain) tileSize() (columns, rows int) {
	return max((t.Columns+gaugedTiles-1)/gaugedTiles, leastTile), max((t.Rows+gaugedTiles-1)/gaugedTiles, leastTile)
}

// readGauges returns the mean depth in each tile, and the depth at each end of a breach or a culvert, which may fill less land than a tile.
func (f *Flood) readGauges() (gauges []gauge) {
	t := &f.river.Terrain
	width, height := t.tileSize()
	for top := 0; top < t.Rows; top += height {
		for left := 0; left < t.Columns; left += width {
			bottom, right := min(top+height, t.Rows), min(left+width, t.Columns)
			gauges = append(gauges, gauge{cell: (top+bottom)/2*t.Columns + (left+right)/2})
		}
	}
	across := (t.Columns + width - 1) / width
	for cell, depth := range f.Wet {
		gauges[cell/t.Columns/height*across+cell%t.Columns/width].depth += depth
	}
	for i := range gauges {
		gauges[i].depth /= float64(width * height)
	}
	for _, links := range slices.Concat(f.structures.breaches, f.structures.culverts) {
		for _, e := range [...]end{links[0].from, links[0].to} {
			if f.river.Steady {
				gauges = append(gauges, gauge{e.cell, e.calm})
			} else {
				gauges = append(gauges, gauge{e.cell, f.Depth(e.cell)})
			}
		}
	}
	return gauges
}

// stillWells follows the depths at a link's ends for a step, as a gauge's stilling well does. A cell that a large flow pours into can flicker.
func (s *solver) stillWells(l *link) {
	for _, e := range [...]*end{&l.from, &l.to} {
		e.calm += float64((float64(positive(s.depth[e.at])) - e.calm) * lower(s.dt/calmSeconds, 1))
	}
}

// measureRise compares the gauges with their readings of some seconds ago.
func (f *Flood) measureRise(before []gauge, seconds float64) {
	f.Rising, f.RisingAt = 0, 0
	for i, now := range f.readGauges() {
		if rise := (now.depth - before[i].depth) * 3600 / seconds; rise > f.Rising {
			f.Rising, f.RisingAt = rise, now.cell
		}
	}
}
