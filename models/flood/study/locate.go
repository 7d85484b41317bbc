package study

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/layer"
	"github.com/tidepool-compute/tidepool/models/flood/table"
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
	return !slices.ContainsFunc(p.xs, func(x float64) bool { return x < -180 || x > 360 }) && !slices.ContainsFunc(p.ys, func(y float64) bool { return math.Abs(y) > 90 })
}

func (p points) in(system *crs.System) (points, error) {
	move, err := p.system.To(system)
	if err != nil {
		return p, err
	}
	to := points{make([]float64, len(p.xs)), make([]float64, len(p.xs)), system}
	for i := range p.xs {
		to.xs[i], to.ys[i] = move(p.xs[i], p.ys[i])
	}
	return to, nil
}

// inWGS84 returns degrees to about a millimetre, or NaN if the system cannot give them.
func (p points) inWGS84() points {
	degrees, err := p.in(crs.WGS84)
	if err != nil {
		none := slices.Repeat([]float64{math.NaN()}, len(p.xs))
		return points{none, none, crs.WGS84}
	}
	for i := range degrees.xs {
		degrees.xs[i], degrees.ys[i] = math.Round(1e8*math.Remainder(degrees.xs[i], 360))/1e8, math.Round(1e8*degrees.ys[i])/1e8
	}
	return degrees
}

// hideUnnamedPlaces leaves only the places that buildings.columns names, where others would be read in their stead.
func hideUnnamedPlaces(t *table.Table, named map[string]string) {
	for _, axis := range [][2]string{{"x", "longitude"}, {"y", "latitude"}} {
		columns := []string{axis[0]}
		for _, unit := range lengthUnits {
			columns = append(columns, axis[0]+"_"+unit.Name)
		}
		if named[axis[0]+"_ft"] != "" || named[axis[0]+"_m"] != "" || named[axis[0]] == "" && named[axis[1]] == "" {
			continue
		}
		for _, column := range columns {
			if named[column] == "" && !strings.EqualFold(named[axis[0]], column) {
				t.Hide(column)
			}
		}
	}
}

// locate gives each building its place on the study's map, which covers bounds.
func (l *loader) locate(c *columns, features *layer.Layer, bounds grid.Bounds) error {
	degrees := readDegrees(c)
	given, err := l.givenPlaces(c, features, &degrees, bounds)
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
	l.BuildingsSystem, mapped.system = cmp.Or(l.System, given.system), cmp.Or(l.System, given.system)
	onEarth := mapped // since a file's own degrees may be stale
	if !mapped.system.IsOnEarth() {
		onEarth = degrees
	}
	onEarth = onEarth.inWGS84()
	for row := range l.Buildings {
		b := &l.Buildings[row]
		b.X, b.Y, b.Longitude, b.Latitude = mapped.xs[row], mapped.ys[row], onEarth.xs[row], onEarth.ys[row]
	}
	if features.X != nil || given.system != nil && given.system.Geographic {
		return nil
	}
	return l.checkDegreesAgree(c, degrees, mapped)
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
	return points{c.optional(x, -180, 360), c.optional(y, -90, 90), crs.WGS84}
}

