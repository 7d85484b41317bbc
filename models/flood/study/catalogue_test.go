package study

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestACatalogueIsReadAsItWasSaved(t *testing.T) {
	essence := func(site brook.Site) (storms []Storm) {
		for _, s := range load(t, site).Scenarios[0].Catalogue.Storms {
			s.place = ""
			storms = append(storms, s)
		}
		return storms
	}
	resaved := brook.Catalogued()
	resaved["storms.csv"] = "\ufeffOur storms;;;\r\n\r\nSeries;Event ID;Rate;Kind;Notes\r\n.\\cyclone.csv;cyclone;1,5E-02;summer;\"a; b\"\r\n;;;\r\n thaw.csv ;thaw;1,5;winter\r\nfront.csv;front;0,25;winter"
	if got, want := essence(resaved), essence(brook.Catalogued()); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestBadCataloguesAreRefused(t *testing.T) {
	row := func(old, with string) brook.Site { return brook.Catalogued().Replace("storms.csv", old, with) }
	key := func(old, with string) brook.Site { return brook.Catalogued().Replace("study.toml", old, with) }
	dated := func(rows, keys string) brook.Site {
		return brook.Gridded("storm,year,grid\na,1990,1.asc\n"+rows).Append("study.toml", keys)
	}
	gridded := func() brook.Site { return brook.Gridded("storm,rate,grid\na,1,1.asc") }
	many := []byte("storm,rate,grid\n")
	for i := range maxStorms + 1 {
		many = fmt.Append(many, i, ",0.1,1.asc\n")
	}
	checkRefusals(t, map[string]brook.Site{
		"storms.csv row 3: rate is -0.25":                                      row("0.25", "-0.25"),
		`storms.csv row 3: rate "1 in 4" is not a number`:                      row("0.25", "1 in 4"),
		"storms.csv row 3: rate 0.00 may have been rounded":                    row("0.25", "0.00"),
		"storms.csv row 3: rate is empty":                                      row("0.25", ""),
		"storms.csv row 3: the storm has no name":                              row("front,", ","),
		`storms.csv row 3: storm "thaw" is already in row 2`:                   row("front,", "thaw,"),
		`storms.csv row 3: storm "front" needs a file`:                         row("front.csv", ""),
		`storms.csv row 3: storm "front": there is no file`:                    row("front.csv", "back.csv"),
		`storms.csv row 5: "Total" looks like a summary`:                       brook.Catalogued().Append("storms.csv", "Total,,1.765,\n"),
		"needs either a column rate":                                           row("rate", "return_period"),
		"has a column of weights":                                              row("series", "series,weight"),
		`storms.csv row 3: storm "front": front.csv row 3: flow_m3s is -400`:   brook.Catalogued().Replace("front.csv", "400", "-400"),
		`storms.csv row 3: storm "front": front.csv: no column rain_mm_h`:      brook.Catalogued().Replace("front.csv", "rain", "snow"),
		"lower years to 2266288":                                               key("years = 2000", "years = 3000000"),
		"precision, years_per_shard":                                           key("years = 2000", "precision = 0.01"),
		"delete the distribution of the river's peaks":                         key("[flows]", "[flows]\n"+parameters),
		"give one number for hydraulics.manning_n":                             key("[hydraulics]", "[hydraulics]\nmanning_n = [0.02, 0.03, 0.04]"),
		"delete hydraulics.series":                                             key("[hydraulics]", "[hydraulics]\nseries = 'thaw.csv'"),
		"give each inflow the key flow":                                        key("flow = 'flow", "hydrograph = 'flow"),
		"catalogue.years is for a table with a column year":                    key("[catalogue]", "[catalogue]\nyears = 50"),
		"are for grids, and storms.csv lists none":                             key("[catalogue]", "[catalogue]\nunit = 'm'"),
		"give one number for flow_factor":                                      withScenario(brook.Catalogued(), "flow_factor = [1, 1.1, 1.2]"),
		"the study has no [catalogue]":                                         withScenario(brook.New(), "catalogue = 'storms.csv'"),
		"give catalogue.years":                                                 dated("", ""),
		"storms.csv row 3: the years from 1990 to 2000 are more than":          dated("b,2000,1.asc", "years = 10"),
		"storms.csv row 3: year 1991.5 is not a whole number":                  dated("b,1991.5,1.asc", "years = 10"),
		`storms.csv row 3: storm "a" has another file or kind in row 2`:        dated("a,1991,3.asc", "years = 10"),
		"must be a multiple of the catalogue's 30":                             dated("", "years = 30"),
		"every rate in storms.csv is 0":                                        brook.Gridded("storm,rate,grid\na,0.0,1.asc"),
		"storms.csv row 50002: a catalogue has at most 50000 storms":           brook.Gridded(string(many)),
		`catalogue.holds is ""`:                                                gridded().Replace("study.toml", "holds = 'depth'", ""),
		"no grid in storms.csv has any water":                                  gridded().Replace("1.asc", "1 0", "0 0"),
		`storms.csv row 2: storm "a": 1.asc: buildings.csv row 2: building "w`: gridded().Replace("1.asc", "1 0", "999 0"),
		"hydraulics is for the solver":                                         gridded().Append("study.toml", "[hydraulics]\nmanning_n = 0.03"),
		`far.asc does not reach building "west"`: withScenario(gridded(), "catalogue = 'later.csv'").Append("later.csv", "storm,rate,grid\na,1,far.asc").
			Append("far.asc", strings.Replace(gridded()["1.asc"], "xllcorner 0", "xllcorner 900", 1)),
		"give the scenario a catalogue of its own": withScenario(gridded(), "flow_factor = 2"),
	})
}

func FuzzCatalogue(f *testing.F) {
	f.Add(brook.Catalogued()["storms.csv"], "")
	f.Add("id;year;series;grid\n1;3;thaw.csv;\n1;4;thaw.csv;\n2;4;;1.asc", "years = 10\nholds = 'depth'\nunit = 'm'")
	f.Add("id,rate,grid\n1,0.5,1.asc", "holds = 'depth'\nunit = 'm'")
	f.Fuzz(func(t *testing.T, table, keys string) {
		if strings.ContainsAny(table+keys, `/\`) {
			t.Skip("it could name a file outside its folder")
		}
		site := brook.Catalogued().Append("study.toml", keys).Append("1.asc", brook.Gridded("")["1.asc"])
		site["storms.csv"] = table
		s, err := Load(site.Write(t), nil)
		if err != nil {
			return
		}
		c := s.Scenarios[0].Catalogue
		for _, storm := range c.Storms {
			inSpan := len(storm.Years) == 0 || storm.Years[0] >= 0 && storm.Years[len(storm.Years)-1] < c.Span
			if !(storm.Rate >= 0) || !inSpan || (storm.Series == nil) == (storm.Grid == nil) {
				t.Errorf("%+v", storm)
			}
		}
	})
}

func TestTheSeasEdgeIsCheckedUpToACataloguesHighestStorm(t *testing.T) {
	site := brook.New()
	// The southern edge has the sea, a dike of 9 m, and land at 5 m behind that.
	site["terrain.asc"] = "ncols 8\nnrows 8\nxllcorner 0\nyllcorner 0\ncellsize 100\n" + strings.Repeat("-3 -3 -3 -3 -3 9 5 5\n", 8)
	site["buildings.csv"] = "id,x_m,y_m,occtype,found_ht,val_struct,val_cont\n1,750,450,HOME,0,1000,0\n"
	site["study.toml"] = `seed = 1
years = 1000
terrain = { file = "terrain.asc", unit = "m" }
buildings = { file = "buildings.csv", height_unit = "m", curves = "curves.csv" }
catalogue = { file = "storms.csv" }
sea = { edge = "south", level = "sea_m" }
`
	site.Append("storms.csv", "storm,rate,series\nlow,1,low.csv\nhigh,0.01,high.csv").
		Append("low.csv", "hours,sea_m\n0,0\n3,0.5\n6,0").Append("high.csv", "hours,sea_m\n0,0.3\n3,7\n6,0.3")
	checkRefusals(t, map[string]brook.Site{"would flood that land from behind": site})
}

func TestACatalogueOfLevelsDoesNotReadTheTerrainForEachStorm(t *testing.T) {
	readings := func(storms int) (count int) {
		site := brook.Mapped("level").Replace("study.toml", "[maps]", "[catalogue]").Replace("study.toml", "files = {", "file = 'storms.csv' #")
		site["storms.csv"] = "storm,rate,grid\n"
		for storm := range storms {
			site.Append("storms.csv", fmt.Sprintf("%d,0.01,storm%[1]d.asc\n", storm))[fmt.Sprintf("storm%d.asc", storm)] = site["10.asc"]
		}
		name, locate := Files(site.Write(t))
		if _, err := LoadFrom(name, func(name string) string {
			if name == "terrain.asc" {
				count++
			}
			return locate(name)
		}, nil); err != nil {
			t.Fatal(err)
		}
		return count
	}
	if one, ten := readings(1), readings(10); one == 0 || ten != one {
		t.Errorf("the terrain is read %d times for one storm, and %d for ten", one, ten)
	}
}
