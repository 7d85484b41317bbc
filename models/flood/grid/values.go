package grid

import (
	"regexp"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
)

// What a raster may say that it holds, beside anything else in its own words.
const (
	Depths  = "depths"
	Levels  = "water levels"
	Terrain = "terrain"
)

var (
	unitItem  = regexp.MustCompile(`(?i)^(?:(?:vertical|elevation|z)[ _]?)?unit(?:s|type)?$`)
	datumItem = regexp.MustCompile(`(?i)^(?:v|vert|vertical)?[ _]?datum$`)
	// These are of the other grids that models write beside their depths.
	otherUnit = regexp.MustCompile(`(?i)/ ?s|\bs-1|\bper\b|\^2|\b(?:[fm]ps|hours?|hrs?|days?|seconds?|percent)\b|%`)
	otherType = regexp.MustCompile(`(?i)velocity|shear|arrival|duration|recession|froude|courant|\bd ?[*x×] ?v\b`)
	depthType = regexp.MustCompile(`(?i)depth`)
	levelType = regexp.MustCompile(`(?i)water.?surface|\bwsel?\b`)
)

// note keeps what one item of GDAL's metadata says of the values. GDAL itself writes UNITTYPE,
// HEC-RAS writes UNITS and TYPE, and a grid that came from netCDF has units.
func (r *Raster) note(source, item, text string) {
	text = strings.TrimSpace(text)
	isType := strings.EqualFold(item, "type")
	switch {
	case unitItem.MatchString(item) && otherUnit.MatchString(text):
		r.Holds = "values in " + text
	case unitItem.MatchString(item), datumItem.MatchString(item):
		r.Heights = append(r.Heights, crs.HeightsIn(source+" "+item, text))
	case isType && otherType.MatchString(text):
		r.Holds = text
	case !isType || r.Holds != "":
	case depthType.MatchString(text):
		r.Holds = Depths
	case levelType.MatchString(text):
		r.Holds = Levels
	case strings.EqualFold(text, "elevation"):
		r.Holds = Terrain
	}
}

// AddHeights keeps what a system from outside the file says of its heights.
func (r *Raster) AddHeights(source string, system *crs.System) {
	r.Heights = append(r.Heights, crs.Heights{Source: source, Unit: system.Heights.Unit, Datum: system.Heights.Datum})
}
