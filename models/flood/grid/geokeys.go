package grid

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
)

// The keys of GeoTIFF 1.1.
const (
	keyModelType         = 1024
	keyRasterType        = 1025
	keyCitation          = 1026
	keyGeographic        = 2048
	keyDatumCitation     = 2049
	keyAngleUnit         = 2054
	keySemiMajorAxis     = 2057
	keySemiMinorAxis     = 2058
	keyInverseFlattening = 2059
	keyPrimeMeridian     = 2061
	keyShift             = 2062 // to WGS 84
	keyProjected         = 3072
	keyProjectedCitation = 3073
	keyConversion        = 3074
	keyMethod            = 3075
	keyLinearUnit        = 3076
	keyLinearUnitSize    = 3077
	keyVertical          = 4096
	keyVerticalCitation  = 4097
	keyVerticalDatum     = 4098
	keyVerticalUnit      = 4099
)

// Their values.
const (
	modelProjected, modelGeographic = 1, 2
	pixelIsArea, pixelIsPoint       = 1, 2
	metre, foot, surveyFoot         = 9001, 9002, 9003
	degrees                         = 9102
	userDefined                     = 32767
)

// wktCitation starts a citation that holds a whole system, as ArcGIS and GDAL write and read it.
const wktCitation = "ESRI PE String = "

var linearUnits = map[int]crs.Unit{
	metre: {Name: "metre", Metres: 1}, foot: {Name: "foot", Metres: 0.3048}, surveyFoot: {Name: "US survey foot", Metres: 1200. / 3937},
}

// methods are by the value of keyMethod.
var methods = map[int]string{
	1: "Transverse_Mercator", 3: "Hotine_Oblique_Mercator", 7: "Mercator", 8: "Lambert_Conformal_Conic", 9: "Lambert_Conformal_Conic",
	10: "Lambert_Azimuthal_Equal_Area", 11: "Albers", 12: "Azimuthal_Equidistant", 13: "Equidistant_Conic", 14: "Stereographic",
	15: "Polar_Stereographic", 16: "Oblique_Stereographic", 17: "Equirectangular", 18: "Cassini_Soldner", 22: "Polyconic", 24: "Sinusoidal",
}

// parameterNames are of the keys from 3078 on.
var parameterNames = []string{
	"standard_parallel_1", "standard_parallel_2", "central_meridian", "latitude_of_origin", "false_easting", "false_northing",
	"central_meridian", "latitude_of_origin", "false_easting", "false_northing",
	"central_meridian", "latitude_of_origin", "false_easting", "false_northing", "scale_factor", "scale_factor", "azimuth",
}

const firstParameterKey = 3078

type geoKeys struct {
	codes   map[int]int
	numbers map[int]float64
	texts   map[int]string
	shift   []float64
}

// geoKeys reads entries of four words: a key, the tag that holds its value or 0, a count, and the value or its index.
func (d directory) geoKeys() geoKeys {
	keys := geoKeys{codes: map[int]int{}, numbers: map[int]float64{}, texts: map[int]string{}}
	words, numbers, texts := d.words(tagGeoKeys, typeShort), d.doubles(tagGeoNumbers), d.text(tagGeoTexts)
	for at := 4; at+4 <= len(words); at += 4 {
		switch key, home, count, value := int(words[at]), words[at+1], int(words[at+2]), int(words[at+3]); {
		case home == 0:
			keys.codes[key] = value
		case home == tagGeoNumbers && key == keyShift && value+count <= len(numbers):
			keys.shift = numbers[value : value+min(count, 7)]
		case home == tagGeoNumbers && value < len(numbers):
			keys.numbers[key] = numbers[value]
		case home == tagGeoTexts && value <= len(texts):
			keys.texts[key] = strings.TrimSuffix(texts[value:min(value+count, len(texts))], "|")
		default:
			d.err = errDamagedTIFF
		}
	}
	return keys
}

// code returns a key's code, or 0 if it has none.
func (k geoKeys) code(key int) int {
	if k.codes[key] == userDefined {
		return 0
	}
	return k.codes[key]
}

// describe gives the raster its system, and what that says of its heights.
func (k geoKeys) describe(r *Raster) (err error) {
	if r.System, err = k.system(); err != nil {
		return fmt.Errorf("its coordinate system: %w; project it to another with gdalwarp -t_srs", err)
	}
	heights, err := k.heights()
	if r.System != nil {
		heights.Unit, heights.Datum = cmp.Or(heights.Unit, r.System.Heights.Unit), cmp.Or(heights.Datum, r.System.Heights.Datum)
	}
	r.Heights = append(r.Heights, heights)
	return err
}

// verticalDatums are by the value of keyVerticalDatum. GeoTIFF 1.0 used the first three for keyVertical too.
var verticalDatums = map[int]string{5101: "ODN", 5102: "NGVD29", 5103: "NAVD88", 5109: "NAP", 5111: "AHD", 5171: "EGM96", 1027: "EGM2008"}

