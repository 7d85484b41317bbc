package hydro

// gaugedTiles is how many tiles the grid is cut into along each side, and leastTile the fewest cells along one.
// A tile's mean depth shows land that is filling, and hardly a ripple, or a trickle into a pit.
const gaugedTiles, leastTile = 16, 4

// A gauge reads the depth of the water near a cell.
type gauge struct {
	cell  int
	depth float64
}

// readGauges returns the mean depth in each tile, and the depth at each end of a breach or a culvert, which may fill less land than a tile.
func (f *Flood) readGauges() (gauges []gauge) {
	t := &f.river.Terrain
	width, height := max((t.Columns+gaugedTiles-1)/gaugedTiles, leastTile), max((t.Rows+gaugedTiles-1)/gaugedTiles, leastTile)
	for top := 0; top < t.Rows; top += height {
		for left := 0; left < t.Columns; left += width {
			bottom, right, sum := min(top+height, t.Rows), min(left+width, t.Columns), 0.0
			for row := top; row < bottom; row++ {
				for _, depth := range f.highest[t.place(row*t.Columns+left):][:right-left] {
					sum += float64(positive(depth))
				}
			}
			gauges = append(gauges, gauge{(top+bottom)/2*t.Columns + (left+right)/2, sum / float64(width*height)})
		}
	}
	atEnds := func(l Link) { gauges = append(gauges, gauge{l.From, f.Depth(l.From)}, gauge{l.To, f.Depth(l.To)}) }
	for _, breach := range f.river.Breaches {
		atEnds(breach.Links[0])
	}
	for _, culvert := range f.river.Culverts {
		atEnds(culvert.Link)
	}
	return gauges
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
