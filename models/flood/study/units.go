package study

import (
	"fmt"
	"math"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// Unit is a unit of length or flow.
type Unit struct {
	Name string
	SI   float64 // metres, or cubic metres a second, in one
}

var (
	foot  = Unit{"ft", 0.3048}
	metre = Unit{"m", 1}
	cfs   = Unit{"cfs", 0.028316846592}
	cumec = Unit{"m³/s", 1}
)

func lengthUnit(key, name string) (Unit, error) {
	switch strings.ToLower(name) {
	case "ft", "foot", "feet":
		return foot, nil
	case "m", "metre", "metres", "meter", "meters":
		return metre, nil
	}
	return Unit{}, fmt.Errorf(`%s is %q, but must be "ft" or "m"`, key, name)
}

func flowUnit(name string) (Unit, error) {
	switch strings.ToLower(name) {
	case "cfs", "ft3/s":
		return cfs, nil
	case "m3/s", "m³/s", "cms":
		return cumec, nil
	}
	return Unit{}, fmt.Errorf(`flows.unit is %q, but must be "cfs" or "m3/s"`, name)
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

// lengthColumn finds a column whose name declares its unit, such as depth_ft.
func lengthColumn(t *table.Table, stem string) (column string, unit Unit, ok bool) {
	for _, unit := range []Unit{foot, metre} {
		if column := stem + "_" + unit.Name; t.Has(column) {
			return column, unit, true
		}
	}
	return "", Unit{}, false
}

// about returns a limit in metres as a round number of this unit.
func (u Unit) about(metres float64) float64 { return math.Round(2*metres/u.SI) / 2 }
