package study

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

func TestBuildingsOffTheTerrainAreLeftOutOnlyIfAsked(t *testing.T) {
	leaving := func(site brook.Site) brook.Site {
		return site.Replace("study.toml", "[buildings]", "[buildings]\noff_terrain = 'leave out'")
	}
	withFar := func(site brook.Site) brook.Site {
		return site.Replace("buildings.csv", "\n101,", "\nfar,5000,450,,BARN,0,700,50\nnear,-1,450,,HOME,0,200,\n101,")
	}
	for _, site := range []func() brook.Site{brook.New, func() brook.Site { return brook.Mapped("depth") }} {
		s := load(t, leaving(withFar(site())))
		if !bytes.Equal(inputs(s), inputs(load(t, site()))) || !reflect.DeepEqual(s.OffTerrain, &OffTerrain{[]string{"far", "near"}, 950}) {
			t.Errorf("it leaves out %+v, or changes the others", s.OffTerrain)
		}
	}
	checkRefusals(t, map[string]brook.Site{
		`set buildings.off_terrain = "leave out"`: withFar(brook.New()),
		"every building is off the terrain":       leaving(edited("terrain.asc", "xllcorner 0", "xllcorner 9000")),
		"buildings.csv row 5: found_ht":           leaving(withFar(brook.New())).Replace("buildings.csv", "0.25,101000", "99,101000"),
		`can only be "leave out"`:                 edited("study.toml", "[buildings]", "[buildings]\noff_terrain = 'dry'"),
	})
}

func withScenario(site brook.Site, keys string) brook.Site {
	return site.Append("study.toml", "\n[[scenario]]\nname = 'x'\n"+keys+"\n")
}

func TestAScenariosBuildingsAreThoseOfAStudyOfThem(t *testing.T) {
	for _, site := range []func() brook.Site{brook.New, func() brook.Site { return brook.Mapped("level") }} {
		plain := site()
		lines := strings.Split(plain["buildings.csv"], "\n")
		later := strings.Join([]string{lines[0], "new,1250,350,,SHOP,0.5,7000,0", strings.Replace(lines[5], ",50000", ",9", 1), lines[2]}, "\n")
		curves := strings.ReplaceAll(plain["curves.csv"], ",60,normal", ",55,normal")
		plain["buildings.csv"], plain["curves.csv"] = later, curves
		alone := load(t, plain).Scenarios[0]

		s := load(t, withScenario(site(), "buildings = 'later.csv'\ncurves = 'proofed.csv'").Append("later.csv", later).Append("proofed.csv", curves))
		x := s.Scenarios[1]
		for i, row := range []int{12, 4, 1} {
			if x.Portfolio.Buildings[row] != alone.Portfolio.Buildings[i] || !reflect.DeepEqual(x.Portfolio.Occupancies, alone.Portfolio.Occupancies) {
				t.Errorf("building %d is %+v, and not %+v", row, x.Portfolio.Buildings[row], alone.Portfolio.Buildings[i])
			}
			if x.Maps == nil && x.Site.Plots[row] != alone.Site.Plots[i] || x.Maps != nil && x.Maps.Floods[1].Depths[row] != alone.Maps.Floods[1].Depths[i] {
				t.Errorf("building %d meets other water", row)
			}
		}
		if added := s.Scenarios[0].Portfolio.Buildings[12]; added.Structure != 0 || table.Sum(x.Values) != 7000+104009.25+151000.25 {
			t.Errorf("the baseline has %+v, and the scenario is worth %v", added, x.Values)
		}
		if !slices.Equal(x.Differences, []string{BuildingsChange, CurvesChange}) {
			t.Errorf("it differs in %v", x.Differences)
		}
	}
}

func TestAScenarioSaysHowManyOfItsBuildingsLieBeyondTheMaps(t *testing.T) {
	site := withScenario(brook.Mapped("depth"), "buildings = 'later.csv'")
	x := load(t, site.Append("later.csv", site["buildings.csv"]+"suburb,5000,450,,HOME,0,700,50\n")).Scenarios[1]
	if !strings.Contains(x.Changes[0], "1 beyond the maps") {
		t.Errorf("it says %q", x.Changes)
	}
}

