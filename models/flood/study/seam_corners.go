package study

import (
	"maps"
	"math"
	"slices"
)

// A small tile's edges are too short to tell from a bank, once resampling has blurred them. But two of them meet at a right angle.
const (
	// squareCorner is the most that the cosine between them may be.
	squareCorner = 0.15
	// The roughness beside so short an edge is known less well than likeRoughness asks.
	looseRoughness = 2
	// The unit leaves at most this share of what a step of one height would.
	looseFit = 0.75
)

// likelySeams has the last cell of each, by its first.
type likelySeams map[int]int

// isLikely reports whether a seam could be one edge of a tile. A dock's floor is too smooth for that, and a terrace too rough.
func (s sweep) isLikely(m *seam, line, place, smallSide int) bool {
	if m.cells < s.shortestSeam() || !m.fitsClosely() || m.misfitSquared > looseFit*m.spread() {
		return false
	}
	small, large := s.flanks(m, s.shortestSeam(), line, place, smallSide)
	return s.alikeInOneUnit(small, large, 0, looseRoughness)
}

// corner returns one of two that meet at a right angle.
func (l likelySeams) corner(s surface) (first int, found bool) {
	between := func(from, to int) (x, y int) { return to%s.Columns - from%s.Columns, to/s.Columns - from/s.Columns }
	squared := func(from, to int) int { x, y := between(from, to); return x*x + y*y }
	firsts := slices.Sorted(maps.Keys(l))
	for i, a := range firsts {
		for _, b := range firsts[:i] {
			if min(squared(a, b), squared(a, l[b]), squared(l[a], b), squared(l[a], l[b])) >= s.shortestSeam()*s.shortestSeam() {
				continue
			}
			ax, ay := between(a, l[a])
			bx, by := between(b, l[b])
			if math.Abs(float64(ax*bx+ay*by)) < squareCorner*math.Sqrt(float64(squared(a, l[a]))*float64(squared(b, l[b]))) {
				return a, true
			}
		}
	}
	return 0, false
}
