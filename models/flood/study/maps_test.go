package study

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/internal/outside"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

func TestMapsOfDepthsAndOfLevelsAgree(t *testing.T) {
	const want = "[0.00 0.00 0.00 0.00 0.00 0.00 0.00 0.20 0.00 0.40 0.20 0.60] [0.20 0.60 0.40 0.80 0.60 1.00 0.80 1.20 1.00 1.40 1.20 1.60] 0 0.0316 0.1"
	for name, site := range map[string]brook.Site{
		"depths":                  brook.Mapped("depth"),
		"levels over the grounds": brook.Mapped("level").Replace("study.toml", "file = \"terrain.asc\"\nunit = \"m\"", ""),
		"levels over the terrain": brook.Mapped("level").Replace("buildings.csv", "ground_m", "unread"),
	} {
		m := load(t, site).Scenarios[0].Maps
		if got := fmt.Sprintf("%.2f %.2f %.3g %.3g %.3g", m.Floods[0].Depths, m.Floods[1].Depths, m.WetChance[0], m.WetChance[3*16], m.WetChance[4*16]); got != want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, want)
		}
	}
}

func TestRefusalsOfMaps(t *testing.T) {
	setting := func(holds, old, with string) brook.Site { return brook.Mapped(holds).Replace("study.toml", old, with) }
	checkRefusals(t, map[string]brook.Site{
		"inflow is for the solver":               brook.Mapped("depth").Append("study.toml", "[inflow]\nedge = 'west'"),
		"mode is for the solver":                 setting("depth", "seed", "mode = 'full'\nseed"),
		`maps.holds is ""`:                       setting("depth", `holds = "depth"`, ""),
		`has the key "1pct"`:                     setting("depth", "100 =", "1pct ="),
		"the number of maps.files is 1":          setting("depth", "10 = '10.asc', ", ""),
		"repeats the period":                     setting("depth", "'100.asc'", "'10.asc'"),
		"less than half as much water":           setting("depth", "10 =", "500 ="),
		"the value 102.5 puts the water 102 m":   setting("level", `"level"`, `"depth"`),
		"from its ground; check maps.holds":      setting("depth", `"depth"`, `"level"`),
		"maps of levels need the ground":         setting("level", `file = "terrain.asc"`, "").Replace("buildings.csv", "ground_m", "unread"),
		`building "100" at (900000, 650) is far`: brook.Mapped("depth").Replace("buildings.csv", "100,350", "100,900000"),
		"give the scenario maps of its own":      brook.Mapped("depth").Append("study.toml", "[[scenario]]\nname = 'x'\nflow_factor = 2"),
		"culvert and flow_factor need":           brook.Mapped("depth").Append("study.toml", "[[scenario]]\nname = 'x'\nculvert = [{ ends = [[150, 650], [350, 650]], diameter = 1 }]"),
		`under the scenario "x": damage_begins`:  brook.Mapped("depth").Append("study.toml", "[[scenario]]\nname = 'x'\nmaps = {50 = 'a', 100 = '100.asc'}").Append("a", brook.Mapped("depth")["10.asc"]),
		"its maps end at 50 years":               brook.Mapped("depth").Append("study.toml", "[[scenario]]\nname = 'x'\nmaps = {10 = '10.asc', 50 = 'a'}").Append("a", brook.Mapped("depth")["10.asc"]),
		"the study has no [maps]":                brook.New().Append("study.toml", "[[scenario]]\nname = 'x'\nmaps = {10 = 'a'}"),
	})
}

func TestAMapThatMissesTheTownIsRefused(t *testing.T) {
	frequent, rare := brook.Mapped("depth")["10.asc"], brook.Mapped("depth")["100.asc"]
	scenario := func(a, b string) brook.Site {
		return brook.Mapped("depth").Append("study.toml", "[[scenario]]\nname = 'x'\nmaps = {10 = 'a', 100 = 'b'}").Append("a", a).Append("b", b)
	}
	moved := func(text, west string) string { return strings.Replace(text, "xllcorner 0", "xllcorner "+west, 1) }
	flat := func(columns int, value string) string {
		return fmt.Sprintf("ncols %d\nnrows 9\nxllcorner 0\nyllcorner 0\ncellsize 100\n%s", columns, strings.Repeat(value+" ", 9*columns))
	}
	with := func(file, text string) brook.Site {
		site := brook.Mapped("depth")
		site[file] = text
		return site
	}
	checkRefusals(t, map[string]brook.Site{
		"100.asc lies wholly apart from 10.asc":  with("10.asc", moved(frequent, "90000")),
		`100.asc ends short of building "111"`:   with("100.asc", flat(12, "2")),
		"10.asc: it has negative depths":         with("10.asc", flat(16, "-1")),
		"a lies wholly apart from 10.asc":        scenario(moved(frequent, "9000"), moved(rare, "9000")),
		"which the 100-year map 100.asc floods":  scenario(flat(16, "0"), moved(rare, "600")),
		`scenario "x": maps: no map has any val`: scenario(flat(16, "-9999"), flat(16, "-9999")),
	})
	// A frequent flood's map may be cut to its water, and a scenario's may be dry.
	load(t, with("10.asc", flat(2, "1")))
	load(t, scenario(flat(16, "0"), moved(rare, "50")))
	load(t, scenario(flat(16, "-9999"), flat(16, "0")))
}

