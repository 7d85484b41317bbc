package hydro

import "math"

// NearestLevel returns that of the water in the wet cell nearest to one, or Wall if none is wet.
func (t *Terrain) NearestLevel(cell int, depth func(cell int) float64) float64 {
	column, row := cell%t.Columns, cell/t.Columns
	level, least := float64(Wall), math.MaxInt // the square of its distance
	look := func(across, down int) {
		x, y, square := column+across, row+down, across*across+down*down
		if x < 0 || x >= t.Columns || y < 0 || y >= t.Rows || square >= least {
			return
		}
		if water := depth(y*t.Columns + x); water > 0 {
			level, least = t.Bed[y*t.Columns+x]+water, square
		}
	}
	for reach := 0; reach < max(t.Columns, t.Rows) && reach*reach < least; reach++ {
		for along := -reach; along <= reach; along++ {
			look(along, -reach)
			look(along, reach)
			look(-reach, along)
			look(reach, along)
		}
	}
	return level
}