// givenPlaces returns the geometry, or else map coordinates, or else degrees, to which it gives any system that a key names for them.
func (l *loader) givenPlaces(c *columns, features *layer.Layer, degrees *points, bounds grid.Bounds) (points, error) {
	declared, err := crs.Named(l.file.Buildings.CRS)
	if err != nil || declared == nil && l.file.Buildings.CRS != "" {
		return points{}, fmt.Errorf(`buildings.crs is %q, but must be a known code such as "EPSG:4326"`, l.file.Buildings.CRS)
	}
	if own := features.System; declared != nil && own != nil && own != crs.WGS84 && own.Contradicts(declared, features.X[0], features.Y[0]) {
		return points{}, fmt.Errorf("buildings.crs is %s, but %s says %s; correct one", declared.Name, features.Name(), own.Name)
	}
	given := points{features.X, features.Y, cmp.Or(declared, features.System)}
	if declared != nil && declared.Geographic {
		degrees.system = declared
	}
	_, unit, hasUnit := lengthColumn(c.Table, "x")
	if hasUnit && l.file.Maps != nil && l.System == nil { // nothing else gives the unit of such maps' coordinates
		l.Length = unit
	}
	switch {
	case features.X != nil:
		given = geometryOf(features, declared)
	case !hasUnit && !c.Has("x") && (c.Has("longitude") || c.Has("lon")), hasUnit && (declared == nil || declared.Geographic) && l.System != nil && l.System.Geographic:
		given = *degrees
	case declared != nil && !declared.Geographic:
		given.xs, given.ys = c.points(Unit{Name: unitName(declared), SI: declared.Unit.Metres})
	case hasUnit:
		given.system = nil
		given.xs, given.ys = c.points(l.mapUnit())
	default:
		given.xs, given.ys = c.points(l.mapUnit())
		if c.err == nil && given.couldBeDegrees() && bounds.Distance(given.xs[0], given.ys[0]) > 0 {
			given.system = cmp.Or(declared, crs.WGS84)
		}
	}
	return given, nil
}

// geometryOf returns a layer's points, in the declared system if there is one.
func geometryOf(features *layer.Layer, declared *crs.System) points {
	p := points{features.X, features.Y, cmp.Or(declared, features.System)}
	if p.system == crs.WGS84 && !p.couldBeDegrees() { // GeoJSON from programs that ignore its standard
		p.system = nil
	}
	return p
}

// readPlaces reads a table of points on the terrain: a layer's own, or else its columns of map coordinates.
func (l *loader) readPlaces(key, name string) (*columns, points, error) {
	features, err := l.folder.layer(key, name, "", "x_ft", "x_m", "x")
	if err != nil {
		return nil, points{}, err
	}
	c := &columns{Table: features.Table}
	if !slices.ContainsFunc(features.X, func(x float64) bool { return !math.IsNaN(x) }) {
		xs, ys := c.points(l.mapUnit())
		return c, points{xs: xs, ys: ys}, c.err
	}
	if row := slices.IndexFunc(features.X, math.IsNaN); row >= 0 {
		return nil, points{}, c.Errorf(row, "it has no place")
	}
	own := geometryOf(features, nil)
	mapped, err := l.project(own)
	if err != nil {
		return nil, points{}, fmt.Errorf("%s: %w; save it in the terrain's system", name, err)
	}
	if l.spansCells(features, own.system) {
		return nil, points{}, fmt.Errorf("%s has a polygon of several cells, but %s takes a point or a square for each", name, key)
	}
	return c, mapped, nil
}

// spansCells reports whether a layer has a footprint that is too wide for its centroid to stand for it.
func (l *loader) spansCells(features *layer.Layer, system *crs.System) bool {
	const widestCells = 1.5 // a cell's square may be turned in another system
	x, y := features.X[features.Widest], features.Y[features.Widest]
	box, err := l.project(points{[]float64{x, x + features.Span[0]}, []float64{y, y + features.Span[1]}, system})
	return err != nil || max(math.Abs(box.xs[1]-box.xs[0]), math.Abs(box.ys[1]-box.ys[0])) > widestCells*l.Frame.CellSize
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
	return from.in(l.System)
}

func (l *loader) gridKey() string {
	if l.file.Maps != nil {
		return "maps"
	}
	return "terrain"
}

// checkDegreesAgree refuses a row whose longitude and latitude put it somewhere else.
func (l *loader) checkDegreesAgree(c *columns, degrees, mapped points) error {
	if mapped.system == nil {
		return nil
	}
	again, err := degrees.in(mapped.system)
	for row := 0; err == nil && row < len(l.Buildings); row++ {
		b := l.Buildings[row]
		if gap := l.Length.toSI(max(math.Abs(again.xs[row]-b.X), math.Abs(again.ys[row]-b.Y))); gap > maxPlaceGap {
			return c.Errorf(row, "the map coordinates of building %q lie %.0f %s from its longitude and latitude in %s; correct one pair, or empty the degrees",
				b.ID, gap/l.Length.onMaps().SI, l.Length.onMaps().Name, mapped.system.Name)
		}
	}
	return nil
}
