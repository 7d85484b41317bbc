package subgrid

import (
	"cmp"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const (
	// leastFlank is how far, in metres, the ground on both sides must stand above narrows.
	leastFlank = 0.5
	// A bar in a river's bed stands at most highestBar above its channel, and below most of the land that lies barsLand away. Both are in metres.
	highestBar, barsLand = 2, 100
	// widestNarrows, in faces, bounds the search. Nor are any over half as wide as the solver's cells, whose own faces hold those.
	widestNarrows = 8
)

// Narrows are a short line of low faces from one bank to another. It is straight or, across a slanting bank, turns once.
type narrows struct {
	faces []int   // see [hydro.Terrain.FaceBetween]
	flank float64 // the level of the lower bank
}

// A corner is the north-west one of a cell. It has four cells around it, so none lies on the terrain's edge.
type corner struct{ row, column int }

// sillsAt returns the levels at which water crosses the lowest and the highest of the four faces that meet at a corner.
func sillsAt(t *hydro.Terrain, c corner) (lowest, highest float64) {
	at := c.row*t.Columns + c.column
	above := at - t.Columns
	north, south, west, east := t.Sill(above-1, above), t.Sill(at-1, at), t.Sill(above-1, at-1), t.Sill(above, at)
	return min(north, south, west, east), max(north, south, west, east)
}

// findNarrows returns those that start in the row of a coarse cell.
func (l *Layout) findNarrows(cell, _ int) (found []narrows) {
	top, bottom, _, _ := l.block(cell)
	t, widest := l.fine, min(max(l.Size/2, 2), widestNarrows)
	for row := max(top, 1); row < bottom; row++ {
		for column := 1; column < t.Columns; column++ {
			from := corner{row, column}
			floor, flank := sillsAt(t, from)
			if flank <= floor+leastFlank {
				continue
			}
			banks := banksAt(t, from)
			for down := 0; banks != [2]bool{} && down <= min(widest, t.Rows-1-row); down++ {
				for right := max(down-widest, 1-column); right <= min(widest-down, t.Columns-1-column); right++ {
					to := corner{row + down, column + right}
					if _, other := sillsAt(t, to); (down > 0 || right > 0) && other > floor+leastFlank {
						found = append(found, narrowsBetween(t, from, to, min(flank, other))...)
					}
				}
			}
		}
	}
	return found
}

// banksAt reports, for water that flows along each axis, whether what stands at a corner is a wall or a crest across its way.
// The side of a valley is neither.
func banksAt(t *hydro.Terrain, c corner) [2]bool {
	top := c
	for _, near := range [...]corner{{c.row - 1, c.column - 1}, {c.row - 1, c.column}, {c.row, c.column - 1}} {
		if t.BedAt(near.row, near.column) > t.BedAt(top.row, top.column) {
			top = near
		}
	}
	if _, highest := sillsAt(t, c); highest > t.BedAt(top.row, top.column) {
		return [2]bool{true, true}
	}
	return [2]bool{t.CrestWidth(top.row, top.column, 0, 1) > 0, t.CrestWidth(top.row, top.column, 1, 0) > 0}
}

// narrowsBetween returns the sides of the rectangle that two corners span, if those are on banks and all the rest of it is low.
// That rules out a bend in one bank, which has high ground at a third corner.
func narrowsBetween(t *hydro.Terrain, from, to corner, flank float64) []narrows {
	left, right := min(from.column, to.column), max(from.column, to.column)
	for row := from.row; row <= to.row; row++ {
		for column := left; column <= right; column++ {
			if c := (corner{row, column}); c != from && c != to {
				if _, highest := sillsAt(t, c); highest+leastFlank >= flank {
					return nil
				}
			}
		}
	}
	line := func(row, column int) narrows {
		n := narrows{flank: flank}
		for r := from.row; r < to.row; r++ {
			n.faces = append(n.faces, 2*(r*t.Columns+column-1))
		}
		for c := left; c < right; c++ {
			n.faces = append(n.faces, 2*((row-1)*t.Columns+c)+1)
		}
		return n
	}
	first := line(from.row, to.column)
	height := flank - t.Sill(cellsOf(t, first.faces[0]))
	if isBar := height < highestBar && liesInAHollow(t, from, flank); isBar || height <= leastFlank {
		return nil
	}
	crosses := func(c corner) bool {
		banks := banksAt(t, c)
		return banks[0] && from.row < to.row || banks[1] && left < right
	}
	switch {
	case !crosses(from) || !crosses(to):
		return nil
	case from.row == to.row || left == right:
		return []narrows{first}
	}
	return []narrows{first, line(to.row, from.column)}
}

// cellsOf returns the two that share a face.
func cellsOf(t *hydro.Terrain, face int) (near, far int) {
	return face / 2, face/2 + [...]int{1, t.Columns}[face%2]
}

// liesInAHollow reports whether most of the land around a corner is above a level.
// Every flood drowns a bar there, and parting the cells at its gaps would only roughen the river.
func liesInAHollow(t *hydro.Terrain, c corner, level float64) bool {
	far, higher := max(int(barsLand/t.CellSize), 1), 0
	for i := range 9 {
		if bed := t.BedAt(c.row+far*(i/3-1), c.column+far*(i%3-1)); i != 4 && bed < hydro.Wall {
			higher += cmp.Compare(bed, level)
		}
	}
	return higher >= 0
}
