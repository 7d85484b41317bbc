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
	for _, cell := range slices.Sorted(maps.Keys(points)) {
		var near []point
		for beside := range around(l.Frame, cell) {
			near = append(near, points[beside]...)
		}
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

func (l *loader) namesItsCell(p point) bool {
	cell, _ := l.cellAt(p)
	return p.distance(l.centreOf(cell)) < nearCentre*l.Frame.CellSize
}

// crossesJoin reports whether the way between two points meets a line that joinPoints drew.
func (l *loader) crossesJoin(from, to point) bool {
	way, _ := l.cellsAlong(lineBetween(from, to)) // a point off the terrain is refused elsewhere
	for _, cell := range way {
		for beside := range around(l.Frame, cell) {
			if slices.ContainsFunc(l.built.joins[beside], func(line [][]float64) bool { return meets(line, from, to) }) {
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
		next := slices.MinFunc(left, func(a, b point) int { return cmp.Compare(at.distance(a), at.distance(b)) })
		found, left = append(found, next), slices.DeleteFunc(left, func(p point) bool { return next.distance(p) <= at.distance(p) })
	}
	return found
}
