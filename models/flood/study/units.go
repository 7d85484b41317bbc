package study

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// Unit is a unit of length or flow.
type Unit struct {
	Name string
	SI   float64 // metres, or cubic metres a second, in one
}

var (
	foot       = Unit{"ft", 0.3048}
	metre      = Unit{"m", 1}
	millimetre = Unit{"mm", 0.001}
	inch       = Unit{"in", 0.0254}
	cfs        = Unit{"cfs", 0.028316846592}
	cumec      = Unit{"m³/s", 1}

	lengthUnits = []Unit{foot, metre, {"cm", 0.01}, millimetre, inch}
	// A megalitre a day is Australia's unit, and a million US gallons a day that of American waterworks.
	flowUnits = []Unit{cumec, cfs, {"kcfs", 28.316846592}, {"L/s", 0.001}, {"ML/d", 1000. / 86400}, {"MGD", 3785.411784 / 86400}}
	// flowSpellings are the others of each ending.
	flowSpellings = map[string]string{"cms": "m3s", "cumec": "m3s", "cumecs": "m3s", "ft3s": "cfs", "cusec": "cfs", "cusecs": "cfs", "lps": "ls", "mlday": "mld"}
)

var notInEnding = regexp.MustCompile(`[^a-z0-9_]`)

// endingOf returns a unit as the name of a column ends in it.
func endingOf(name string) string {
	return notInEnding.ReplaceAllString(strings.ReplaceAll(strings.ToLower(name), "³", "3"), "")
}

// lengthUnit reads the unit of heights that a key gives.
func lengthUnit(key, name string) (Unit, error) {
	if unit := crs.HeightsIn("", name).Unit; unit.Metres > 0 && !strings.Contains(name, "/") {
		return Unit{unit.Name, unit.Metres}, nil
	}
	return Unit{}, fmt.Errorf(`%s is %q, but must be "ft" or "m", or for heights "cm", "mm" or "in"`, key, name)
}

func flowUnit(name string) (Unit, error) {
	ending := cmp.Or(flowSpellings[endingOf(name)], endingOf(name))
	if found := slices.IndexFunc(flowUnits, func(u Unit) bool { return endingOf(u.Name) == ending }); found >= 0 {
		return flowUnits[found], nil
	}
	return Unit{}, fmt.Errorf(`flows.unit is %q, but must be "cfs", "m3/s", "kcfs", "L/s", "ML/d" or "MGD"`, name)
}

// onMaps returns the unit that coordinates have where heights have this one.
func (u Unit) onMaps() Unit {
	if u == foot || u == inch {
		return foot
	}
	return metre
}

// convert returns a value of this unit in another. The conversions here and in
// toSI keep the compiler from fusing the result into a later sum, which would
// give a study other contracts on other processors.
func (u Unit) convert(value float64, to Unit) float64 {
	if u.Name == to.Name {
		return value
	}
	return float64(value*u.SI) / to.SI
}

func (u Unit) toSI(value float64) float64 { return float64(value * u.SI) }

// unitColumn finds a column whose name is a stem and one of some units, such as depth_ft.
func unitColumn(t *table.Table, stem string, units []Unit) (column string, unit Unit, ok bool) {
	for _, unit := range units {
		if column := stem + "_" + endingOf(unit.Name); t.Has(column) {
			return column, unit, true
		}
	}
	return "", Unit{}, false
}

func lengthColumn(t *table.Table, stem string) (column string, unit Unit, ok bool) {
	return unitColumn(t, stem, lengthUnits)
}

// about returns a limit in metres as a round number of this unit.
func (u Unit) about(metres float64) float64 { return math.Round(2*metres/u.SI) / 2 }

// widened returns a limit that is meant for feet and metres alike, in a unit that may be smaller than both.
func (u Unit) widened(limit float64) float64 { return limit * math.Ceil(foot.SI/u.SI-1e-9) }

// aboveDatum bounds a key that is an elevation.
func (u Unit) aboveDatum(key string, value float64) bound {
	return bound{key, value, u.widened(minElevation), u.widened(maxElevation)}
}
