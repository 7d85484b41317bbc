package crs

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Parse reads a .prj file: Well-Known Text in OGC's two editions or ESRI's dialect, or ArcInfo's keywords.
func Parse(text string) (*System, error) {
	if text = strings.TrimSpace(text); arcInfoLine("projection", text) != "" {
		return parseArcInfo(text)
	}
	root, err := parseWKT(text)
	if err != nil {
		return nil, err
	}
	s := &System{WKT: text}
	if s.Heights, err = heightsOf(root.find("VERT_CS", "VERTCS", "VERTCRS")); err != nil {
		return nil, err
	}
	plane := cmp.Or(root.find("PROJCS", "PROJCRS"), root.find("GEOGCS", "GEOGCRS", "GEODCRS"), root.find("LOCAL_CS", "ENGCRS"))
	if plane == nil && s.Heights.Unit == (Unit{}) {
		return nil, errors.New("it holds no projected or geographic coordinate system")
	} else if plane == nil {
		return s, nil
	}
	s.Name, s.datum = plane.text(0), datumOf(plane, statedShift(root))
	if id := plane.child("AUTHORITY", "ID"); strings.EqualFold(id.text(0), "EPSG") && id.number(1) > 0 && id.number(1) < 1e6 {
		s.Code = int(id.number(1))
	}
	if s.Geographic = strings.HasPrefix(plane.keyword, "GEO"); s.Geographic {
		return s, nil
	}
	if s.Unit = unitOf(plane); !(s.Unit.Metres > 0) {
		return nil, fmt.Errorf("%s has no unit of length", s.Name)
	}
	s.Method = plane.find("PROJECTION", "METHOD").text(0)
	s.projection = s.projectionOf(plane)
	return s, nil
}

func unitOf(system *node) Unit {
	unit := cmp.Or(system.child("UNIT", "LENGTHUNIT"), system.child("AXIS").child("UNIT", "LENGTHUNIT"))
	return Unit{unit.text(0), unit.number(1)}
}

// statedShift returns the shift to WGS 84 that either edition gives: three lengths in metres, three angles in seconds, and a scale in parts per million.
func statedShift(root *node) (shift [7]float32) {
	for i := range shift {
		shift[i] = float32(root.find("TOWGS84").number(i))
	}
	names := []string{"xaxistranslation", "yaxistranslation", "zaxistranslation", "xaxisrotation", "yaxisrotation", "zaxisrotation"}
	for _, parameter := range root.find("ABRIDGEDTRANSFORMATION").all("PARAMETER") {
		if i := slices.Index(names, plain(parameter.text(0))); i >= 0 {
			shift[i] = float32(parameter.number(1))
		}
	}
	return shift
}

// movesPoints reports whether any part of a shift is more than the datums of today have.
func movesPoints(shift [7]float32) bool {
	const modernShiftMetres, metresPerSecond = 3, 31
	for i, metres := range []float64{1, 1, 1, metresPerSecond, metresPerSecond, metresPerSecond} {
		if math.Abs(float64(shift[i]))*metres > modernShiftMetres {
			return true
		}
	}
	return false
}

func datumOf(plane *node, shift [7]float32) datum {
	shape := plane.find("SPHEROID", "ELLIPSOID")
	d := datum{name: plane.find("DATUM", "ENSEMBLE").text(0)}
	if d.radius = float64(shape.number(1) * cmp.Or(unitOf(shape).Metres, 1)); shape.number(2) > 1 {
		d.flattening = 1 / shape.number(2)
	}
	angle := cmp.Or(plane.find("GEOGCS").child("UNIT"), plane.find("ANGLEUNIT")).number(1)
	if d.shifted = plane.find("PRIMEM").number(1) != 0 || math.Abs(cmp.Or(angle, degree)-degree) > 1e-9; !d.shifted && movesPoints(shift) {
		d.shifted, d.shift = true, shift
	}
	return d
}

// parametersOf reads a projection's parameters, and notes the system's origin. It fails on one that it does not know, which might matter.
func (s *System) parametersOf(plane *node) (p parameters, parallels int, ok bool) {
	p, ok, s.origin = parameters{ellipsoid: s.datum.ellipsoid, scale: 1}, true, map[string]float64{}
	angle := cmp.Or(plane.find("GEOGCS").child("UNIT").number(1), degree)
	for _, parameter := range cmp.Or(plane.child("CONVERSION"), plane).all("PARAMETER") {
		in := func(usual float64) float64 {
			unit := cmp.Or(parameter.child("ANGLEUNIT", "LENGTHUNIT", "SCALEUNIT", "UNIT").number(1), usual)
			if math.Abs(unit-degree) < 1e-12 { // which each dialect rounds in its own way
				unit = degree
			}
			return float64(parameter.number(1) * unit)
		}
		switch plain(parameter.text(0)) {
		case "centralmeridian", "longitudeofcenter", "longitudeoforigin", "longitudeofnaturalorigin", "longitudeoffalseorigin":
			p.longitude = in(angle)
			s.origin["longitude"] = float64(p.longitude * WGS84.datum.radius)
		case "latitudeoforigin", "latitudeofcenter", "latitudeofnaturalorigin", "latitudeoffalseorigin":
			p.latitude = in(angle)
			s.origin["latitude"] = float64(p.latitude * WGS84.datum.radius)
		case "standardparallel1", "latitudeof1ststandardparallel":
			p.parallel1, parallels = in(angle), parallels+1
		case "standardparallel2", "latitudeof2ndstandardparallel":
			p.parallel2, parallels = in(angle), parallels+1
		case "scalefactor", "scalefactoratnaturalorigin":
			p.scale = in(1)
		case "falseeasting", "eastingatfalseorigin":
			p.easting = in(s.Unit.Metres)
			s.origin["easting"] = p.easting
		case "falsenorthing", "northingatfalseorigin":
			p.northing = in(s.Unit.Metres)
			s.origin["northing"] = p.northing
		default:
			ok = ok && plain(parameter.text(0)) == "auxiliaryspheretype" && parameter.number(1) == 0
		}
	}
	return p, parallels, ok && p.radius > 0 && p.scale > 0
}

