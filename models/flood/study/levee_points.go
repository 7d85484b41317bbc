package study

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// pointsListed returns a table's points, if they are close enough to make a levee.
func (l *loader) pointsListed(f levee) (listed []point, err error) {
	t, at, err := l.readPlaces("cells", f.Cells)
	if err != nil {
		return nil, err
	}
	chosen, err := matching(t.Table, f.Where)
	if err != nil {
		return nil, err
	}
	points := map[int][]point{}
	for i := range at.xs {
		if !chosen[i] {
			continue
		}
		p := point{at.xs[i], at.ys[i]}
		cell, ok := l.cellAt(p)
		if !ok {
			return nil, t.Errorf(i, "the point is off the terrain, which covers %s", l.Frame.Extent())
		}
		if !slices.Contains(points[cell], p) {
			listed, points[cell] = append(listed, p), append(points[cell], p)
		}
	}
	return listed, cmp.Or(l.checkJoined(f.Cells, points), l.checkNoCellIsSkipped(f.Cells, points))
}

// checkJoined refuses points that are too far apart to make a levee, as those of a coarser grid are. A few may each close a gap.
func (l *loader) checkJoined(name string, listed map[int][]point) error {
	const fewGaps = 4
	alone := 0
	for cell := range listed {
		if !slices.ContainsFunc(slices.Collect(around(l.Frame, cell)), func(near int) bool { return near != cell && listed[near] != nil }) {
			alone++
		}
	}
	if alone > max(fewGaps, len(listed)/2) {
		return fmt.Errorf("%d of the %d cells of %s touch no other, so water would pass between them; list every cell, or give the points as a line", alone, len(listed), name)
	}
	return nil
}

// checkNoCellIsSkipped refuses a row of points that now and then steps over a cell. An opening that is meant
// is wider than their longest step, by more than their steps vary.
func (l *loader) checkNoCellIsSkipped(name string, points map[int][]point) error {
	const leastMargin, dense = 0.25, 8 // of a step; and points in a cell
	shortest, longest, narrowest := math.Inf(1), 0.0, math.Inf(1)
	var hole [2]int
	for _, cell := range slices.Sorted(maps.Keys(points)) {
		if len(points[cell]) > dense {
			continue
		}
		near, joined := l.pointsNear(cell, points)
		for _, at := range points[cell] {
			for _, to := range nextInRow(at, near) {
				step := at.distance(to)
				other, _ := l.cellAt(to)
				if l.apart(cell, other) < 2 {
					shortest, longest = min(shortest, step), max(longest, step)
				} else if !joined[other] && step < narrowest {
					narrowest, hole = step, [2]int{cell, other}
				}
			}
		}
	}
	if narrowest < longest+max(float64(leastMargin*longest), longest-shortest) {
		return fmt.Errorf("the points of %s are further apart than the cells, so water would pass between %s and %s; list every cell, or give the points as a line",
			name, l.Place(hole[0]), l.Place(hole[1]))
	}
	return nil
}

// pointsNear returns the points within two cells of one, and the cells that touch it, or a listed one that does.
func (l *loader) pointsNear(cell int, points map[int][]point) (near []point, joined map[int]bool) {
	joined = map[int]bool{}
	for beside := range around(l.Frame, cell) {
		for other := range around(l.Frame, beside) {
			if _, seen := joined[other]; !seen {
				near = append(near, points[other]...)
			}
			joined[other] = joined[other] || points[beside] != nil
		}
	}
	return near, joined
}

// nextInRow returns a point's nearest neighbour and the nearest on its other side, or none if it is not between two.
func nextInRow(at point, near []point) []point {
	const straight = 0.7 // the cosine of a bend
	others := slices.DeleteFunc(slices.Clone(near), func(p point) bool { return p == at })
	if len(others) == 0 {
		return nil
	}
	before := nearestTo(at, others)
	others = slices.DeleteFunc(others, func(p point) bool {
		return float64((at.x-before.x)*(p.x-at.x))+float64((at.y-before.y)*(p.y-at.y)) < straight*at.distance(before)*at.distance(p)
	})
	if len(others) == 0 {
		return nil
	}
	return []point{before, nearestTo(at, others)}
}

func nearestTo(at point, among []point) point {
	return slices.MinFunc(among, func(a, b point) int { return cmp.Compare(at.distance(a), at.distance(b)) })
}
