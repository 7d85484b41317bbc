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
	site := edited("study.toml", `occupancy = "occupancy.csv"`, "curve_unit = 'ft'")
	site["curves.csv"] = strings.NewReplacer("|", "\t", "<", `{"type": "DeterministicDistribution", "parameters": {"value": `, ">", "}}").Replace(text)
	return site
}

func TestTheSameCurvesInAnotherFormatChangeNothingInAScenario(t *testing.T) {
	for _, pair := range [][2]string{{fdaCurves, plainCurves}, {plainCurves, fdaCurves}} {
		s := load(t, withScenario(withCurves(pair[0]), "curves = 'other.txt'").Append("other.txt", withCurves(pair[1])["curves.csv"])).Scenarios
		if got, want := s[1].Portfolio.Occupancies, s[0].Portfolio.Occupancies; !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v\nwant %+v", got, want)
		}
	}
	site := withScenario(withCurves(fdaCurves), "curves = 'other.csv'\nbuildings = 'later.csv'")
	site.Append("other.csv", strings.ReplaceAll(plainCurves, "SHOP", "SEALED")).Append("later.csv", strings.ReplaceAll(site["buildings.csv"], "SHOP", "SEALED"))
	checkRefusals(t, map[string]brook.Site{`"SEALED" has no row in the baseline's curves`: site})
}

func TestOtherProgramsCurvesAreThoseOfThePlainTable(t *testing.T) {
	withErrors := withCurves(plainCurves).Replace("study.toml", "curve_unit = 'ft'", "occupancy = 'errors.csv'").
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

func TestFDAsOtherErrorsKeepTheirDeviation(t *testing.T) {
	kind := load(t, withCurves(strings.Replace(fdaCurves, "N||0.5||T||30|20", "T||0.6|0.6|N||10|", 1))).Scenarios[0].Portfolio.Occupancies[0]
	if math.Abs(kind.FloorSD-0.6*0.3048/math.Sqrt(6)) > 1e-9 || math.Abs((kind.Value.Max-kind.Value.Min)/2/math.Sqrt(6)-0.1) > 1e-9 {
		t.Errorf("%+v", kind)
	}
}

func TestBadCurveFilesAreRefused(t *testing.T) {
	fda := func(old, with string) brook.Site { return withCurves(strings.Replace(fdaCurves, old, with, 1)) }
	json := func(old, with string) brook.Site {
		return withCurves(strings.Replace(consequencesCurves, old, with, 1))
	}
	checkRefusals(t, map[string]brook.Site{
		"row 5: it must have a value for each of the 2 depths":    fda("|0|40.5|", "|0|"),
		`row 5, point 2: damage_pct "lots" is not a number`:       fda("40.5", "lots"),
		"row 8, point 2: damage_pct falls":                        fda("30|70", "30|20"),
		"row 13: a triangular curve needs both STL and STU":       fda("SHOP|||STU|1|65|\n", ""),
		`row 6: the parameter "SL" is not read`:                   fda("SN", "SL"),
		`row 6: "Home" already has the parameter S`:               fda("SN", "S"),
		`row 9: an error has the shape "L"`:                       fda("T||30", "L||30"),
		"row 9: the structure's value could be off by 100%":       fda("30|20", "70|120"),
		"set buildings.curve_unit":                                withCurves(fdaCurves).Replace("study.toml", "curve_unit = 'ft'", ""),
		"buildings.curve_unit is not the unit":                    withCurves(consequencesCurves).Replace("study.toml", "'ft'", "'m'"),
		"curves.csv line 9: invalid character":                    json(`"SHOP":`, `"SHOP"`),
		`"SHOP" has no structure curve`:                           json("SHOP", "MALL"),
		`contents curve for "HOME" has 2 xvalues and 3`:           json("0, 2, 6", "0, 2"),
		`has the type "EmpiricalDistribution" at point 2`:         json("Normal", "Empirical"),
		"lacks a parameter of its NormalDistribution":             json("standarddeviation", "sd"),
		`"HOME", structure, point 2: damage_pct is 405, but must`: json("40.5", "405"),
	})
}
