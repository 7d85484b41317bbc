package study

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

// saying gives a grid a file in which a GIS has noted keys and their values.
func saying(site brook.Site, name string, items ...string) brook.Site {
	site.Append(name+".aux.xml", "<PAMDataset><PAMRasterBand><Metadata>")
	for item := range slices.Chunk(items, 2) {
		site.Append(name+".aux.xml", fmt.Sprintf("<MDI key=%q>%s</MDI>", item[0], item[1]))
	}
	return site.Append(name+".aux.xml", "</Metadata></PAMRasterBand></PAMDataset>")
}

func TestWhatFilesSayOfTheirHeightsMustAgree(t *testing.T) {
	const toml = "study.toml"
	const ngvd29 = `,VERTCS["NGVD_1929",VDATUM["National_Geodetic_Vertical_Datum_1929"],PARAMETER["Direction",1.0],UNIT["Meter",1.0]]`
	navd88 := func(site brook.Site) brook.Site {
		return site.Replace(toml, "[terrain]", "[terrain]\ncrs = 'EPSG:3395+5703'")
	}
	named := func(key, column string) brook.Site {
		return navd88(edited("buildings.csv", key, column)).Replace(toml, "curves =", fmt.Sprintf("columns = { %s = %q }\ncurves =", key, column))
	}
	maxima := func(column string) brook.Site {
		site := navd88(brook.Coast()).Replace(toml, "location = 102.5\nscale = 0.25\nshape = -0.1\nrecord_years = 50", fmt.Sprintf("maxima = { file = 'm.csv', column = %q, unit = 'm' }", column))
		return site.Append("m.csv", column+strings.Repeat("\n102.5\n102.6\n102.9", 4))
	}
	scenario := navd88(brook.New()).Append(toml, "[[scenario]]\nname = 'x'\nterrain = 'new.asc'").Append("new.asc", brook.New()["terrain.asc"])
	checkRefusals(t, map[string]brook.Site{
		`terrain.asc: terrain.crs measures heights from NAVD88, but terrain.asc from NGVD29`: navd88(brook.New()).Append("terrain.prj", wktOf(t, 3395)+ngvd29),
		`new.prj measures heights from NGVD29, but terrain.asc from NAVD88`:                  scenario.Append("new.prj", wktOf(t, 3395)+ngvd29),
		`100.prj measures heights from NGVD29, but terrain.asc from NAVD88`:                  navd88(brook.Mapped("level")).Append("100.prj", wktOf(t, 3395)+ngvd29),
		`"storm_mllw_m" measures heights from MLLW`:                                          navd88(brook.Coast()).Replace(toml, "storm_m", "storm_mllw_m").Replace("series.csv", "storm_m", "storm_mllw_m"),
		`"Highest [m MLLW]" measures heights from MLLW`:                                      maxima("Highest [m MLLW]"),
		`as "ft", but the study takes them as "m"; set sea.maxima.unit`:                      maxima("Level in feet"),
		`"lag_ngvd29" measures heights from NGVD29`:                                          named("ground_m", "lag_ngvd29"),
		`"elev_ft" gives the unit of heights as "ft"`:                                        named("ground_m", "elev_ft"),
		`as "cm", but the study takes them as "m"; set buildings.height_unit`:                named("found_ht", "step_cm"),
		`holds elevations above NAVD88`:                                                      named("found_ht", "ffe_navd88"),
		`UNITS gives the unit of heights as "ft", but the study takes them as "m"; set maps`: saying(brook.Mapped("depth"), "10.asc", "UNITS", "feet"),
		`as "metre", but its .aux.xml file's units as "cm"`:                                  saying(brook.New(), "terrain.asc", "units", "cm").Append("terrain.prj", wktOf(t, 3395)+","+wktOf(t, 5703)),
		"holds water levels, but the study takes it for depths":                              saying(brook.Mapped("depth"), "10.asc", "TYPE", "Water Surface Elevation"),
		"holds depths, but the study takes it for terrain":                                   saying(brook.New(), "terrain.asc", "TYPE", "Depth"),
		"holds values in m/s": saying(brook.Mapped("depth"), "10.asc", "units", "m/s"),
	})
	load(t, maxima("Water Elevation [m NAVD88]"))
	load(t, named("ground_m", "lag_navd88_m"))
	load(t, saying(navd88(brook.Mapped("depth")), "10.asc", "TYPE", "Depth", "UNITS", "meters").Append("100.prj", wktOf(t, 3395)+ngvd29))
}

