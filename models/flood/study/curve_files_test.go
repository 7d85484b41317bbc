package study

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

// These three hold the same curves.
const (
	plainCurves = `occtype,part,depth_ft,damage_pct,sd_pct,min_pct,max_pct
HOME,structure,-1,0,0,,
HOME,structure,4,40.5,2,,
HOME,contents,0,0,,,
HOME,contents,2,30,,,
HOME,contents,6,70,,,
SHOP,structure,0,0,,0,1
SHOP,structure,8,50,,40,65
SHOP,contents,0,0,,,
SHOP,contents,8,90,,,
`
	fdaCurves = `Cat_Name|Cat_Description|Cost_Factor
RES|Homes|1
Occ_Name|Occ_Description|Cat_Name|Parameter|Start_Data|
Home|A 12" slab|RES|Stage|-1|4|
Home|||S |0|40.5|
Home|||SN|0|2|
Home|||Stage|0|2|6|
Home|||C |0|30|70|
Home|||Struct|N||0.5||T||30|20|N|100|0|| |-901|||
Barn|||Dollars|1|2|
SHOP|A shop|COM|Stage|0|8|
SHOP|||S |0|50|
SHOP|||STL|0|40|
SHOP|||STU|1|65|
SHOP|||C |0|90|
SHOP|||Struct| |-901||| |-901|||

Struc_Name|Cat_Name|Occ_Name|Station
HOME|RES|HOME|928.5
`
	consequencesCurves = `{"occupancytypes": {
"HOME": {"name": "HOME", "componentdamagefunctions": {
	"structure": {"damagefunctions": {
		"default": {"damagedriver": "depth", "damagefunction": {"xvalues": [0, 1], "ydistributions": [<0>, <99>]}},
		"erosion": {"damagedriver": "erosion", "damagefunction": {"xvalues": [0], "ydistributions": [{"type": "EmpiricalDistribution", "parameters": {"binstarts": [0]}}]}},
		"depth": {"damagedriver": "depth", "damagefunction": {"xvalues": [-1, 4], "ydistributions": [
			<0>, {"type": "NormalDistribution", "parameters": {"mean": 40.5, "standarddeviation": 2}}]}}}},
	"contents": {"damagefunctions": {"default": {"damagedriver": "depth", "damagefunction": {"xvalues": [0, 2, 6], "ydistributions": [<0>, <30>, <7e1>]}}}}}},
"SHOP": {"componentdamagefunctions": {
	"structure": {"damagefunctions": {"depth": {"damagedriver": "depth", "damagefunction": {"xvalues": [0, 8], "ydistributions": [
		{"type": "TriangularDistribution", "parameters": {"min": 0, "mostlikely": 0, "max": 1}},
		{"type": "TriangularDistribution", "parameters": {"min": 40, "mostlikely": 50, "max": 65}}]}}}},
	"contents": {"damagefunctions": {"depth": {"damagedriver": "depth", "damagefunction": {"xvalues": [0, 8], "ydistributions": [<0>, <90>]}}}}}}}}`
)

func withCurves(text string) brook.Site {
	keys := ""
	if strings.Contains(text, "Occ_Name") {
		keys = "curve_unit = 'ft'"
	}
	site := edited("study.toml", `occupancy = "occupancy.csv"`, keys)
	site["curves.csv"] = strings.NewReplacer("|", "\t", "<", `{"type": "DeterministicDistribution", "parameters": {"value": `, ">", "}}").Replace(text)
	return site
}

func TestOtherProgramsCurvesAreThoseOfThePlainTable(t *testing.T) {
	withErrors := withCurves(plainCurves).Replace("study.toml", "[buildings]", "[buildings]\noccupancy = 'errors.csv'").
		Append("errors.csv", "occtype,first_floor_sd_ft,value_minus_pct,value_plus_pct\nHOME,0.5,30,20\nSHOP,0,0,0\n")
	for name, pair := range map[string][2]brook.Site{
		"go-consequences":     {withCurves(consequencesCurves), withCurves(plainCurves)},
		"HEC-FDA":             {withCurves(fdaCurves), withErrors},
		"saved again, abroad": {withCurves("\ufeff" + strings.NewReplacer("|", ";", ".", ",", "\n", ";;\r\n").Replace(fdaCurves)), withErrors},
	} {
		if got, want := load(t, pair[0]).Scenarios[0].Portfolio, load(t, pair[1]).Scenarios[0].Portfolio; !reflect.DeepEqual(got, want) {
			t.Errorf("%s:\n%v\nand not\n%v", name, got.Occupancies, want.Occupancies)
		}
	}
}

// The first building is a home whose structure is worth 100,000.25, and its contents 50,000.
func TestOtherProgramsCurvesSayWhatContentsAreWorth(t *testing.T) {
	unsaid := func(curves string) brook.Site {
		return withCurves(curves).Replace("study.toml", `contents_percent_of = "contents"`, "")
	}
	houses := func(site brook.Site) brook.Site {
		for name, text := range site {
			site[name] = strings.NewReplacer("HOME", "RES1-1SNB", "Home", "RES1-1SNB").Replace(text)
		}
		return site
	}
	withRatio := func(percent string) brook.Site {
		return unsaid(strings.Replace(fdaCurves, "N|100|0", "T|"+percent+"|5", 1))
	}
	noValue := func(site brook.Site) brook.Site {
		return site.Replace("buildings.csv", "100000.25,50000", "100000.25,")
	}
	memoranda := strings.Replace(consequencesCurves, `"contents": {"damagefunctions": {"default": {`, `"contents": {"damagefunctions": {"default": {"source": "EGM damage functions", `, 1)
	for name, c := range map[string]struct {
		site brook.Site
		want float64
	}{
		"a ratio":                {noValue(withRatio("40")), 40_000.1},
		"its own value":          {withRatio("40"), 50_000},
		"HEC-FDA's house":        {houses(unsaid(fdaCurves)), 100_000.25},
		"go-consequences' house": {unsaid(memoranda), 100_000.25},
		"a house based on those": {unsaid(strings.Replace(memoranda, "EGM damage functions", "HEC-FIA Depth Damage Curve (Based on 2story EGM)", 1)), 100_000.25},
		"as the study file says": {withCurves(memoranda), 50_000},
		"another curve":          {unsaid(consequencesCurves), 50_000},
	} {
		if got := load(t, c.site).Scenarios[0].Portfolio.Buildings[0].Contents / 100; math.Abs(got-c.want) > 1e-6 {
			t.Errorf("%s: the contents curve is of %v, and not %v", name, got, c.want)
		}
	}
	checkRefusals(t, map[string]brook.Site{
		"for the types in doubt":           unsaid(fdaCurves),
		`row 9: "0.5" is not a ratio`:      withRatio("0.5"),
		"has no ratio of contents":         withRatio("40").Replace("buildings.csv", "102000.25,50000", "102000.25,"),
		"set buildings.curve_unit":         withCurves(fdaCurves).Replace("study.toml", "curve_unit = 'ft'", ""),
		"is only for HEC-FDA's file":       edited("study.toml", "[buildings]", "[buildings]\ncurve_unit = 'ft'"),
		"row 8, point 2: damage_pct falls": withCurves(strings.Replace(fdaCurves, "0|30|70", "0|80|70", 1)),
		"a value for each of the 3 depths": withCurves(strings.Replace(fdaCurves, "0|30|70", "0|30", 1)),
		`has the damagedriver "erosion"`:   withCurves(strings.Replace(consequencesCurves, `"depth": {"damagedriver": "depth"`, `"depth": {"damagedriver": "erosion"`, 1)),
	})
}
