package crs

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
)

func named(t *testing.T, name string) *System {
	t.Helper()
	s, err := Named(name)
	if err != nil || s == nil {
		t.Fatalf("%s: %v", name, err)
	}
	return s
}

func referenceLines(t testing.TB) (lines [][]string) {
	text, err := os.ReadFile("testdata/points.tsv")
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range strings.Split(strings.TrimSpace(string(text)), "\n")[1:] {
		lines = append(lines, strings.Split(line, "\t"))
	}
	return lines
}

func TestEveryDialectProjectsAsPROJDoes(t *testing.T) {
	for _, fields := range referenceLines(t) {
		var longitude, latitude, wantX, wantY float64
		if _, err := fmt.Sscan(strings.Join(fields[1:5], " "), &longitude, &latitude, &wantX, &wantY); err != nil {
			t.Fatal(err)
		}
		coded := named(t, "EPSG:"+fields[0])
		for _, wkt := range []string{coded.WKT, fields[5], fields[6]} {
			s, err := Parse(wkt)
			if err != nil || s.projection == nil {
				t.Fatalf("%v: %s", err, wkt)
			}
			x, y := s.fromDegrees(longitude, latitude)
			backLongitude, backLatitude := s.toDegrees(x, y)
			if !(math.Hypot(x-wantX, y-wantY) < 0.001 && math.Hypot(backLongitude-longitude, backLatitude-latitude) < 1e-9) || s.Contradicts(coded, x, y) {
				t.Errorf("got (%.4f, %.4f) and back (%v, %v); want %v: %s", x, y, backLongitude, backLatitude, fields[:5], wkt)
			}
		}
	}
}

func TestRefusalsNameTheProjectionOrDatum(t *testing.T) {
	for code, want := range map[string]string{
		"EPSG:28992": "Oblique_Stereographic", "EPSG:3035": "Lambert_Azimuthal_Equal_Area", "EPSG:2053": "South_Orientated",
		"EPSG:27700": "Great_Britain_1936", "EPSG:26715": "Datum_1927", "EPSG:2100": "Greek", "EPSG:4807": "Paris",
		"EPSG:3405": "Vietnam", "EPSG:6991": "IG05", "EPSG:4319": "Kuwait", "EPSG:4318": "National_Geodetic_Network", "EPSG:6312": "Cyprus", "EPSG:10993": "Xrail",
	} {
		s := named(t, code)
		if _, err := WGS84.To(s); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", code, err, want)
		}
		if _, err := s.To(named(t, code)); err != nil {
			t.Errorf("%s to itself: %v", code, err)
		}
	}
}

func TestArcInfosKeywords(t *testing.T) {
	const utm = "Projection UTM\nZone 18\nDatum NAD83\nSpheroid GRS80\nUnits METERS\nZunits NO\n"
	for text, code := range map[string]int{
		utm + "Xshift 0.0\nParameters\n": 26918, strings.Replace(utm, "NAD83", "WGS84", 1): 32618,
		"Projection GEOGRAPHIC\nDatum NAD83\nUnits DD\n": 4269,
		utm + "Yshift 10000000\n":                        0, strings.Replace(utm, "NAD83", "ED50", 1): 0, "Projection STATEPLANE\nFipszone 1301\nUnits FEET\n": 0,
	} {
		s, err := Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if _, err = WGS84.To(s); s.Code != code || (code == 0) != strings.Contains(fmt.Sprint(err), "ArcInfo") {
			t.Errorf("%q is %d: %v", text, s.Code, err)
		}
	}
}

func TestTheNamesThatGDALGivesLayersWithHeights(t *testing.T) {
	for name, plane := range map[string]string{
		"EPSG:4979": "EPSG:4326", "EPSG:6319": "EPSG:6318", "urn:ogc:def:crs,crs:EPSG::26916,crs:EPSG::5703": "EPSG:26916",
	} {
		if s := named(t, name); !s.SamePlane(named(t, plane)) {
			t.Errorf("%s is %s", name, s.Name)
		}
	}
}

func TestAStatedShiftIsHeededInBothEditions(t *testing.T) {
	const local = `GEOGCS["x",DATUM["local",SPHEROID["GRS 80",6378137,298.257222101]%s],UNIT["degree",0.0174532925199433]]`
	for _, text := range []string{
		fmt.Sprintf(local, ",TOWGS84[0,90,0]"), fmt.Sprintf(local, ",TOWGS84[0,0,0,0,0,2,0]"),
		`BOUNDCRS[SOURCECRS[` + fmt.Sprintf(local, "") + `],ABRIDGEDTRANSFORMATION["t",PARAMETER["X-axis translation",0],PARAMETER["Y-axis translation",90]]]`,
	} {
		s, err := Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := WGS84.To(s); err == nil {
			t.Errorf("no shift was seen in %s", text)
		}
	}
}

