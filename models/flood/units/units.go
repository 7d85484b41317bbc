package units

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
)

// SurveyFootSlack makes the two kinds of foot one unit. It is in metres.
const SurveyFootSlack = 1e-5

// Unit is a unit of length or flow.
type Unit struct {
	Name string
	SI   float64 // metres, or cubic metres a second, in one
}

// The units that a study may use.
var (
	Foot       = Unit{"ft", 0.3048}
	Metre      = Unit{"m", 1}
	millimetre = Unit{"mm", 0.001}
	inch       = Unit{"in", 0.0254}
	CFS        = Unit{"cfs", 0.028316846592}
	cumec      = Unit{"m³/s", 1}

	Lengths = []Unit{Foot, Metre, {"cm", 0.01}, millimetre, inch}
	// Flows includes Australia's megalitre a day, and the million US gallons a day of American waterworks.
	Flows = []Unit{cumec, CFS, {"kcfs", 28.316846592}, {"L/s", 0.001}, {"ML/d", 1000. / 86400}, {"MGD", 3785.411784 / 86400}}
	// flowSpellings are the others of each ending.
	flowSpellings = map[string]string{"cms": "m3s", "cumec": "m3s", "cumecs": "m3s", "ft3s": "cfs", "cusec": "cfs", "cusecs": "cfs", "lps": "ls", "mlday": "mld"}
)

var notInEnding = regexp.MustCompile(`[^a-z0-9_]`)

// EndingOf returns a unit as the name of a column ends in it.
func EndingOf(name string) string {
	return notInEnding.ReplaceAllString(strings.ReplaceAll(strings.ToLower(name), "³", "3"), "")
}

// OfLength reads the unit of heights that a key gives.
func OfLength(key, name string) (Unit, error) {
	if unit := crs.HeightsIn("", name).Unit; unit.Metres > 0 && !strings.Contains(name, "/") {
		return Unit{unit.Name, unit.Metres}, nil
	}
	return Unit{}, fmt.Errorf(`%s is %q, but must be "ft" or "m", or for heights "cm", "mm" or "in"`, key, name)
}

// OfFlow reads the key flows.unit.
func OfFlow(name string) (Unit, error) {
	ending := cmp.Or(flowSpellings[EndingOf(name)], EndingOf(name))
	if found := slices.IndexFunc(Flows, func(u Unit) bool { return EndingOf(u.Name) == ending }); found >= 0 {
		return Flows[found], nil
	}
	return Unit{}, fmt.Errorf(`flows.unit is %q, but must be "cfs", "m3/s", "kcfs", "L/s", "ML/d" or "MGD"`, name)
}

// OnMaps returns the unit that coordinates have where heights have this one.
func (u Unit) OnMaps() Unit {
	if u == Foot || u == inch {
		return Foot
	}
	return Metre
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

// ToSI returns a value of this unit in metres, or in cubic metres a second.
func (u Unit) ToSI(value float64) float64 { return float64(value * u.SI) }

// About returns a limit in metres as a round number of this unit.
func (u Unit) About(metres float64) float64 { return math.Round(2*metres/u.SI) / 2 }

// Widened returns a limit that is meant for feet and metres alike, in a unit that may be smaller than both.
func (u Unit) Widened(limit float64) float64 { return limit * math.Ceil(Foot.SI/u.SI-1e-9) }

// AboveDatum bounds a key that is an elevation.
func (u Unit) AboveDatum(key string, value float64) error {
	return Within(key, value, u.Widened(MinElevation), u.Widened(MaxElevation))
}

// Format returns a height in metres as a message gives it in this unit.
func (u Unit) Format(metres float64) string { return fmt.Sprintf("%.2f %s", metres/u.SI, u.Name) }

// Within refuses a setting that lies outside its range, or is NaN.
func Within(key string, value, least, most float64) error {
	if value >= least && value <= most {
		return nil
	}
	return fmt.Errorf("%s is %.12g, but must lie between %.12g and %.12g", key, value, least, most)
}

// Converted changes values to another unit in place, and returns them.
func Converted(values []float64, from, to Unit) []float64 {
	for i, value := range values {
		values[i] = from.convert(value, to)
	}
	return values
}

// SameLength reports whether two units, in metres, are one. The two kinds of foot are.
func SameLength(a, b float64) bool { return math.Abs(a-b) <= SurveyFootSlack }
