package crs

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Heights is what one source says of the heights in a file.
type Heights struct {
	Source string // for a message
	Unit   Unit   // zero if it does not say
	Datum  string // empty if it does not say
}

// DiffersInDatum reports whether both name a datum, and not the same.
func (h Heights) DiffersInDatum(other Heights) bool {
	return h.Datum != "" && other.Datum != "" && plain(h.Datum) != plain(other.Datum)
}

var lengths = []struct {
	Unit
	spelling *regexp.Regexp
}{
	{Unit{"m", 1}, whole(`m(?:aod|ahd|asl|nap)?|met(?:re|er)s?`)},
	{Unit{"ft", 0.3048}, whole(`(?:us)?(?:ft|f[eo]{2}t)(?:us)?`)},
	{Unit{"dm", 0.1}, whole(`dm|decimet(?:re|er)s?`)},
	{Unit{"cm", 0.01}, whole(`cm|centimet(?:re|er)s?`)},
	{Unit{"mm", 0.001}, whole(`mm|millimet(?:re|er)s?`)},
	{Unit{"in", 0.0254}, whole(`in$|inch(?:es)?`)},
}

// verticalDatums are those that people and programs abbreviate. Any other has one name in every dialect.
var verticalDatums = []struct {
	name     string
	spelling *regexp.Regexp
}{
	{"NAVD88", whole(`navd ?(?:19)?(?:88)?|north american vertical datum (?:of )?1988`)},
	{"NGVD29", whole(`ngvd ?(?:19)?(?:29)?|national geodetic vertical datum (?:of )?1929`)},
	{"EGM96", whole(`egm ?(?:19)?96`)},
	{"EGM2008", whole(`egm ?(?:20)?08`)},
	{"Ordnance Datum Newlyn", whole(`odn|m?aod|newlyn`)},
	{"NAP", whole(`m?nap|normaal amsterdams peil`)},
	{"AHD", whole(`m?ahd|australian height datum`)},
	{"MLLW", whole(`mllw|mean lower low water`)},
	{"MLW", whole(`mlw|mean low water`)},
	{"MHW", whole(`mhw|mean high water`)},
	{"MHHW", whole(`mhhw|mean higher high water`)},
	{"chart datum", whole(`m?acd|chart datum|lowest astronomical tide`)},
	{"a station's own datum", whole(`stnd|station datum|ga[u]?ge datum`)},
	{Ellipsoid, whole(`ellipsoid(?:al)?`)},
	{"mean sea level", whole(`msl|mean sea level`)},
}

// Ellipsoid is the datum of heights that satellites measure, which lies up to 100 m from the sea's.
const Ellipsoid = "the ellipsoid"

var notAWord = regexp.MustCompile(`[^\pL\d]+`)

func whole(words string) *regexp.Regexp { return regexp.MustCompile(`\b(?:` + words + `)\b`) }

// HeightsIn finds a unit and a datum in free text, such as "US survey foot", or the name of a column "Level [m NAVD88]".
func HeightsIn(source, text string) Heights {
	words, h := strings.TrimSpace(notAWord.ReplaceAllString(strings.ToLower(text), " ")), Heights{Source: source}
	for _, length := range slices.Backward(lengths) {
		if length.spelling.MatchString(words) {
			h.Unit = length.Unit
		}
	}
	for _, datum := range slices.Backward(verticalDatums) {
		if datum.spelling.MatchString(words) {
			h.Datum = datum.name
		}
	}
	return h
}

// heightsOf reads a vertical system, which may be nil.
func heightsOf(vertical *node) (Heights, error) {
	downward := slices.ContainsFunc(vertical.all("PARAMETER"), func(p *node) bool { return plain(p.text(0)) == "direction" && p.number(1) < 0 })
	if downward || strings.EqualFold(vertical.child("AXIS").text(1), "down") {
		return Heights{}, fmt.Errorf("%s measures depths downward, not heights", vertical.text(0))
	}
	name := vertical.child("VERT_DATUM", "VDATUM", "ENSEMBLE").text(0)
	h := Heights{Unit: unitOf(vertical), Datum: HeightsIn("", name+" "+vertical.text(0)).Datum}
	if vertical.child("DATUM") != nil { // as ESRI has it
		h.Datum = Ellipsoid
	} else if h.Datum == "" && !unnamed.MatchString(name) {
		h.Datum = name
	}
	return h, nil
}

var unnamed = regexp.MustCompile(`(?i)unknown|unnamed|undefined|unspecified|user.?defined`)