func TestAnotherDatumIsAContradiction(t *testing.T) {
	for pair, want := range map[[2]string]bool{{"4326", "4301"}: true, {"32648", "3405"}: true, {"4326", "4269"}: false, {"26916", "32616"}: false} {
		s := named(t, "EPSG:"+pair[0])
		x, y := 140.0, 36.0
		if !s.Geographic {
			x, y = 500_000, 2_000_000
		}
		if s.Contradicts(named(t, "EPSG:"+pair[1]), x, y) != want {
			t.Errorf("%v: want %v", pair, want)
		}
	}
}

func TestAProjectionThatIsNotComputedCanStillContradict(t *testing.T) {
	for _, pair := range [][2]string{{"3035", "25832"}, {"25832", "3035"}, {"2953", "2954"}} {
		if !named(t, "EPSG:"+pair[0]).Contradicts(named(t, "EPSG:"+pair[1]), 500_000, 5_000_000) {
			t.Errorf("%v agree", pair)
		}
	}
	dutch := named(t, "EPSG:28992")
	if byESRI, err := Parse(strings.Replace(dutch.WKT, "Oblique_", "Double_", 1)); err != nil || dutch.Contradicts(byESRI, 155_000, 463_000) {
		t.Errorf("another name for its method is a contradiction: %v", err)
	}
}

func TestScale(t *testing.T) {
	for code, want := range map[string]float64{"EPSG:3857": 1.304, "EPSG:26916": 0.9996, "EPSG:2965": 1} {
		s := named(t, code)
		if east, north, err := s.Scale(s.fromDegrees(-86.9, 40)); err != nil || math.Abs(east/want-1) > 0.001 || math.Abs(north/want-1) > 0.005 {
			t.Errorf("%s: %v by %v, %v", code, east, north, err)
		}
	}
	if _, _, err := named(t, "EPSG:4087").Scale(0, 0); err == nil {
		t.Error("an equirectangular map is taken to keep distances")
	}
}

func TestUnitOfHeights(t *testing.T) {
	feet := named(t, "EPSG:2965").WKT
	for _, text := range []string{
		feet + `,VERTCS["NAVD_1988",VDATUM["x"],PARAMETER["Direction",1.0],UNIT["Meter",1.0]]`,
		`COMPD_CS["x",` + feet + `,VERT_CS["y",VERT_DATUM["z",2005],UNIT["metre",1],AXIS["Up",UP]]]`,
		`COMPOUNDCRS["x",` + feet + `,VERTCRS["y",CS[vertical,1],AXIS["h",up,LENGTHUNIT["metre",1]]]]`,
		"Projection STATEPLANE\nFipszone 1301\nUnits FEET\nZunits METERS\nParameters\n",
	} {
		if s, err := Parse(text); err != nil || s.Heights.Unit.Metres != 1 || math.Abs(s.Unit.Metres-0.3048) > 1e-6 {
			t.Errorf("got %+v, %v from %s", s, err, text)
		}
	}
	if s := named(t, "EPSG:26916+6360"); math.Abs(s.Heights.Unit.Metres-0.3048) > 1e-6 {
		t.Errorf("got %+v", s.Heights)
	}
}

func FuzzParse(f *testing.F) {
	for _, fields := range referenceLines(f) {
		f.Add(fields[5])
		f.Add(fields[6])
	}
	f.Add("Projection UTM\nZone 18\nDatum NAD83\nUnits FEET\nYshift 0\n")
	f.Fuzz(func(_ *testing.T, text string) {
		if s, err := Parse(text); err == nil {
			_, _, _ = s.Scale(1000, 1000)
			if move, err := s.To(WGS84); err == nil {
				move(1000, 1000)
			}
		}
	})
}

func TestESRIsNameForASystemIsThatSystemUnlessItsNumbersDiffer(t *testing.T) {
	const british = `PROJCS["British_National_Grid",GEOGCS["GCS_OSGB_1936",DATUM["D_OSGB_1936",SPHEROID["Airy_1830",6377563.396,299.3249646]],` +
		`PRIMEM["Greenwich",0.0],UNIT["Degree",0.0174532925199433]],PROJECTION["Transverse_Mercator"],PARAMETER["False_Easting",400000.0],` +
		`PARAMETER["False_Northing",-100000.0],PARAMETER["Central_Meridian",-2.0],PARAMETER["Scale_Factor",0.9996012717],PARAMETER["Latitude_Of_Origin",49.0],UNIT["Meter",1.0]]`
	for edit, same := range map[[2]string]bool{{"", ""}: true, {"400000.0", "400100.0"}: false, {"0.9996012717", "1"}: false, {"British_", "Other_"}: false} {
		byESRI, err := Parse(strings.Replace(british, edit[0], edit[1], 1))
		if err != nil {
			t.Fatal(err)
		}
		if byCode := named(t, "EPSG:27700"); byESRI.SamePlane(byCode) != same || byCode.SamePlane(byESRI) != same {
			t.Errorf("with %q: want %v", edit, same)
		}
	}
}
