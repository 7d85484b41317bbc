package study

import (
	"cmp"
	"maps"
	"slices"
)

// A surveyed levee's points say where it runs within its cells, but come in any order. So each is joined to its
// nearest neighbour in every direction, among those in the cells that touch its own. Wider gaps are openings.

// These are shares of a cell. Closer points add only work, and a point so near a centre just names its cell.
const finestStep, nearCentre = 1.0 / 16, 1.0 / 50

// joinPoints adds the lines between a levee's neighbouring points to the earthworks, and returns the cells that they pass through.
func (l *loader) joinPoints(points map[int][]point) (cells []int) {
	for cell := range points {
		points[cell] = thinned(points[cell], finestStep*l.Frame.CellSize)
	}
	l.built.sections = append(l.built.sections, points)
	for _, cell := range slices.Sorted(maps.Keys(points)) {
		near := l.pointsAround(cell, points)
		for _, at := range points[cell] {
			for _, to := range neighbours(at, near) {
				if l.namesItsCell(at) && l.namesItsCell(to) {
					continue
				}
				line := lineBetween(at, to)
				along, _ := l.cellsAlong(line) // both are on the terrain
				cells, l.built.joins[cell] = append(cells, along...), append(l.built.joins[cell], line)
			}
		}
		l.built.named[cell] = l.built.joins[cell] == nil
	}
	return cells
}

// joinSections joins each end of a listed levee to the nearest point of another, in a cell that touches its own.
// That raises no cell. Unless it goes straight on, it is no dam either, since the two may be the walls of a river's banks.
func (l *loader) joinSections() {
	for i, points := range l.built.sections {
		for cell := range points {
			var others []point
			for j, other := range l.built.sections {
				if j != i {
					others = append(others, l.pointsAround(cell, other)...)
				}
			}
			if len(others) == 0 {
				continue
			}
			for _, at := range points[cell] {
				own, to := neighbours(at, l.pointsAround(cell, points)), nearestTo(at, others)
				switch {
				case len(own) > 1 || l.namesItsCell(at) && l.namesItsCell(to):
				case nextInRow(at, append(own, to)) != nil:
					l.built.joins[cell] = append(l.built.joins[cell], lineBetween(at, to))
				default:
					l.built.joints[cell] = append(l.built.joints[cell], lineBetween(at, to))
				}
			}
		}
	}
}

func (l *loader) pointsAround(cell int, points map[int][]point) (near []point) {
	for beside := range around(l.Frame, cell) {
		near = append(near, points[beside]...)
	}
	return near
}

func (l *loader) namesItsCell(p point) bool {
	cell, _ := l.cellAt(p)
	return p.distance(l.centreOf(cell)) < nearCentre*l.Frame.CellSize
}

// crossesAny reports whether the way between two points meets one of the lines between listed points.
func (l *loader) crossesAny(lines linesByCell, from, to point) bool {
	if len(lines) == 0 {
		return false
	}
	way, _ := l.cellsAlong(lineBetween(from, to)) // a point off the terrain is refused elsewhere
	for _, cell := range way {
		for beside := range around(l.Frame, cell) {
			if slices.ContainsFunc(lines[beside], func(line [][]float64) bool { return meets(line, from, to) }) {
				return true
			}
		}
	}
	return false
}

func lineBetween(from, to point) [][]float64 { return [][]float64{{from.x, from.y}, {to.x, to.y}} }

// thinned returns points that are at least a step apart, whatever their order.
func thinned(points []point, step float64) (kept []point) {
	for _, p := range slices.SortedFunc(slices.Values(points), func(a, b point) int { return cmp.Or(cmp.Compare(a.x, b.x), cmp.Compare(a.y, b.y)) }) {
		if !slices.ContainsFunc(kept, func(other point) bool { return p.distance(other) < step }) {
			kept = append(kept, p)
		}
	}
	return kept
}

// neighbours returns the nearest point, then the nearest of those that do not lie beyond that one, and so on.
func neighbours(at point, near []point) (found []point) {
	left := slices.DeleteFunc(slices.Clone(near), func(p point) bool { return p == at })
	for len(left) > 0 {
		next := nearestTo(at, left)
		found, left = append(found, next), slices.DeleteFunc(left, func(p point) bool { return next.distance(p) <= at.distance(p) })
	}
	return found
}

func nearestTo(at point, among []point) point {
	return slices.MinFunc(among, func(a, b point) int { return cmp.Compare(at.distance(a), at.distance(b)) })
}
