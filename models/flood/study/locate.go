package study

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/layer"
)

// maxPlaceGap, in metres, is how far apart a row's two kinds of coordinates may put it.
// It allows for degrees with three decimals.
const maxPlaceGap = 100

// points is coordinates in a system. A nil system is the study's own.
type points struct {
	xs, ys []float64
	system *crs.System
}

func (p points) couldBeDegrees() bool {
	beyond := func(limit float64) func(float64) bool { return func(v float64) bool { return math.Abs(v) > limit } }
	return !slices.ContainsFunc(p.xs, beyond(180)) && !slices.ContainsFunc(p.ys, beyond(90))
}

// locate gives each building its place on the study's map, which covers bounds.
func (l *loader) locate(c *columns, features *layer.Layer, bounds grid.Bounds) error {
	degrees := readDegrees(c)
	given, err := l.givenPlaces(c, features, degrees, bounds)
	if err = cmp.Or(err, c.err); err != nil {
		return err
	}
	for row := range given.xs {
		if math.IsNaN(given.xs[row] + given.ys[row]) {
			return c.Errorf(row, "building %q has no place", l.Buildings[row].ID)
		}
	}
	mapped, err := l.project(given)
	if err != nil {
		return fmt.Errorf("%s: %w%s", c.Name(), err, l.projectionHint(features, err))
	}
	if given.system != nil && given.system.Geographic {
		degrees = given
	}
	for row := range l.Buildings {
		b := &l.Buildings[row]
		b.X, b.Y, b.Longitude, b.Latitude = mapped.xs[row], mapped.ys[row], degrees.xs[row], degrees.ys[row]
	}
	if features.X != nil || given.system != nil {
		return nil
	}
	return l.checkDegreesAgree(c, degrees)
}

// readDegrees returns longitudes and latitudes, or NaN. The National Structure
// Inventory calls them x and y, which they surely are only beside other map coordinates.
func readDegrees(c *columns) points {
	x, y := "longitude", "latitude"
	if _, _, mapped := lengthColumn(c.Table, "x"); !c.Has(x) && c.Has("lon") {
		x, y = "lon", "lat"
	} else if !c.Has(x) && mapped {
		x, y = "x", "y"
	}
	return points{c.optional(x, -180, 180), c.optional(y, -90, 90), crs.WGS84}
}

// givenPlaces returns the geometry, or else map coordinates, or else degrees.
func (l *loader) givenPlaces(c *columns, features *layer.Layer, degrees points, bounds grid.Bounds) (points, error) {
	declared, err := crs.Named(l.file.Buildings.CRS)
	if err != nil || declared == nil && l.file.Buildings.CRS != "" {
		return points{}, fmt.Errorf(`buildings.crs is %q, but must be a known code such as "EPSG:4326"`, l.file.Buildings.CRS)
	}
	if own := features.System; declared != nil && own != nil && own != crs.WGS84 && own.Contradicts(declared, features.X[0], features.Y[0]) {
		return points{}, fmt.Errorf("buildings.crs is %s, but %s says %s; correct one", declared.Name, features.Name(), own.Name)
	}
	given := points{features.X, features.Y, cmp.Or(declared, features.System)}
	_, unit, hasUnit := lengthColumn(c.Table, "x")
	if hasUnit && l.file.Maps != nil && l.System == nil { // nothing else gives the unit of such maps' coordinates
		l.Length = unit
	}
	switch {
	case features.X != nil:
		if given.system == crs.WGS84 && !given.couldBeDegrees() { // GeoJSON from programs that ignore its standard
			given.system = nil
		}
	case !hasUnit && !c.Has("x") && (c.Has("longitude") || c.Has("lon")), hasUnit && declared == nil && l.System != nil && l.System.Geographic:
		given = degrees
		if declared != nil && declared.Geographic {
			given.system = declared
		}
	case declared != nil && !declared.Geographic:
		given.xs, given.ys = c.points(Unit{Name: unitName(declared), SI: declared.Unit.Metres})
	default:
		given.xs, given.ys = c.points(l.mapUnit())
		if c.err == nil && !hasUnit && given.couldBeDegrees() && bounds.Distance(given.xs[0], given.ys[0]) > 0 {
			given.system = cmp.Or(declared, crs.WGS84)
		}
	}
	return given, nil
}

// unitName returns what columns call a projected system's unit.
func unitName(system *crs.System) string {
	for _, unit := range []Unit{foot, metre} {
		if math.Abs(system.Unit.Metres-unit.SI) <= surveyFootSlack {
			return unit.Name
		}
	}
	return system.Unit.Name
}

func (l *loader) project(from points) (points, error) {
	switch {
	case from.system == nil, l.System == nil && !from.system.Geographic && (l.file.Maps != nil || sameLength(from.system.Unit.Metres, l.Length.SI)):
		return from, nil
	case l.System == nil && from.system.Geographic:
		return from, fmt.Errorf("its places are in degrees, and the grid names no coordinate system; set %s.crs", l.gridKey())
	case l.System == nil:
		return from, fmt.Errorf("its places are in %s, which has another unit than the grid, and that names no system; set terrain.crs", from.system.Name)
	}
	move, err := from.system.To(l.System)
	if err != nil {
		return from, err
	}
	to := points{xs: make([]float64, len(from.xs)), ys: make([]float64, len(from.xs))}
	for i := range from.xs {
		to.xs[i], to.ys[i] = move(from.xs[i], from.ys[i])
	}
	return to, nil
}

func (l *loader) gridKey() string {
	if l.file.Maps != nil {
		return "maps"
	}
	return "terrain"
}

// checkDegreesAgree refuses a row whose longitude and latitude put it somewhere else.
func (l *loader) checkDegreesAgree(c *columns, degrees points) error {
	again, err := l.project(degrees)
	for row := 0; err == nil && row < len(l.Buildings); row++ {
		b := l.Buildings[row]
		if gap := l.Length.toSI(max(math.Abs(again.xs[row]-b.X), math.Abs(again.ys[row]-b.Y))); gap > maxPlaceGap {
			return c.Errorf(row, "the map coordinates of building %q lie %.0f %s from its longitude and latitude in %s; correct one pair, or empty the degrees",
				b.ID, gap/l.Length.SI, l.Length.Name, l.System.Name)
		}
	}
	return nil
}
