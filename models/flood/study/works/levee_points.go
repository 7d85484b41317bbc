package works

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// CheckJoined refuses points that are too far apart to make a levee, as those of a coarser grid are. A few may each close a gap.
func (g *Ground) CheckJoined(name string, listed map[int][]Point) error {
	const fewGaps = 4
	alone := 0
	for cell := range listed {
		if !slices.ContainsFunc(slices.Collect(g.Frame.Around(cell)), func(near int) bool { return near != cell && listed[near] != nil }) {
			alone++
		}
	}
	if alone > max(fewGaps, len(listed)/2) {
		return fmt.Errorf("%d of the %d cells of %s touch no other, so water would pass between them; list every cell, or give the points as a line", alone, len(listed), name)
	}
	return nil
}

// CheckNoCellIsSkipped refuses a row of points that now and then steps over a cell. An opening that is meant
// is wider than their longest step, by more than their steps vary.
func (g *Ground) CheckNoCellIsSkipped(name string, points map[int][]Point) error {
	const leastMargin, dense = 0.25, 8 // of a step; and points in a cell
	shortest, longest, narrowest := math.Inf(1), 0.0, math.Inf(1)
	var hole [2]int
	for _, cell := range slices.Sorted(maps.Keys(points)) {
		if len(points[cell]) > dense {
			continue
		}
		near, joined := g.pointsNear(cell, points)
		for _, at := range points[cell] {
			for _, to := range nextInRow(at, near) {
				step := at.Distance(to)
				other, _ := g.CellAt(to)
				if g.Frame.Apart(cell, other) < 2 {
					shortest, longest = min(shortest, step), max(longest, step)
				} else if !joined[other] && step < narrowest {
					narrowest, hole = step, [2]int{cell, other}
				}
			}
		}
	}
	if narrowest < longest+max(float64(leastMargin*longest), longest-shortest) {
		return fmt.Errorf("the points of %s are further apart than the cells, so water would pass between %s and %s; list every cell, or give the points as a line",
			name, g.Frame.Place(hole[0]), g.Frame.Place(hole[1]))
	}
	return nil
}

// pointsNear returns the points within two cells of one, and the cells that touch it, or a listed one that does.
func (g *Ground) pointsNear(cell int, points map[int][]Point) (near []Point, joined map[int]bool) {
	joined = map[int]bool{}
	for beside := range g.Frame.Around(cell) {
		for other := range g.Frame.Around(beside) {
			if _, seen := joined[other]; !seen {
				near = append(near, points[other]...)
			}
			joined[other] = joined[other] || points[beside] != nil
		}
	}
	return near, joined
}

// nextInRow returns a point's nearest neighbour and the nearest on its other side, or none if it is not between two.
func nextInRow(at Point, near []Point) []Point {
	const straight = 0.7 // the cosine of a bend
	others := slices.DeleteFunc(slices.Clone(near), func(p Point) bool { return p == at })
	if len(others) == 0 {
		return nil
	}
	before := nearestTo(at, others)
	others = slices.DeleteFunc(others, func(p Point) bool {
		return float64((at.X-before.X)*(p.X-at.X))+float64((at.Y-before.Y)*(p.Y-at.Y)) < straight*at.Distance(before)*at.Distance(p)
	})
	if len(others) == 0 {
		return nil
	}
	return []Point{before, nearestTo(at, others)}
}

func nearestTo(at Point, among []Point) Point {
	return slices.MinFunc(among, func(a, b Point) int { return cmp.Compare(at.Distance(a), at.Distance(b)) })
}