func TestMapsThatLeaveTheirBuildingsDryAreRefused(t *testing.T) {
	// Four houses stand in a row, in a metre of water over land at 10 m.
	street := func(holds string, house, beside float64) brook.Site {
		around := func(house, beside, elsewhere float64) string {
			return asciiGrid(4, func(column, row int) float64 {
				if row == 10 && column%4 == 2 {
					return house
				} else if row >= 9 && row <= 11 {
					return beside
				}
				return elsewhere
			})
		}
		site, water := brook.Mapped(holds), map[string]float64{"depth": 1, "level": 11}[holds]
		site["10.asc"], site["100.asc"], site["terrain.asc"] = around(house, beside, water), around(house, beside, water), around(13, 10, 10)
		site["buildings.csv"] = "id,x,y,occtype,found_ht,val_struct,val_cont\n"
		for id := range 4 {
			site.Append("buildings.csv", fmt.Sprintf("%d,%d,42,HOME,0,1000,0\n", id, 10+16*id))
		}
		return site
	}
	for _, site := range []brook.Site{street("depth", noData, 1), street("depth", 0, 1), street("level", noData, 11), street("level", 11, 11)} {
		expectRefusal(t, site, "as if the model had them as blocks")
	}
	load(t, street("depth", noData, 0.1))
	load(t, street("depth", 1, 1))
	load(t, street("depth", noData, 1).Append("study.toml", "mounds = true"))
}

// anywhere returns a study whose maps, in a system, reach far around a point.
func anywhere(code int, x, y float64, buildings string, types ...string) brook.Site {
	flat := fmt.Sprintf("ncols 1\nnrows 1\nxllcenter %v\nyllcenter %v\ncellsize 20000\n1", x, y)
	curves := "occtype,part,depth_m,damage_pct\n"
	for _, name := range types {
		curves += strings.ReplaceAll("X,structure,0,0\nX,structure,1,50\nX,contents,0,0\nX,contents,1,50\n", "X", name)
	}
	return brook.Site{"a.asc": flat, "b.asc": flat, "curves.csv": curves, "study.toml": fmt.Sprintf(`seed = 1
years = 2
buildings = { file = '%s', height_unit = "ft", curves = "curves.csv", contents_percent_of = "contents" }
maps = { holds = "depth", damage_begins = 10, unit = "m", crs = "EPSG:%d", files = { 10 = "a.asc", 100 = "b.asc" } }`, buildings, code)}
}

func TestDenversInventoryAsItComes(t *testing.T) {
	text, err := os.ReadFile(outside.Path(t, "nsi-denver/projected.csv"))
	if err != nil {
		t.Fatal(err)
	}
	reference, _ := table.Parse("", text, "fd_id")
	ids, _ := reference.Texts("fd_id")
	inventory, err := (&folder{locate: func(path string) string { return path }}).table("", outside.Path(t, "nsi-denver/nsi.gpkg"))
	if err != nil {
		t.Fatal(err)
	}
	written, _ := inventory.Texts("occtype")
	types := slices.Compact(slices.Sorted(slices.Values(written)))
	for _, file := range []string{"nsi.geojson", "nsi.gpkg"} {
		for _, code := range []int{2232, 26913, 5070} {
			xs, _ := reference.Numbers(fmt.Sprint("x_", code))
			ys, _ := reference.Numbers(fmt.Sprint("y_", code))
			s := load(t, anywhere(code, xs[0], ys[0], outside.Path(t, "nsi-denver/"+file), types...))
			var structures, contents, worst float64
			for i, b := range s.Scenarios[0].Portfolio.Buildings {
				structures, contents = structures+b.Structure/100, contents+b.Contents/100
				row := slices.Index(ids, s.Buildings[i].ID)
				worst = max(worst, math.Hypot(s.Buildings[i].X-xs[row], s.Buildings[i].Y-ys[row])*s.Length.SI)
			}
			got := fmt.Sprintf("%d %d %.0f %.0f", len(s.Buildings), len(s.Scenarios[0].Portfolio.Occupancies), structures, contents)
			if t.Logf("%s in EPSG:%d: within %.4f m", file, code, worst); got != "250 14 64131955 39082271" || !(worst < 0.01) {
				t.Errorf("got %s", got)
			}
		}
	}
}

