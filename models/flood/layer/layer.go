// Package layer reads the features of a GeoJSON file, a GeoPackage or a Shapefile as a table, with
// one point for each row: the feature's own, or one in its footprint. It can give their lines or outlines instead.
package layer

import (
	"errors"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// IDColumn holds the file's own number or name for each feature.
const IDColumn = "fid"

// Layer is a file's features.
type Layer struct {
	*table.Table
	X, Y   []float64   // NaN for a feature with no geometry
	System *crs.System // nil if the file does not say
	Paths  [][]Path    // of each feature, in place of those, if Areas or Lines are wanted
	// Span is the width and height of the box around the widest footprint, and Widest its row. Points have no span.
	Span   [2]float64
	Widest int
}

func (l *Layer) addPoint(at point) {
	if max(at.span[0], at.span[1]) > max(l.Span[0], l.Span[1]) {
		l.Span, l.Widest = at.span, len(l.X)
	}
	l.X, l.Y = append(l.X, at.x), append(l.Y, at.y)
}

var errGeometry = errors.New("its geometry is neither a point nor a footprint")

type point struct {
	x, y float64
	span [2]float64 // of the footprint that it stands for
}

var nowhere = point{x: math.NaN(), y: math.NaN()}

// A polygon is its outer ring, then any holes.
type polygon [][]point

// centroid returns the centre of the polygons' area, or the first corner if they have none.
func centroid(polygons []polygon) point {
	if len(polygons) == 0 || len(polygons[0]) == 0 || len(polygons[0][0]) == 0 {
		return nowhere
	}
	origin := polygons[0][0][0] // near every corner, which keeps the products exact enough
	var area, x, y float64
	least, most := origin, origin
	for _, rings := range polygons {
		for _, corner := range slices.Concat(rings...) {
			least.x, least.y, most.x, most.y = min(least.x, corner.x), min(least.y, corner.y), max(most.x, corner.x), max(most.y, corner.y)
		}
		for i, ring := range rings {
			ringArea, ringX, ringY := moments(ring, origin)
			if (ringArea < 0) != (i > 0) { // files wind their rings either way
				ringArea, ringX, ringY = -ringArea, -ringX, -ringY
			}
			area, x, y = area+ringArea, x+ringX, y+ringY
		}
	}
	if area == 0 {
		return origin
	}
	return point{origin.x + x/(3*area), origin.y + y/(3*area), [2]float64{most.x - least.x, most.y - least.y}}
}

// moments returns twice a ring's signed area, and six times its first moments.
func moments(ring []point, origin point) (area, x, y float64) {
	for i, from := range ring {
		to := ring[(i+1)%len(ring)]
		x0, y0, x1, y1 := from.x-origin.x, from.y-origin.y, to.x-origin.x, to.y-origin.y
		cross := float64(x0*y1) - float64(x1*y0)
		area, x, y = area+cross, x+float64((x0+x1)*cross), y+float64((y0+y1)*cross)
	}
	return area, x, y
}