// heights reads the vertical keys. The key for the unit overrides the system's own, as laser surveys often have it.
func (k geoKeys) heights() (crs.Heights, error) {
	const firstEllipsoid, firstDatum, firstSystem = 5000, 5100, 5200 // of GeoTIFF 1.0
	code := k.code(keyVertical)
	h := crs.HeightsIn("its coordinate system", verticalDatums[code]+" "+verticalDatums[k.codes[keyVerticalDatum]]+" "+k.texts[keyVerticalCitation])
	switch {
	case code >= firstEllipsoid && code < firstDatum:
		h.Datum = crs.Ellipsoid
	case code > 0 && (code < firstEllipsoid || code >= firstSystem):
		system, err := crs.Lookup(code)
		if err != nil {
			return h, err
		}
		h.Unit, h.Datum = system.Heights.Unit, system.Heights.Datum
		if system.Geographic {
			h.Datum = crs.Ellipsoid
		}
	}
	h.Unit = cmp.Or(linearUnits[k.codes[keyVerticalUnit]], h.Unit)
	return h, nil
}

func (k geoKeys) system() (*crs.System, error) {
	_, wkt, cited := strings.Cut(k.texts[keyProjectedCitation], wktCitation)
	switch {
	case k.code(keyProjected) != 0:
		s, err := crs.Lookup(k.code(keyProjected))
		if unit, ok := linearUnits[k.codes[keyLinearUnit]]; err == nil && ok && float32(unit.Metres) != float32(s.Unit.Metres) {
			s = s.InUnit(unit) // as laser surveys often have it
		}
		return s, err
	case cited:
		return crs.Parse(wkt)
	case k.codes[keyModelType] != modelProjected && k.codes[keyModelType] != modelGeographic:
		return nil, nil
	}
	base, err := k.geographicWKT()
	if err != nil {
		return nil, err
	}
	if k.codes[keyModelType] == modelGeographic {
		return crs.Parse(base)
	}
	unit := cmp.Or(linearUnits[k.codes[keyLinearUnit]], crs.Unit{Name: "its unit", Metres: k.numbers[keyLinearUnitSize]})
	name := quotable(cmp.Or(k.texts[keyCitation], k.texts[keyProjectedCitation], "the grid's system"))
	return crs.Parse(fmt.Sprintf(`PROJCS["%s",%s,%s,UNIT["%s",%v]]`, name, base, k.projectionWKT(unit), unit.Name, unit.Metres))
}

func quotable(name string) string { return strings.NewReplacer(`"`, "", "|", " ").Replace(name) }

func (k geoKeys) geographicWKT() (string, error) {
	if unit := k.codes[keyAngleUnit]; unit != 0 && unit != degrees && unit != 9122 {
		return "", fmt.Errorf("its angles (unit %d) are not degrees", unit)
	}
	if code := k.code(keyGeographic); code != 0 {
		s, err := crs.Lookup(code)
		if err != nil {
			return "", err
		}
		return s.WKT, nil
	}
	radius, inverseFlattening := k.numbers[keySemiMajorAxis], k.numbers[keyInverseFlattening]
	if minor := k.numbers[keySemiMinorAxis]; minor > 0 && minor < radius {
		inverseFlattening = radius / (radius - minor)
	}
	name := k.texts[keyDatumCitation]
	for _, label := range []string{"GCS Name = ", "Datum = "} { // GDAL lists several names, of which the last is the best
		if _, rest, ok := strings.Cut(k.texts[keyDatumCitation], label); ok {
			name, _, _ = strings.Cut(rest, "|")
		}
	}
	return fmt.Sprintf(`GEOGCS["%[1]s",DATUM["%[1]s",SPHEROID["unnamed",%v,%v]%s],PRIMEM["unnamed",%v],UNIT["degree",0.0174532925199433]]`,
		quotable(cmp.Or(name, "unnamed")), radius, inverseFlattening, k.shiftWKT(), k.numbers[keyPrimeMeridian]), nil
}

func (k geoKeys) shiftWKT() string {
	if len(k.shift) == 0 {
		return ""
	}
	var shift [7]float64
	copy(shift[:], k.shift)
	return ",TOWGS84" + strings.ReplaceAll(fmt.Sprint(shift), " ", ",")
}

func (k geoKeys) projectionWKT(unit crs.Unit) string {
	const utmNorth, utmSouth, zones = 16000, 16100, 60
	conversion := k.code(keyConversion)
	if zone := conversion % 100; zone >= 1 && zone <= zones && (conversion-zone == utmNorth || conversion-zone == utmSouth) {
		northing := map[int]float64{utmSouth: 10_000_000}[conversion-zone]
		return fmt.Sprintf(`PROJECTION["Transverse_Mercator"],PARAMETER["latitude_of_origin",0],PARAMETER["central_meridian",%d],`+
			`PARAMETER["scale_factor",0.9996],PARAMETER["false_easting",%v],PARAMETER["false_northing",%v]`, 6*zone-183, 500_000/unit.Metres, northing/unit.Metres)
	}
	wkt := fmt.Appendf(nil, `PROJECTION["%s"]`, cmp.Or(methods[k.codes[keyMethod]], fmt.Sprint("number ", cmp.Or(k.codes[keyMethod], conversion))))
	for i, name := range parameterNames {
		if value, ok := k.numbers[firstParameterKey+i]; ok {
			wkt = fmt.Appendf(wkt, `,PARAMETER["%s",%v]`, name, value)
		}
	}
	return string(wkt)
}
