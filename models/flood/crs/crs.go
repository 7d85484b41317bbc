// Package crs reads coordinate reference systems, and moves points between them.
//
// It works from a system's parameters, since many grids carry no code. It knows the
// transverse Mercator, Lambert conformal conic, Albers and Mercator projections. It
// shifts no datums: it takes those that lie within about 2 m of WGS 84 to be the same,
// and refuses to mix any others. Its results have the same bits on every processor.
package crs

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
)

// System is a coordinate reference system. Its x is east or longitude, and its y north
// or latitude, as in every GIS file.
type System struct {
	Name string
	Code int // EPSG's, or 0
	// Withdrawn is the code that it was named by, if that stands for Code, and by its own definition lies elsewhere.
	Withdrawn int
	WKT       string // empty if it has none
	Source    string // where it was found, for a caller's messages

	Geographic bool
	Unit       Unit    // of a projected system's x and y
	Heights    Heights // without a Source

	Method     string     // of a projected system, as its source names it
	projection projection // nil if the method is not one of ours
	// origin is what the source says of any projection's origin, in metres east and north, by the kind of parameter.
	origin    map[string]float64
	datum     datum
	unitsOnly bool // nothing else of it was read
}

// Unit is a unit of length.
type Unit struct {
	Name   string
	Metres float64
}

// WGS84 is longitude and latitude, as GPS and GeoJSON give them.
var WGS84 = &System{Name: "WGS 84", Code: 4326, Geographic: true, datum: datum{name: "WGS 84", ellipsoid: ellipsoid{6378137, 1 / 298.257223563}}}

type datum struct {
	name string
	ellipsoid
	// shifted is true if the source gives a shift to WGS 84 of some metres, or has another prime meridian or angle.
	shifted bool
	// shift is that shift, if nothing else sets the datum apart. Such a datum often has no name.
	shift [7]float32
}

// oldDatumsOnNewEllipsoids lie from 4 to 320 m from WGS 84, although they share its shape. They are
// all in the EPSG dataset that PROJ moves by over 3 m, under their names in every dialect.
var oldDatumsOnNewEllipsoids = regexp.MustCompile(`greek|ggrs|israel|ig05|vietnam|vn2000|kuwaitutility|kudams|^ngn$|^nationalgeodeticnetwork$|cyprus|cgrs93|xrail`)

func (d datum) isModern() bool {
	return d.hasShapeOf(WGS84.datum) && !d.shifted && !oldDatumsOnNewEllipsoids.MatchString(plain(d.name))
}

// differsFrom reports whether two datums are surely not the same. Names cannot show that, since each dialect has its own.
func (d datum) differsFrom(other datum) bool {
	return d.flattening > 0 && other.flattening > 0 && (math.Abs(d.radius-other.radius) > 1 || d.isModern() != other.isModern())
}

// IsOnEarth reports whether a GIS would know where the system's points lie. It takes a nil system.
func (s *System) IsOnEarth() bool {
	return s != nil && !s.unitsOnly && s.Withdrawn == 0 && (s.Geographic || s.Method != "")
}

// A Transform moves a point from one system to another. It gives NaN where there is no such point.
type Transform func(x, y float64) (float64, float64)

// A WithdrawnError refuses to move points from or into a system whose code programs read in two ways.
type WithdrawnError struct{ System *System }

func (e *WithdrawnError) Error() string {
	return fmt.Sprintf("EPSG:%d was withdrawn, and may mean its own definition, as in PostGIS and pyproj, or %s, as in GDAL and QGIS, which lies elsewhere", e.System.Withdrawn, e.System.Name)
}

// To returns the transform into another system, or says why there is none.
func (s *System) To(other *System) (Transform, error) {
	for _, system := range []*System{s, other} {
		if system.Withdrawn != 0 && s.Withdrawn != other.Withdrawn {
			return nil, &WithdrawnError{system}
		}
	}
	if s.SamePlane(other) {
		return func(x, y float64) (float64, float64) { return x, y }, nil
	}
	for _, system := range []*System{s, other} {
		if system.unitsOnly {
			return nil, fmt.Errorf("of ArcInfo's keywords for the projection %s, Tidepool reads only the units", system.Name)
		}
		if !system.Geographic && system.projection == nil {
			return nil, fmt.Errorf("%s has the projection %s, which Tidepool does not compute", system.Name, system.Method)
		}
	}
	for _, system := range []*System{s, other} {
		if !system.datum.isModern() && !s.datum.sameAs(other.datum) {
			return nil, fmt.Errorf("%s has the datum %s, which Tidepool does not shift", system.Name, system.datum.name)
		}
	}
	return func(x, y float64) (float64, float64) { return other.fromDegrees(s.toDegrees(x, y)) }, nil
}