func TestEveryStatedSystemIsReadOrRefused(t *testing.T) {
	const toml = "study.toml"
	g, err := grid.Parse("", []byte(brook.New()["terrain.asc"]))
	system, _ := crs.Lookup(3395)
	var tiff bytes.Buffer
	if err != nil || g.Field().WriteTIFF(&tiff, system) != nil {
		t.Fatal(err)
	}
	beside := func(prj string) brook.Site {
		return edited(toml, "terrain.asc", "t.tif").Append("t.tif", tiff.String()).Append("t.prj", prj)
	}
	buildings := func(keys, text string) brook.Site {
		return edited(toml, `"buildings.csv"`, "'b'\n"+keys).Append("b", text)
	}
	const layer = `{"crs": {"properties": {"name": "EPSG:2965"}}, "features": [{"geometry": {"type": "Point", "coordinates": [350, 150]},
		"properties": {"id": 1, "occtype": "HOME", "found_ht": 0, "val_struct": 1000, "val_cont": 500, "east": 1}}]}`
	checkRefusals(t, map[string]brook.Site{
		"but t.prj says NAD83":                  beside(wktOf(t, 26916)),
		`terrain.crs is "3857", but must be`:    edited(toml, "[terrain]", "[terrain]\ncrs = '3857'"),
		"but the study's is WGS 84 / World":     brook.Mapped("level").Replace(toml, "[terrain]", "[terrain]\ncrs = 'EPSG:2965'").Append(toml, "crs = 'EPSG:3395'"),
		"but b says NAD83 / Indiana East":       buildings("crs = 'EPSG:26916'", layer),
		"has another unit than the grid":        buildings("", layer),
		"the places in b are its geometry":      buildings("columns = { x = 'east' }", layer),
		"which Tidepool does not shift":         buildings("crs = 'EPSG:4267'", "id,lon,lat,occtype,found_ht,val_struct,val_cont\n1,0.005,0.005,HOME,0,1,1").Append("terrain.prj", system.WKT),
		`coordinates are in "ft" or "m"`:        edited(toml, `unit = "m"`, `unit = "cm"`),
		"call the column peak_cfs or peak_m3s,": edited(toml, parameters, "peaks = 'p'").Append("p", "peak_va"+strings.Repeat("\n100\n120\n190", 4)),
	})
	load(t, beside("Proj Title=Muncie\nCurrent Plan=p01"))
}

func TestPeaksInAnyUnitOfFlow(t *testing.T) {
	for ending, perCumec := range map[string]float64{"m3s": 1, "cfs": 35.314667, "kcfs": 0.035314667, "ls": 1000, "mld": 86.4, "mgd": 22.824465} {
		text := "year;Peak (" + ending + ")\n"
		for year := range 10 {
			text += fmt.Sprintf("%d;%.8f\n", 2000+year, float64(100+10*year)*perCumec)
		}
		gauge := load(t, edited("study.toml", parameters, "peaks = 'p'").Append("p", text)).Ladder.Gauge
		if got := gauge.Record[0] * gauge.Unit; math.Abs(got-100) > 1e-4 {
			t.Errorf("100 m³/s in %s became %v", ending, got)
		}
	}
}

func TestAShapefileIsReadWithItsCompanions(t *testing.T) {
	site := brook.Site{"b.PRJ": wktOf(t, 26916), "b.cpg": "OEM 850\r\n"}
	for _, extension := range []string{".shp", ".dbf"} {
		data, err := os.ReadFile("../layer/testdata/points" + extension)
		if err != nil {
			t.Fatal(err)
		}
		site["b"+extension] = string(data)
	}
	files := new(folder)
	_, files.locate = Files(site.Write(t))
	features, err := files.layer("", "b.shp", "")
	if err != nil {
		t.Fatal(err)
	}
	if names, _ := features.Texts("name"); names[1] != "Müller" || features.System.Unit.Metres != 1 || len(files.sources) != 4 {
		t.Errorf("%q in %v, from %v", names, features.System, files.sources)
	}
	delete(site, "b.dbf")
	_, files.locate = Files(site.Write(t))
	if _, err := files.layer("", "b.shp", ""); err == nil || !strings.Contains(err.Error(), "no b.dbf beside it") {
		t.Error(err)
	}
}

func TestAFootMarkIsReadOnlyInAColumnOfFeet(t *testing.T) {
	load(t, brook.InFeet().Append("buildings.csv", "marked,2790,2130,337',HOME,3',100000,50000\n"))
	expectRefusal(t, brook.New().Append("buildings.csv", "marked,850,650,,HOME,3',100000,50000\n"), "is not a number")
}