func TestAScenarioScalesAndRemovesBuildings(t *testing.T) {
	x := load(t, withScenario(brook.New(), "value_factor = 2\nvalue_where = { occtype = 'SHOP' }\nremove_where = { id = 101 }")).Scenarios[1]
	if want := []float64{150000.25, 0, 2 * 152000.25}; !slices.Equal(x.Values[:3], want) || x.Portfolio.Buildings[2].Contents != 100*100_000 {
		t.Errorf("the values are %v", x.Values)
	}
}

func TestMoreRainIsAsIfItsSeriesSaidSo(t *testing.T) {
	doubled := brook.Flashy().Replace("series.csv", "40,20", "40,40").Replace("series.csv", "100,10", "100,20")
	x := load(t, withScenario(brook.Flashy(), "rain_factor = 2")).Scenarios[1]
	if !reflect.DeepEqual(x.Site, load(t, doubled).Scenarios[0].Site) || !slices.Equal(x.Differences, []string{RainChange}) {
		t.Errorf("its rain is %v, and it differs in %v", x.Site.River.Rain, x.Differences)
	}
}

func TestBadChangesAndCostsAreRefused(t *testing.T) {
	priced := func(keys string) brook.Site {
		return withScenario(brook.Coast().Append("study.toml", "[economics]\ndiscount_rate = 0.03\nperiod = 50\nyear = 2030\n"), "raise_floors = 1\n"+keys)
	}
	const again = "cost = 5\n[[scenario]]\nname = 'y'\nraise_floors = 1\n"
	const buyout = "[[scenario]]\nname = 'buyout'\nremove_where = { id = 101 }\ncost = 5\n"
	load(t, priced("cost = 5\n"+buyout+"against = 'x'")) // one measure in place of another
	checkRefusals(t, map[string]brook.Site{
		`later.csv row 2: building "100" has another place or ground`: withScenario(brook.New(), "buildings = 'later.csv'").
			Append("later.csv", strings.Replace(brook.New()["buildings.csv"], "100,350", "100,360", 1)),
		"value_factor is 0":                  withScenario(brook.New(), "value_where = { id = 100 }"),
		"rain_factor needs a [rain]":         withScenario(brook.New(), "rain_factor = 2"),
		"rain_factor is 120":                 withScenario(brook.Flashy(), "rain_factor = 120"),
		"which needs [economics]":            withScenario(brook.New(), "raise_floors = 1\ncost = 5"),
		"which is 0.03 for 3%, is 3":         priced("cost = 5").Replace("study.toml", "0.03", "3"),
		"cost is -5":                         priced("cost = -5"),
		"cost plus annual_cost is 0":         priced("cost = 0"),
		"built is 2080":                      priced("cost = 5\nbuilt = 2080"),
		"give economics.year":                priced("year = 2060").Replace("study.toml", "year = 2030", ""),
		"against a scenario of its own year": priced("cost = 5\nyear = 2060"),
		"grown has the key value_factor":     priced("cost = 5\n[[scenario]]\nname = 'grown'\nvalue_factor = 2\n" + buyout + "against = 'grown'"),
		"grown has the key curves": priced("cost = 5\n[[scenario]]\nname = 'grown'\ncurves = 'curves.csv'\n" +
			"[[scenario]]\nname = 'rival'\nagainst = 'grown'\ncurves = 'curves.csv'\nraise_floors = 1\ncost = 5\n" + buyout + "against = 'rival'"),
		"in the sea, which no measure buys":       priced("cost = 5\nsea_rise = 0.1"),
		`shows the measure "x" in the same year`:  priced(again + "measure = 'x'"),
		"must name an earlier scenario that has":  priced(again + "measure = 'z'"),
		"so give the costs only in that scenario": priced(again + "measure = 'x'\ncost = 5"),
	})
}