func (d datum) sameAs(other datum) bool {
	if d.shifted || other.shifted {
		return d.shift != [7]float32{} && d.shift == other.shift && d.hasShapeOf(other)
	}
	return d.hasShapeOf(other) && plain(d.name) == plain(other.name)
}

func (d datum) hasShapeOf(other datum) bool {
	return d.radius == other.radius && math.Abs(d.flattening-other.flattening) < 1e-9
}

// SamePlane reports whether two systems are known to give every point the same x and y.
func (s *System) SamePlane(other *System) bool {
	if s.Code != 0 && s.Code == other.Code || s.WKT != "" && s.WKT == other.WKT || s.isESRIsFormOf(other) || other.isESRIsFormOf(s) {
		return true
	}
	known := s.Geographic || s.projection != nil
	return known && s.Geographic == other.Geographic && s.projection == other.projection && s.Unit.Metres == other.Unit.Metres &&
		(s.datum.sameAs(other.datum) || s.datum.isModern() && other.datum.isModern())
}

// Contradicts reports whether two systems surely disagree on where a point of the first lies.
func (s *System) Contradicts(other *System, x, y float64) bool {
	if s.Geographic != other.Geographic || math.Abs(s.Unit.Metres-other.Unit.Metres) > 1e-5 || s.datum.differsFrom(other.datum) {
		return true
	}
	const slackMetres = 10
	if s.projection == nil || other.projection == nil { // each dialect has its own names for methods, but the same numbers
		for kind, ours := range s.origin {
			if theirs, ok := other.origin[kind]; ok && math.Abs(ours-theirs) > slackMetres {
				return true
			}
		}
		return false
	}
	x2, y2 := other.fromDegrees(s.toDegrees(x, y))
	return max(math.Abs(x2-x), math.Abs(y2-y))*s.Unit.Metres > slackMetres
}

func (s *System) fromDegrees(longitude, latitude float64) (x, y float64) {
	switch {
	case !(math.Abs(longitude) <= 360 && math.Abs(latitude) <= 90):
		return math.NaN(), math.NaN()
	case s.Geographic:
		return longitude, latitude
	}
	x, y = s.projection.forward(radians(longitude), radians(latitude))
	return x / s.Unit.Metres, y / s.Unit.Metres
}

func (s *System) toDegrees(x, y float64) (longitude, latitude float64) {
	if s.Geographic {
		return x, y
	}
	longitude, latitude = invert(s.projection, float64(x*s.Unit.Metres), float64(y*s.Unit.Metres))
	return longitude / degree, latitude / degree
}

// trueToScale names the methods, beside ours, that national grids use. They are made
// to keep distances within a part in a thousand.
var trueToScale = regexp.MustCompile(`stereographic|hotine|obliquemercator|skew|krovak|cassini|newzealand|polyconic|lambertazimuthal|transversemercator|lambertcon|^$`)

// Scale returns how many metres of the map a metre of ground takes at a point, eastward and northward.
func (s *System) Scale(x, y float64) (east, north float64, err error) {
	if s.projection == nil {
		if !trueToScale.MatchString(plain(s.Method)) {
			return 0, 0, fmt.Errorf("the projection %s does not keep distances", s.Method)
		}
		return 1, 1, nil
	}
	longitude, latitude := invert(s.projection, float64(x*s.Unit.Metres), float64(y*s.Unit.Metres))
	if math.IsNaN(longitude) {
		return 0, 0, errors.New("it lies nowhere on Earth in " + s.Name)
	}
	d := slopesAt(s.projection, longitude, latitude)
	perLongitude, perLatitude := s.datum.metresPerRadian(latitude)
	return hypot(d.xByLongitude, d.yByLongitude) / perLongitude, hypot(d.xByLatitude, d.yByLatitude) / perLatitude, nil
}

// These are the lengths in a projected system of the dataset.
var (
	falseOrigin = regexp.MustCompile(`("false_(?:east|north)ing",)([^\]]+)`)
	lastUnit    = regexp.MustCompile(`^(PROJCS\["[^"]*)(.*),UNIT\[[^\]]*\]`)
)

// InUnit returns a system of the dataset with its x and y in another unit.
func (s *System) InUnit(unit Unit) *System {
	changed := *s
	changed.Unit, changed.Code = unit, 0
	changed.WKT = falseOrigin.ReplaceAllStringFunc(s.WKT, func(parameter string) string {
		parts := falseOrigin.FindStringSubmatch(parameter)
		length, _ := strconv.ParseFloat(parts[2], 64)
		return parts[1] + strconv.FormatFloat(float64(length*s.Unit.Metres)/unit.Metres, 'f', -1, 64)
	})
	changed.WKT = lastUnit.ReplaceAllString(changed.WKT, fmt.Sprintf(`$1 in %[1]s$2,UNIT["%[1]s",%[2]v]`, unit.Name, unit.Metres))
	return &changed
}
