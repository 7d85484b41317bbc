package study

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func checkRefusals(t *testing.T, sites map[string]brook.Site) {
	t.Helper()
	for want, site := range sites {
		expectRefusal(t, site, want)
	}
}

func edited(file, old, with string) brook.Site { return brook.New().Replace(file, old, with) }

// withColumn adds a column to the buildings, with one value in every row.
func withColumn(site brook.Site, name, value string) brook.Site {
	site["buildings.csv"] = strings.ReplaceAll(site["buildings.csv"], "50000\n", "50000,"+value+"\n")
	return site.Replace("buildings.csv", "val_cont", "val_cont,"+name)
}

// reshaped changes each height of the terrain.
func reshaped(t *testing.T, site brook.Site, change func(cell int, height float64) float64) brook.Site {
	g, err := grid.Parse("", []byte(site["terrain.asc"]))
	if err != nil {
		t.Fatal(err)
	}
	for cell, height := range g.Values {
		g.Values[cell] = change(cell, height)
	}
	var text bytes.Buffer
	if err := g.Field().Write(&text); err != nil {
		t.Fatal(err)
	}
	site["terrain.asc"] = text.String()
	return site
}

func wktOf(t *testing.T, code int) string {
	s, err := crs.Lookup(code)
	if err != nil {
		t.Fatal(err)
	}
	return s.WKT
}

func TestOneImpossibleValueIsRefused(t *testing.T) {
	ground := strings.Split(strings.Split(brook.New()["buildings.csv"], "\n")[1], ",")[3]
	patch := func(change func(float64) float64) brook.Site {
		return reshaped(t, brook.New(), func(cell int, height float64) float64 {
			if cell/16 >= 7 && cell%16 < 3 {
				return change(height + 900)
			}
			return height + 900
		})
	}
	oneType := brook.New()
	oneType["buildings.csv"] = strings.ReplaceAll(oneType["buildings.csv"], "SHOP", "HOME")
	checkRefusals(t, map[string]brook.Site{
		`row 2: ground_m is 0, but the terrain around building "100"`: edited("buildings.csv", ground, "0"),
		"row 2: ground_m is 112":                             edited("buildings.csv", ground, "112"),
		"row 2: found_ht is -999":                            edited("buildings.csv", "0.25", "-999"),
		"row 2: found_ht is 103":                             edited("buildings.csv", "0.25", "103"),
		"row 2: begDamDep is 99":                             withColumn(brook.New(), "begDamDep", "99"),
		"row 2: val_cont 9999999 looks like a marker":        edited("buildings.csv", "50000", "9999999"),
		"row 3: val_struct 101000000 is more than 100 times": oneType.Replace("buildings.csv", "101000.", "101000000."),
		"row 2: depth_m is -99":                              edited("curves.csv", "structure,-1", "structure,-99"),
		"row 4: sd_pct is 999":                               edited("curves.csv", "normal,1", "normal,999"),
		"row 2: first_floor_sd_m is 15":                      edited("occupancy.csv", "0.15", "15"),
		"0 in row 8, column 3 lies":                          patch(func(float64) float64 { return 0 }),
		"-999 in row 8, column 3 lies":                       patch(func(float64) float64 { return -999 }),
		"9999 in row":                                        patch(func(float64) float64 { return 9999 }),
		"is one of 6 cells that lie 694 m from all other":    patch(func(height float64) float64 { return height * 0.3048 }),
	})
}

func TestATableThatContradictsItselfIsRefused(t *testing.T) {
	checkRefusals(t, map[string]brook.Site{
		"row 2: ground_ft and ground_m disagree":       withColumn(brook.New(), "ground_ft", "103"),
		"row 2: x_ft and x_m disagree":                 withColumn(brook.New(), "x_ft", "350"),
		"row 4: damage_pct falls from 95 here to 40":   edited("curves.csv", "0,10,normal", "0,95,normal"),
		`row 4: dist is "normal", but the row also`:    edited("curves.csv", "normal,1,,", "normal,1,2,30"),
		`row 5: dist is "triangular", but the row als`: edited("curves.csv", "triangular,,5", "triangular,4,5"),
		"from its longitude and latitude":              withColumn(brook.New(), "longitude,latitude", "0.02,0.005").Append("terrain.prj", wktOf(t, 3395)),
	})
}

