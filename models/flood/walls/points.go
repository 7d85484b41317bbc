package walls

import (
	"cmp"
	"math"
	"slices"
)

// A surveyed levee's points come in any order. So each is joined to its nearest neighbour in every
// direction, among those in the cells that touch its own. Wider gaps are openings.

// Points that are closer than finestStep, in cells, add only work. A cell has over mostMarks only if they are a band, and no row.
const finestStep, mostMarks = 1.0 / 16, 24

// Mark is a listed point of a levee.
type Mark struct {
	Point
	*Levee
}

func (p Point) cell() [2]int { return [2]int{int(math.Floor(p.X)), int(math.Floor(p.Y))} }

// Join returns the pieces between some levees' marks, and the marks that are joined to none.
// The end of one levee is joined to another as to itself, so a wall may come in sections.
func Join(marks []Mark) (pieces []Piece, alone []Mark) {
	marks = thinned(marks)
	joined := map[Mark][]Mark{}
	for _, pair := range neighbouringPairs(marks) {
		a, b := pair[0], pair[1]
		bothGoOn := a.Levee != b.Levee && len(joined[a]) > 1 && len(joined[b]) > 1
		if bothGoOn || areSideBySide(a, b, joined) {
			continue
		}
		joined[a], joined[b] = append(joined[a], b), append(joined[b], a)
		if middle := a.towards(b.Point, 0.5); a.Levee == b.Levee {
			pieces = append(pieces, Piece{a.Point, b.Point, a.Levee})
		} else if a.Point != b.Point {
			pieces = append(pieces, Piece{a.Point, middle, a.Levee}, Piece{middle, b.Point, b.Levee})
		}
	}
	return pieces, slices.DeleteFunc(marks, func(m Mark) bool { return len(joined[m]) > 0 })
}

// thinned returns some of the marks, whatever their order: those of a levee in one cell are few, and at least finestStep apart.
func thinned(marks []Mark) (kept []Mark) {
	type group struct {
		levee *Levee
		cell  [2]int
	}
	var order []group
	groups := map[group][]Mark{}
	for _, m := range slices.SortedStableFunc(slices.Values(marks), func(a, b Mark) int { return cmp.Or(cmp.Compare(a.X, b.X), cmp.Compare(a.Y, b.Y)) }) {
		g := group{m.Levee, m.cell()}
		if groups[g] = append(groups[g], m); len(groups[g]) == 1 {
			order = append(order, g)
		}
	}
	for _, g := range order {
		few := apart(groups[g], finestStep)
		for step := 2 * finestStep; len(few) > mostMarks; step *= 2 {
			few = apart(few, step)
		}
		kept = append(kept, few...)
	}
	return kept
}

func apart(marks []Mark, step float64) (kept []Mark) {
	for _, m := range marks {
		if !slices.ContainsFunc(kept, func(other Mark) bool { return m.Distance(other.Point) < step }) {
			kept = append(kept, m)
		}
	}
	return kept
}

// neighbouringPairs returns each mark with its nearest, then with the nearest of those that do not
// lie beyond that one, and so on. The closest pairs come first.
func neighbouringPairs(marks []Mark) (pairs [][2]Mark) {
	inCell, paired := map[[2]int][]Mark{}, map[[2]Mark]bool{}
	for _, m := range marks {
		inCell[m.cell()] = append(inCell[m.cell()], m)
	}
	for _, at := range marks {
		var near []Mark
		for i, home := 0, at.cell(); i < 9; i++ {
			near = append(near, inCell[[2]int{home[0] + i%3 - 1, home[1] + i/3 - 1}]...)
		}
		for near = slices.DeleteFunc(near, func(m Mark) bool { return m == at }); len(near) > 0; {
			next := slices.MinFunc(near, func(a, b Mark) int { return cmp.Compare(at.Distance(a.Point), at.Distance(b.Point)) })
			if !paired[[2]Mark{next, at}] {
				pairs, paired[[2]Mark{at, next}] = append(pairs, [2]Mark{at, next}), true
			}
			near = slices.DeleteFunc(near, func(m Mark) bool { return m == next || next.Distance(m.Point) < at.Distance(m.Point) })
		}
	}
	slices.SortStableFunc(pairs, func(a, b [2]Mark) int { return cmp.Compare(a[0].Distance(a[1].Point), b[0].Distance(b[1].Point)) })
	return pairs
}

// areSideBySide reports whether two marks are in rows that run on together, as the walls of a narrow river's banks do. To join them would dam it.
func areSideBySide(a, b Mark, joined map[Mark][]Mark) bool {
	across := b.minus(a.Point)
	for _, aside := range [...]Point{{across.Y, -across.X}, {-across.Y, across.X}} {
		if a.Point != b.Point && runsOn(a, aside, joined) && runsOn(b, aside, joined) {
			return true
		}
	}
	return false
}

// runsOn reports whether a row goes from a mark in about a direction, for twice that one's length and at least a cell.
func runsOn(from Mark, way Point, joined map[Mark][]Mark) bool {
	length, seen := way.Distance(Point{}), map[Mark]bool{from: true}
	for queue := []Mark{from}; len(queue) > 0; queue = queue[1:] {
		for _, next := range joined[queue[0]] {
			ahead, aside := next.minus(from.Point).dot(way)/length, math.Abs(next.minus(from.Point).cross(way))/length
			if seen[next] || ahead <= 0 || aside > ahead+finestStep {
				continue
			}
			if ahead >= max(2*length, 1) {
				return true
			}
			seen[next], queue = true, append(queue, next)
		}
	}
	return false
}

// ToCellsSides lengthens each end of some pieces between centres by half a step, since they stand for whole cells.
func ToCellsSides(pieces []Piece) []Piece {
	n := newNetwork(pieces)
	for _, end := range n.ends() {
		last := n.pieces[n.at[end][0]]
		pieces = append(pieces, Piece{end, end.towards(last.From.plus(last.To).minus(end), -0.5), last.Levee})
	}
	return pieces
}