func TestTheLineForAnotherProjectionWorks(t *testing.T) {
	const properties = `"id": 1, "occtype": "A", "found_ht": 0, "val_struct": 1, "val_cont": 1`
	for name, text := range map[string]string{
		"homes.csv":     "id,longitude,latitude,occtype,found_ht,val_struct,val_cont\n007,5.3872,52.1552,A,0,1,1\n",
		"homes.geojson": `{"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {` + properties + `}, "geometry": {"type": "Point", "coordinates": [5.3872, 52.1552]}}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			path := anywhere(28992, 155000, 463000, name, "A").Append(name, text).Write(t)
			_, err := Load(path, nil)
			cause, line, ok := strings.Cut(fmt.Sprint(err), "project the buildings with: ")
			if !ok || !strings.Contains(cause, "Oblique_Stereographic") {
				t.Fatal(err)
			}
			if _, err := exec.LookPath("ogr2ogr"); err != nil {
				t.Skip("GDAL is not installed")
			}
			if said, err := exec.Command("sh", "-c", line).CombinedOutput(); err != nil {
				t.Fatalf("%s: %v: %s", line, err, said)
			}
			s := load(t, anywhere(28992, 155000, 463000, filepath.Join(filepath.Dir(path), "homes-converted.gpkg"), "A"))
			if b := s.Buildings[0]; math.Hypot(b.X-155000, b.Y-463000) > 10 {
				t.Errorf("got %+v", b)
			}
		})
	}
}

func TestZerosInAMapOfLevelsFloodNoPolder(t *testing.T) {
	polder := func(ground string, level func(column, row int) float64) brook.Site {
		site := brook.Mapped("level").Replace("study.toml", "file = \"terrain.asc\"\nunit = \"m\"", "")
		site["10.asc"], site["100.asc"] = asciiGrid(4, level), asciiGrid(4, level)
		site["buildings.csv"] = "id,x,y,ground_m,occtype,found_ht,val_struct,val_cont\n1,42,42," + ground + ",HOME,0,1000,0\n"
		return site
	}
	riverside := func(column, _ int) float64 { return float64(max(5-column, 0)) }
	expectRefusal(t, polder("-2", riverside), "declare 0 as the marker")
	if chances := load(t, polder("2", riverside)).Scenarios[0].Maps.WetChance; chances[0] == 0 || chances[10] > 0 {
		t.Errorf("the chances of water are %v", chances[:11])
	}
	besideALake := func(column, _ int) float64 { return []float64{0.05, 0, 0.05}[column/7] }
	expectRefusal(t, polder("-2", besideALake), "declare 0 as the marker")
	sloping := func(column, _ int) float64 { return float64(column-10) / 50 }
	if depth := load(t, polder("-2", sloping)).Scenarios[0].Maps.Floods[0].Depths[0]; depth != 2 {
		t.Errorf("water that passes the datum is %v m deep", depth)
	}
	expectRefusal(t, polder("-2", func(int, int) float64 { return noData }), "no map has any water")
}

func TestAnUndeclaredMarkerFloodsNoDryLand(t *testing.T) {
	withDry := func(unit string, dry float64) brook.Site {
		site := brook.Mapped("depth")
		depth := func(column, row int) float64 {
			if column > 9 {
				return dry
			}
			return float64(90 + column + row)
		}
		site["study.toml"] = "seed = 1\nyears = 10\nbuildings = { file = 'buildings.csv', height_unit = 'm', curves = 'curves.csv' }\n" +
			"maps = { holds = 'depth', damage_begins = 10, unit = '" + unit + "', files = { 10 = '10.asc', 100 = '100.asc' } }"
		site["10.asc"], site["100.asc"] = asciiGrid(4, depth), asciiGrid(4, depth)
		site["buildings.csv"] = "id,x,y,occtype,found_ht,val_struct,val_cont\n1,62,42,HOME,0,1000,0\n"
		return site
	}
	for dry, unit := range map[float64]string{32767: "mm", 9999: "mm", 999: "cm", 255: "cm", 99.9: "cm"} {
		expectRefusal(t, withDry(unit, dry), fmt.Sprint("many of its cells are exactly ", dry))
	}
	load(t, withDry("cm", 0)) // ten of its cells have 99
}

func TestPointsAreNotMovedByAGuessedSystem(t *testing.T) {
	homes := func(gridCode int, keys string) brook.Site {
		return anywhere(gridCode, 410_000, 1_800_000, "b.csv", "A").Replace("study.toml", "height_unit", keys+"height_unit").
			Append("b.csv", "id,x,y,occtype,found_ht,val_struct,val_cont\n1,410000,1800000,A,0,1,1\n")
	}
	load(t, homes(2244, ""))
	load(t, homes(2244, "crs = 'EPSG:2244', "))
	keywords := homes(2965, "crs = 'EPSG:2965', ").Append("a.prj", "Projection STATEPLANE\nFipszone 1301\nUnits FEET\n")
	load(t, keywords)
	checkRefusals(t, map[string]brook.Site{
		`set buildings.crs = "EPSG:2965"`:              homes(2965, "crs = 'EPSG:2244', "),
		`set maps.crs = "EPSG:2965"`:                   homes(2244, "crs = 'EPSG:2965', "),
		"name the grid's system with the key maps.crs": keywords.Replace("study.toml", `crs = "EPSG:2965", `, ""),
	})
}
