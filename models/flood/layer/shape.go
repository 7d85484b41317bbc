package layer

import (
	"errors"
	"math"
	"slices"
)

// Want is what a reader takes of each feature's geometry. It refuses a feature that has another kind.
type Want int

// Places gives a layer its X and Y, and the others its Paths.
const (
	Places Want = iota
	Areas
	Lines
)

func (w Want) refusal() error {
	return [...]error{errGeometry, errors.New("its geometry is not a polygon"), errors.New("its geometry is not a line")}[w]
}

// Path is the corners of a line, or of one ring of a polygon.
type Path struct{ X, Y []float64 }

// A shape is a feature's geometry. A point is one polygon of one corner, and lines are the rings of one.
type shape struct {
	holds Want
	parts []polygon // none if the feature has no geometry
}

func dot(at point) shape { return shape{Places, []polygon{{{at}}}} }

func (s shape) place() point {
	if s.holds == Places && len(s.parts) > 0 {
		return s.parts[0][0][0]
	}
	return placeOf(s.parts)
}

// add takes the next feature's geometry, and reports whether it is of the kind that is wanted.
func (l *Layer) add(s shape, want Want) bool {
	if want == Places {
		l.addPoint(s.place())
		return s.holds != Lines
	}
	var paths []Path
	for _, corners := range slices.Concat(s.parts...) {
		var path Path
		for _, corner := range corners {
			path.X, path.Y = append(path.X, corner.x), append(path.Y, corner.y)
		}
		if len(corners) > 0 {
			paths = append(paths, path)
		}
	}
	l.Paths = append(l.Paths, paths)
	return s.holds == want || paths == nil
}

// An Area is the rings of a polygon, or of several that do not overlap. A place is in it if an odd number of them enclose it.
type Area struct {
	rings       polygon
	least, most point
}

// NewArea takes rings that need not repeat their first corner.
func NewArea(rings []Path) Area {
	a := Area{least: point{x: math.Inf(1), y: math.Inf(1)}, most: point{x: math.Inf(-1), y: math.Inf(-1)}}
	for _, ring := range rings {
		corners := make([]point, len(ring.X))
		for i, x := range ring.X {
			y := ring.Y[i]
			corners[i], a.least, a.most = point{x: x, y: y}, point{x: min(a.least.x, x), y: min(a.least.y, y)}, point{x: max(a.most.x, x), y: max(a.most.y, y)}
		}
		a.rings = append(a.rings, corners)
	}
	return a
}

// Covers reports whether a place is in the area. One on the border of two areas is in just one of them.
func (a Area) Covers(x, y float64) bool {
	return x >= a.least.x && x <= a.most.x && y >= a.least.y && y <= a.most.y && covers(a.rings, point{x: x, y: y})
}