func TestSoundTerrainsAreNotRefused(t *testing.T) {
	for name, change := range map[string]func(int, float64) float64{
		"a sea at 0":      func(_ int, height float64) float64 { return max(height-102.5, 0) },
		"below sea level": func(_ int, height float64) float64 { return height - 104 },
		"around 999":      func(_ int, height float64) float64 { return math.Round(height + 896) },
		"a gorge":         func(_ int, height float64) float64 { return (height - 100) * 80 },
		"high walls":      func(cell int, height float64) float64 { return height + 300*float64(cell/128) },
	} {
		site := reshaped(t, edited("buildings.csv", "ground_m", "unread"), change)
		if _, err := Load(site.Write(t), nil); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestIDsAreText(t *testing.T) {
	site := edited("buildings.csv", "\n100,", "\n007,").Replace("buildings.csv", "\n101,", "\n7,").Replace("buildings.csv", "\n102,", "\n7.0,")
	s := load(t, site.Append("study.toml", "[[scenario]]\nname = 'x'\nraise_floors = 1\nraise_where = {id = 7}"))
	b := s.Scenarios[0].Portfolio.Buildings
	if b[1].ID != 7 || b[0].ID == 7 || b[2].ID == 7 || b[0].ID == b[2].ID || !strings.HasPrefix(s.Scenarios[1].Changes[0], "1 floors") {
		t.Errorf("ids %v, %v and %v; %v", b[0].ID, b[1].ID, b[2].ID, s.Scenarios[1].Changes)
	}
}

func TestAColumnSavedAsFloatsKeepsItsDraws(t *testing.T) {
	site := brook.New()
	site["buildings.csv"] = regexp.MustCompile(`(?m)^\d+`).ReplaceAllString(site["buildings.csv"], "$0.0")
	if s := load(t, site); !bytes.Equal(inputs(s), inputs(load(t, brook.New()))) || s.Buildings[0].ID != "100.0" {
		t.Errorf("building %q has other inputs", s.Buildings[0].ID)
	}
}

func TestColumnsMayHaveOtherNames(t *testing.T) {
	named := func(columns string) brook.Site {
		site := withColumn(edited("buildings.csv", "occtype,found_ht,val_struct", "Use,found_ht,Value ($)"), "occtype", "MILL")
		return site.Replace("study.toml", "curves =", "columns = {"+columns+"}\ncurves =")
	}
	if !bytes.Equal(inputs(load(t, named("occtype = 'use', val_struct = 'Value'"))), inputs(load(t, brook.New()))) {
		t.Error("other names gave other inputs")
	}
	oneType := func() brook.Site { return edited("study.toml", "curves =", "occtype = 'shop'\ncurves =") }
	if b := load(t, oneType().Replace("buildings.csv", "occtype", "unread")).Buildings[0]; b.Occupancy != "SHOP" {
		t.Errorf("got %+v", b)
	}
	checkRefusals(t, map[string]brook.Site{
		"buildings.csv has it": oneType(),
		`has the key "type"`:   named("type = 'use', val_struct = 'Value'"), "no column usage": named("occtype = 'usage', val_struct = 'Value'"),
	})
}

func TestWhatAProjectionFileSays(t *testing.T) {
	inMetres := `,VERTCS["NAVD_1988",VDATUM["x"],PARAMETER["Direction",1.0],UNIT["Meter",1.0]]`
	checkRefusals(t, map[string]brook.Site{
		`heights as "Meter", but the study takes them as "ft"; set terrain.elevation_unit`: brook.InFeet().Append("terrain.prj", wktOf(t, 2965)+inMetres),
		"does not keep distances": brook.New().Append("terrain.prj", wktOf(t, 4087)),
		"gdalwarp -r bilinear":    brook.New().Append("terrain.PRJ", wktOf(t, 4326)),
		"terrain.prj: it is not":  brook.New().Append("terrain.prj", "feet"),
		"terrain.prj says NAD83":  edited("study.toml", "[buildings]", "crs = 'EPSG:26917'\n[buildings]").Append("terrain.prj", wktOf(t, 26916)),
	})
	// At 60° north, Web Mercator doubles every distance.
	site := edited("terrain.asc", "yllcorner 0", "yllcorner 8399000").Append("terrain.prj", wktOf(t, 3857)).
		Replace("study.toml", "from = 400\nto = 500", "")
	site["buildings.csv"] = "id,longitude,latitude,occtype,found_ht,val_struct,val_cont\n1,0.005,60,HOME,0,1,1\n"
	if s := load(t, site); math.Abs(s.Scenarios[0].Site.River.Terrain.CellSize-50.1) > 0.2 || math.Abs(s.Buildings[0].Y-8399737.89) > 0.01 {
		t.Errorf("cells of %v m, and a building at %+v", s.Scenarios[0].Site.River.Terrain.CellSize, s.Buildings[0])
	}
}

// withPeaks gives the brook twelve plain peaks after the rows, which are "date\tflow\tcodes".
func withPeaks(rows ...string) brook.Site {
	for year := range 12 {
		rows = append(rows, fmt.Sprintf("%d-05-01\t%d\t", 1950+year, 5000-300*year))
	}
	return edited("study.toml", parameters, "peaks = 'p'").Append("p", "peak_dt\tpeak_va\tpeak_cd\n"+strings.Join(rows, "\n"))
}

func TestEveryPeakCodeIsLeftOutNamedOrRefused(t *testing.T) {
	s := load(t, withPeaks("1901-01-01\t60000\t3", "1902-01-01\t30000\t2,O", "1903-01-01\t6000\t2C", "1904-01-01\t900\t4,Bd"))
	const want = "1 with code 3 (dam failure) left out; 1 with code O (opportunistic value) left out; 1 with code 2 (estimate) used as stated; 1 with code 4"
	if record := s.Ladder.Gauge.Record; len(record) != 14 || record[13] != 6000 || len(s.PeakNotes) != 6 || !strings.HasPrefix(strings.Join(s.PeakNotes, "; "), want) {
		t.Errorf("%v: %q", record, s.PeakNotes)
	}
	var dammed []string
	for year := range 5 {
		dammed = append(dammed, fmt.Sprintf("%d-05-01\t1500\t6", 1970+year))
	}
	checkRefusals(t, map[string]brook.Site{
		`row 2: peak_cd "X" is no peak code`:            withPeaks("1901-01-01\t6000\tX"),
		"keep only the years of the river as it is now": withPeaks(dammed...),
		"row 3: water year 1950 already has a peak":     withPeaks("1949-11-01\t6000\t"),
		"row 2: peak_va 99999 looks like a marker":      withPeaks("1901-01-01\t99999\t"),
		"row 2: peak_va 60000 is more than 10 times":    withPeaks("1901-01-01\t60000\t"),
		"row 2: peak_va 85 is more than 10 times":       withPeaks("1901-01-01\t85\t"),
	})
}

func TestPeaksFromTheWaterDataAPI(t *testing.T) {
	const feature = `{"geometry": null, "properties": {"parameter_code": %q, "unit_of_measure": %q, "value": "%d", "water_year": %d, "qualifier": %s}}`
	features := []string{fmt.Sprintf(feature, "00060", "ft^3/s", 9000, 1900, `["ESTIMATED", "HISTORIC"]`)}
	for year := range 12 {
		features = append(features, fmt.Sprintf(feature, "00065", "ft", 20+year, 1950+year, `["GHNOTASSCPKQ"]`),
			fmt.Sprintf(feature, "00060", "ft^3/s", 5000-300*year, 1950+year, `["REGULATED"]`))
	}
	reply := func(rest string) brook.Site {
		return edited("study.toml", parameters, "peaks = 'p'").Append("p", `{"features": [`+strings.Join(features, ",")+"]"+rest+"}")
	}
	if s := load(t, reply("")); !slices.Equal(s.Ladder.Gauge.Record, load(t, withPeaks()).Ladder.Gauge.Record) || len(s.PeakNotes) != 2 {
		t.Errorf("%v: %q", s.Ladder.Gauge.Record, s.PeakNotes)
	}
	checkRefusals(t, map[string]brook.Site{
		"one page of a longer reply":       reply(`, "links": [{"rel": "next"}]`),
		`feature 1: unit_of_measure is "m`: reply("").Replace("p", "ft^3/s", "m^3/s"),
	})
}

func TestOnePageOfTheBuildingsIsRefused(t *testing.T) {
	const building = `{"geometry": {"type": "Point", "coordinates": [350, 150]},
		"properties": {"id": 1, "occtype": "HOME", "found_ht": 0, "val_struct": 1000, "val_cont": 500}}`
	reply := func(member string) brook.Site {
		site := brook.New()
		site["buildings.csv"] = `{` + member + `, "features": [` + building + `]}`
		return site
	}
	for _, member := range []string{
		`"links": [{"rel": "next"}]`, `"exceededTransferLimit": true`, `"properties": {"exceededTransferLimit": true}`, `"numberMatched": 2`, `"totalFeatures": 2`,
		`"links": [{"rel": "prev"}]`, `"next": "page/2"`, `"numberMatched": "2"`,
	} {
		checkRefusals(t, map[string]brook.Site{"one page of a longer reply": reply(member)})
	}
	for _, member := range []string{`"links": [{"rel": "self"}]`, `"properties": ["x"]`, `"numberMatched": 1`, `"totalFeatures": "unknown"`} {
		load(t, reply(member))
	}
}

func TestASidecarThatChangesTheGridIsRefused(t *testing.T) {
	ascii := brook.New()
	g, err := grid.Parse("", []byte(ascii["terrain.asc"]))
	system, _ := crs.Lookup(3395)
	var written bytes.Buffer
	if err != nil || g.Field().WriteTIFF(&written, system) != nil {
		t.Fatal(err)
	}
	tiff := func(extension, sidecar string) brook.Site {
		return edited("study.toml", "terrain.asc", "t.tif").Append("t.tif", written.String()).Append("t.tif"+extension, sidecar)
	}
	dataset := func(members string) string { return "<PAMDataset>" + members + "</PAMDataset>" }
	band := func(members string) string { return dataset(`<PAMRasterBand band="1">` + members + "</PAMRasterBand>") }
	place := func(west float64) string {
		return dataset(fmt.Sprintf("<GeoTransform> %v, %v, 0, %v, 0, %v</GeoTransform>", west, g.CellSize, g.North(), -g.CellSize))
	}
	checkRefusals(t, map[string]brook.Site{
		"another scale":                   ascii.Append("terrain.asc.aux.xml", band("<Scale>0.01</Scale>")),
		"another offset":                  tiff(".aux.xml", band("<Offset>5</Offset>")),
		"another marker for missing data": tiff(".aux.xml", band("<NoDataValue>1.02E+02</NoDataValue>")),
		"another place":                   tiff(".aux.xml", place(g.West+30)),
		"another coordinate system":       tiff(".aux.xml", dataset("<SRS>"+wktOf(t, 26916)+"</SRS>")),
		`unit of heights as "ft"`:         tiff(".aux.xml", band("<UnitType>ft</UnitType>")),
		"with control points":             tiff(".aux.xml", dataset(`<GCPList><GCP Pixel="0" Line="0" X="5" Y="5"/></GCPList>`)),
		"control points; convert":         tiff(".aux.xml", dataset(`<Metadata domain="xml:ESRI"><GeodataXform><SourceGCPs><Double>1</Double></SourceGCPs></GeodataXform></Metadata>`)),
		"with a mask":                     tiff(".msk", "II*"),
	})
	for _, harmless := range []string{
		"", place(g.West), dataset(`<Metadata domain="xml:ESRI"><GeodataXform><SpatialReference/></GeodataXform></Metadata>`), dataset("<SRS>" + system.WKT + "</SRS>"),
		band(`<NoDataValue>-9.999E+03</NoDataValue><Scale>1</Scale><Metadata><MDI key="STATISTICS_MEAN">3</MDI></Metadata>`),
	} {
		if s := load(t, tiff(".aux.xml", harmless)); len(s.Sources) != len(load(t, brook.New()).Sources) {
			t.Errorf("it read %v", s.Sources)
		}
	}
}
