// Package curvefile turns other programs' files of damage curves into the tables that a study reads.
//
// It takes only the types of building that are wanted, so a library may also hold curves that no study could use.
package curvefile

import (
	"bytes"

	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// Tables is one file's curves and, if it has them, its types' errors of floors and values.
type Tables struct {
	Curves, Occupancy *table.Table
	// IsForeign says that they were made from another program's file.
	IsForeign bool
	// Ratios has any of the contents' value to the structure's, by type in upper case.
	Ratios map[string]float64
	// Houses names the types, in upper case, whose contents curves look like the USACE's for houses. Those are percentages of
	// the structure's value, which neither format has a way to say. Their percent_of is empty, as is that of any other in doubt.
	Houses []string
}

// IsFDA reports whether a text is HEC-FDA's tab-delimited file of occupancy types.
func IsFDA(text []byte) bool {
	for line := range bytes.Lines(text) {
		if isFDAHeader(string(line)) {
			return true
		}
	}
	return false
}

// IsConsequences reports whether a text is go-consequences' occtypes.json.
func IsConsequences(text []byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) && bytes.Contains(text, []byte(`"occupancytypes"`))
}

// A point is the cells of one row of curves.
type point struct{ depth, damage, sd, least, most, percentOf string }

func newCurves(name, unit string) *table.Table {
	return table.Made(name, "occtype", "part", "depth_"+unit, "damage_pct", "sd_pct", "min_pct", "max_pct", "percent_of")
}

func (p point) addTo(curves *table.Table, place, kind, part string) {
	curves.Add(place, kind, part, p.depth, p.damage, p.sd, p.least, p.most, p.percentOf)
}