// webMercator is how WKT 1 shows that a Mercator treats the ellipsoid as a sphere: only by its name, or an extension.
var webMercator = regexp.MustCompile(`(?i)(pseudo|web|google|visuali[sz]ation)\W?_?(maps )?(global )?mercator|\+a=6378137 \+b=6378137`)

func (s *System) projectionOf(plane *node) projection {
	p, parallels, ok := s.parametersOf(plane)
	backward := slices.ContainsFunc(plane.all("AXIS"), func(axis *node) bool { return plain(axis.text(1)) == "west" || plain(axis.text(1)) == "south" })
	if !ok || backward {
		return nil
	}
	if parallels == 0 {
		p.parallel1 = p.latitude
	}
	if parallels < 2 {
		p.parallel2 = p.parallel1
	}
	switch method := plain(s.Method); method {
	case "transversemercator", "gausskruger":
		return newTransverseMercator(p)
	case "lambertconformalconic", "lambertconformalconic1sp", "lambertconformalconic2sp", "lambertconicconformal1sp", "lambertconicconformal2sp":
		return newLambert(p)
	case "albers", "albersconicequalarea", "albersequalarea":
		return newAlbers(p)
	case "mercator", "mercator1sp", "mercator2sp", "mercatorvarianta", "mercatorvariantb", "mercatorauxiliarysphere", "popularvisualisationpseudomercator":
		if method == "mercatorauxiliarysphere" || webMercator.MatchString(s.WKT) {
			p.flattening = 0
		}
		return mercator{p}
	}
	return nil
}

func arcInfoLine(keyword, text string) string {
	for line := range strings.Lines(text) {
		if words := strings.Fields(line); len(words) > 1 && strings.EqualFold(words[0], keyword) && !strings.ContainsAny(line, "[(") {
			return strings.ToUpper(words[1])
		}
	}
	return ""
}

// arcInfoDatums has the codes of each datum's longitude and latitude, and of the UTM zone before its first.
var arcInfoDatums = map[string]struct{ geographic, utm, zones int }{
	"NAD83": {4269, 26900, 23}, "NAD27": {4267, 26700, 22}, "WGS84": {4326, 32600, 60},
}

// parseArcInfo reads the format that ArcGIS writes beside an ASCII grid. Of a system that is not UTM or degrees, it reads only the units.
func parseArcInfo(text string) (*System, error) {
	units := map[string]Unit{"METERS": {"metre", 1}, "FEET": {"US survey foot", 1200. / 3937}, "3.280839895013123": {"foot", 0.3048}}
	method := arcInfoLine("projection", text)
	s := &System{Name: method, Geographic: method == "GEOGRAPHIC", Unit: units[arcInfoLine("units", text)], Heights: Heights{Unit: units[arcInfoLine("zunits", text)]}}
	if !s.Geographic && s.Unit == (Unit{}) {
		return nil, errors.New("its Units are neither FEET nor METERS")
	}
	if code := arcInfoCode(text); code != 0 {
		known, err := Lookup(code)
		if err != nil {
			return nil, err
		}
		if !s.Geographic && s.Unit.Metres != 1 {
			known = known.InUnit(s.Unit)
		}
		known.Heights = s.Heights
		return known, nil
	}
	if !slices.Contains([]string{"UTM", "STATEPLANE", "TRANSVERSE", "LAMBERT", "ALBERS"}, method) {
		s.Method = method
	}
	s.unitsOnly = true
	return s, nil
}

// arcInfoCode returns EPSG's code for the keywords, or 0.
func arcInfoCode(text string) int {
	for _, keyword := range []string{"xshift", "yshift"} {
		if strings.Trim(arcInfoLine(keyword, text), "0.") != "" {
			return 0
		}
	}
	datum := arcInfoDatums[arcInfoLine("datum", text)]
	zone, _ := strconv.Atoi(arcInfoLine("zone", text))
	switch method := arcInfoLine("projection", text); {
	case method == "GEOGRAPHIC" && arcInfoLine("units", text) == "DD":
		return datum.geographic
	case method == "UTM" && zone >= 1 && zone <= datum.zones:
		return datum.utm + zone
	}
	return 0
}
