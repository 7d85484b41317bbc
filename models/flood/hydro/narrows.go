package hydro

import "cmp"

const (
	// LeastFlank is how far, in metres, the ground on both sides must stand above narrows.
	LeastFlank = 0.5
	// Narrows are at most widestGap metres wide. mostNarrowFaces bounds the search on small cells.
	widestGap, mostNarrowFaces = 100, 16
	// A bar in a river's bed stands at most highestBar above its channel, and below most of the land that lies barsLand away. Both are in metres.
	highestBar, barsLand = 2, 100
)

// Narrows are a short line of low faces from one bank to another, with far wider water on both sides.
// The line is straight or, across a slanting bank, turns once.
type Narrows struct {
	Faces []int   // see [Terrain.FaceBetween]
	Flank float64 // the level of the lower bank
	Slant float64 // as Face.Crest
}

// A corner is the north-west one of a cell. It has four cells around it, so none lies on the terrain's edge.
type corner struct{ row, column int }

// sillsAt returns levels below and above those at which water crosses the four faces that meet at a corner.
func (t *Terrain) sillsAt(c corner) (lowest, highest float64) {
	at := c.row*t.Columns + c.column
	above := at - t.Columns
	a, b, d, e := t.Bed[above-1], t.Bed[above], t.Bed[at-1], t.Bed[at]
	lowest, highest = lower(lower(a, b), lower(d, e)), higher(higher(a, b), higher(d, e))
	if len(t.Weirs) > 0 && len(t.WeirsAmong(2*above-2, 2*above+2))+len(t.WeirsAmong(2*at-2, 2*at-1)) > 0 {
		highest = max(t.Sill(above-1, above), t.Sill(at-1, at), t.Sill(above-1, at-1), t.Sill(above, at))
	}
	return lowest, highest
}

func (t *Terrain) findNarrows() (found []Narrows) {
	widest := min(max(int(widestGap/t.CellSize), 1), mostNarrowFaces)
	for row := 1; row < t.Rows; row++ {
		for column := 1; column < t.Columns; column++ {
			from := corner{row, column}
			floor, flank := t.sillsAt(from)
			if flank <= floor+LeastFlank || t.banksAt(from) == [2]bool{} {
				continue
			}
			for down := range min(widest, t.Rows-1-row) + 1 {
				for right := max(down-widest, 1-column); right <= min(widest-down, t.Columns-1-column); right++ {
					to := corner{row + down, column + right}
					if _, other := t.sillsAt(to); (down > 0 || right > 0) && other > floor+LeastFlank {
						found = append(found, t.narrowsBetween(from, to, lower(flank, other))...)
					}
				}
			}
		}
	}
	return found
}

// banksAt reports, for water that flows along each axis, whether what stands at a corner is a wall or a crest across its way.
// The side of a valley is neither.
func (t *Terrain) banksAt(c corner) [2]bool {
	top := c
	for _, near := range [...]corner{{c.row - 1, c.column - 1}, {c.row - 1, c.column}, {c.row, c.column - 1}} {
		if t.BedAt(near.row, near.column) > t.BedAt(top.row, top.column) {
			top = near
		}
	}
	if _, highest := t.sillsAt(c); highest > t.BedAt(top.row, top.column) {
		return [2]bool{true, true}
	}
	return [2]bool{t.CrestWidth(top.row, top.column, 0, 1) > 0, t.CrestWidth(top.row, top.column, 1, 0) > 0}
}

// narrowsBetween returns the sides of the rectangle that two corners span, if those are on banks and all the rest of it is low.
// That rules out a bend in one bank, which has high ground at a third corner.
func (t *Terrain) narrowsBetween(from, to corner, flank float64) []Narrows {
	left, right := min(from.column, to.column), max(from.column, to.column)
	for row := from.row; row <= to.row; row++ {
		for column := left; column <= right; column++ {
			if c := (corner{row, column}); c != from && c != to {
				if _, highest := t.sillsAt(c); highest+LeastFlank >= flank {
					return nil
				}
			}
		}
	}
	across := heading{to.row - from.row, to.column - from.column}
	line := func(row, column int) Narrows {
		n := Narrows{Flank: flank, Slant: float64(across.faces()*across.faces()) / float64(across.down*across.down+across.right*across.right)}
		for r := from.row; r < to.row; r++ {
			n.Faces = append(n.Faces, 2*(r*t.Columns+column-1)+eastward)
		}
		for c := left; c < right; c++ {
			n.Faces = append(n.Faces, 2*((row-1)*t.Columns+c)+southward)
		}
		return n
	}
	first := line(from.row, to.column)
	height := flank - t.Sill(t.CellsOf(first.Faces[0]))
	if isBar := height < highestBar && t.liesInAHollow(from, flank); isBar || height <= LeastFlank {
		return nil
	}
	crosses := func(c corner) bool {
		banks := t.banksAt(c)
		return banks[eastward] && from.row < to.row || banks[southward] && left < right
	}
	switch {
	case !crosses(from) || !crosses(to):
		return nil
	case !t.opensOut(first, across, heading{across.right, -across.down}) || !t.opensOut(first, across, heading{-across.right, across.down}):
		return nil
	case from.row == to.row || left == right:
		return []Narrows{first}
	}
	return []Narrows{first, line(to.row, from.column)}
}

// liesInAHollow reports whether most of the land around a corner is above a level. Every flood drowns a bar there.
func (t *Terrain) liesInAHollow(c corner, level float64) bool {
	far, above := max(int(barsLand/t.CellSize), 1), 0
	for i := range 9 {
		if bed := t.BedAt(c.row+far*(i/3-1), c.column+far*(i%3-1)); i != 4 && bed < Wall {
			above += cmp.Compare(bed, level)
		}
	}
	return above >= 0
}

// A heading is a direction on the grid.
type heading struct{ down, right int }

func (h heading) faces() int { return max(h.down, -h.down) + max(h.right, -h.right) }

// opensOut reports whether water that leaves some narrows one way soon has over three times their width, at a third of their height.
// Only then is it nearly still before it comes to them. A river between two levees, or in a deep channel, is not.
// It must stay so wide for over twice their width, since water runs straight across a side street.
func (t *Terrain) opensOut(n Narrows, across, away heading) bool {
	width := len(n.Faces)
	near, far := t.CellsOf(n.Faces[width/2])
	level := n.Flank
	for _, face := range n.Faces {
		level = lower(level, (float64(2*t.Sill(t.CellsOf(face)))+n.Flank)/3)
	}
	for _, start := range [...]int{near, far} {
		wide := 0
		for _, cell := range t.walk(start, away, level, int(widestCrest/t.CellSize)+3*width) {
			if len(t.walk(cell, across, level, 3*width))+len(t.walk(cell, heading{-across.down, -across.right}, level, 3*width)) < 3*width {
				wide = 0
			} else if wide++; wide > 2*width {
				return true
			}
		}
	}
	return false
}

// walk returns up to so many cells that follow one on a heading, while water at a level can go from each to the next.
func (t *Terrain) walk(cell int, h heading, level float64, most int) (cells []int) {
	row, column, rows := cell/t.Columns, cell%t.Columns, 0
	for step := 1; step <= most; step++ {
		if (2*step*max(h.down, -h.down)+h.faces())/(2*h.faces()) > rows {
			row, rows = row+cmp.Compare(h.down, 0), rows+1
		} else {
			column += cmp.Compare(h.right, 0)
		}
		next := row*t.Columns + column
		if t.BedAt(row, column) >= Wall || t.Sill(cell, next) >= level {
			break
		}
		cell, cells = next, append(cells, next)
	}
	return cells
}
