package study

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// cellsListed returns the cells under a table's points, which are not joined.
func (l *loader) cellsListed(f levee) ([]int, error) {
	t, at, err := l.readPlaces("cells", f.Cells)
	if err != nil {
		return nil, err
	}
	chosen, err := t.Matches(asText(f.Where))
	if err != nil {
		return nil, err
	}
	var cells []int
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
			cells, points[cell] = append(cells, cell), append(points[cell], p)
		}
	}
	return cells, cmp.Or(l.checkJoined(f.Cells, cells), l.checkNoCellIsSkipped(f.Cells, points))
}

// checkJoined refuses points that are too far apart to make a levee, as those of a coarser grid are. A few may each close a gap.
func (l *loader) checkJoined(name string, cells []int) error {
	const fewGaps = 4
	listed, alone := map[int]bool{}, 0
	for _, cell := range cells {
		listed[cell] = true
	}
	for cell := range listed {
		if !slices.ContainsFunc(slices.Collect(around(l.Frame, cell)), func(near int) bool { return near != cell && listed[near] }) {
			alone++
		}
	}
	if alone > max(fewGaps, len(listed)/2) {
		return fmt.Errorf("%d of the %d cells of %s touch no other, so water would pass between them; list every cell, or give the points as a line", alone, len(listed), name)
	}
	return nil
}

// checkNoCellIsSkipped refuses evenly spaced points that now and then step over a cell. An opening that is meant is wider than their steps.
func (l *loader) checkNoCellIsSkipped(name string, points map[int][]point) error {
	const uneven = 1.25
	for _, cell := range slices.Sorted(maps.Keys(points)) {
		if len(points[cell]) > 1 {
			continue // they are closer than that
		}
		at, step, joined := points[cell][0], math.Inf(1), map[int]bool{}
		distanceTo := func(other int) float64 {
			return at.distance(slices.MinFunc(points[other], func(a, b point) int { return cmp.Compare(at.distance(a), at.distance(b)) }))
		}
		for near := range around(l.Frame, cell) {
			if near == cell || points[near] == nil {
				continue
			}
			step = min(step, distanceTo(near))
			for next := range around(l.Frame, near) {
				joined[next] = true
			}
		}
		if step <= l.Frame.CellSize || math.IsInf(step, 1) {
			continue
		}
		for hole := range around(l.Frame, cell) {
			for far := range around(l.Frame, hole) {
				if points[far] != nil && !joined[far] && distanceTo(far) < uneven*step {
					return fmt.Errorf("the points of %s are further apart than the cells, so water would pass between %s and %s; list every cell, or give the points as a line",
						name, l.Place(cell), l.Place(far))
				}
			}
		}
	}
	return nil
}
