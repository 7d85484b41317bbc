package study

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const noData = -9999

// asciiGrid returns a grid of 20 × 20 cells, whose rows are counted from the south.
func asciiGrid(cellSize float64, height func(column, row int) float64) string {
	text := fmt.Appendf(nil, "ncols 20\nnrows 20\nxllcorner 0\nyllcorner 0\ncellsize %v\n", cellSize)
	for cell := range 400 {
		text = fmt.Appendln(text, height(cell%20, 19-cell/20))
	}
	return string(text)
}

func expectRefusal(t *testing.T, site brook.Site, want string) {
	t.Helper()
	if _, err := Load(site.Write(t), nil); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v\nwant %s", err, want)
	}
}

// shoreStudy has the sea to the south, and one house in the north-east.
func shoreStudy(height func(column, row int) float64) brook.Site {
	return brook.Site{
		"terrain.asc": asciiGrid(50, height), "series.csv": "hours,storm_m\n0,0\n3,2.5\n6,0\n", "curves.csv": brook.New()["curves.csv"],
		"buildings.csv": "id,x,y,occtype,found_ht,val_struct,val_cont\n1,925,925,HOME,0,1000,0\n",
		"study.toml": `seed = 1
years = 1000
terrain = { file = "terrain.asc", unit = "m", unchecked = true }
buildings = { file = "buildings.csv", height_unit = "m", curves = "curves.csv" }
hydraulics = { series = "series.csv" }
[sea]
edge = "south"
level = "storm_m"
location = 1.6
scale = 0.3
shape = 0
`,
	}
}

func TestTheSeaDoesNotReachBehindADikeThroughMissingData(t *testing.T) {
	clipped := func(dike float64) brook.Site {
		return shoreStudy(func(column, row int) float64 {
			switch {
			case 5*column+2*row < 40:
				return noData
			case row < 4:
				return -1.5
			case row == 4:
				return dike
			}
			return 0.3
		})
	}
	expectRefusal(t, clipped(8), "from behind what protects it")
	expectRefusal(t, clipped(1.5).Append("study.toml", "from = 0\nto = 1000"), "from behind what protects it")
	load(t, clipped(0.3))
	load(t, clipped(8).Append("study.toml", "below = -1"))
	load(t, clipped(8).Append("study.toml", "from = 350\nto = 1000"))
}

func TestAWholeEdgeBringsNoWaterBehindABank(t *testing.T) {
	// A dike runs north, from the middle of the south edge.
	across := func(polder float64) func(column, _ int) float64 {
		return func(column, _ int) float64 { return []float64{-2, 2.9, polder}[1+cmp.Compare(column, 10)] }
	}
	expectRefusal(t, shoreStudy(across(0.3)), "from behind what protects it")
	expectRefusal(t, shoreStudy(across(-3)), "from behind what protects it")
	expectRefusal(t, shoreStudy(across(0.3)).Append("study.toml", "from = 0\nto = 1000"), "from behind what protects it")
	load(t, shoreStudy(across(0.3)).Append("study.toml", "below = -1"))
	load(t, shoreStudy(across(-3)).Append("study.toml", "from = 0\nto = 1000")) // two bays

	for _, height := range []func(column, row int) float64{
		func(_, row int) float64 { return 20 + when(row == 7, 1.5) },
		func(_, row int) float64 { return 20 + 0.2*float64(row) },
	} {
		expectRefusal(t, streetStudy(height, ""), "say where the channel is")
	}
}

func TestABarrierLeavesItsLagoonFullHoweverItIsWritten(t *testing.T) {
	lagoon := func(mouth float64) func(column, row int) float64 {
		return func(column, row int) float64 {
			switch {
			case row == 4 && column == 5:
				return mouth
			case row == 4:
				return 8
			case row > 15:
				return 0.6
			}
			return -3
		}
	}
	const levee = "[[scenario.levee]]\nline = [[275, 225], [276, 226]]\ncrest = 1.5\n"
	for _, key := range []string{"", "cut_off = 'wet'\n", "cut_off = 'dry'\n"} {
		s := load(t, shoreStudy(lagoon(-3)).Append("closed.asc", asciiGrid(50, lagoon(1.5))).Append("study.toml", key+
			"[[scenario]]\nname = 'levee'\n"+levee+"[[scenario]]\nname = 'terrain'\nterrain = 'closed.asc'\n[[scenario]]\nname = 'risen'\nsea_rise = 0.7\n"+levee))
		byLevee, byTerrain, risen := &s.Scenarios[1].Site, &s.Scenarios[2].Site, s.Scenarios[3].Site.River.Sea
		if !bytes.Equal(sim.Encode(byLevee), sim.Encode(byTerrain)) || len(byLevee.River.Sea.Pools) != 11*20 {
			t.Errorf("with %q, %d cells start wet behind the levee, and %d in the terrain", key, len(byLevee.River.Sea.Pools), len(byTerrain.River.Sea.Pools))
		}
		if len(risen.Pools) != 15*20 || risen.PoolLevel != 0.7 {
			t.Errorf("with %q and a higher sea, %d cells start at %v", key, len(risen.Pools), risen.PoolLevel)
		}
	}
}

func TestKeysThatWouldBeHalfAppliedAreRefused(t *testing.T) {
	const toml = "study.toml"
	hydraulics := func(site brook.Site, key string) brook.Site {
		return site.Replace(toml, "[hydraulics]", "[hydraulics]\n"+key)
	}
	scenario := func(text string) brook.Site { return brook.New().Append(toml, "[[scenario]]\nname = 'x'\n"+text) }
	slanted := brook.New()
	slanted["terrain.asc"] = asciiGrid(100, func(column, row int) float64 {
		if row > 10 && column > 30-row {
			return noData
		}
		return 100
	})
	for want, site := range map[string]brook.Site{
		"would cut off a series of 8 hours":       hydraulics(brook.Flashy(), "duration_hours = 7"),
		"another slope":                           brook.New().Replace(toml, "[[outflow]]", "[[outflow]]\nedge = 'east'\nfrom = 300\nto = 600\nslope = 0.01\n[[outflow]]"),
		"ramp_hours is 9":                         hydraulics(brook.Coast(), "ramp_hours = 9"),
		"hours starts at 100":                     hydraulics(brook.New(), "series = 's.csv'").Append("s.csv", "hours,q_m3s\n100,1\n101,2"),
		"must hold tide and surge together":       brook.Coast().Replace("series.csv", "8,101,", "8,104,"),
		"the sea's levels follow a GEV":           brook.Coast().Replace(toml, "[flows]", "[flows]\ndistribution = 'lp3'"),
		"lies in the sea, and would drain it":     brook.Coast().Append(toml, "[[outflow]]\nedge = 'north'\nslope = 0.01").Replace("series.csv", "0,101,101", "0,101,102.9").Replace("series.csv", ",103,", ",104,"),
		"the east edge runs through missing data": slanted,
		"highest is below the 1,000-year flow":    scenario("flow_factor = 3").Replace(toml, "log_sd", "highest = 800\nlog_sd"),
		"5 of the 5 cells of l.csv touch no":      scenario("[[scenario.levee]]\ncells = 'l.csv'\nraise = 1").Append("l.csv", "x,y\n50,550\n250,550\n450,550\n650,550\n850,550"),
	} {
		expectRefusal(t, site, want)
	}
}

func TestAScenarioIsAppliedWholeAndOnce(t *testing.T) {
	s := load(t, brook.New().Append("study.toml", `[[tributary]]
point = [350, 450]
flow = 10
[[scenario]]
name = "x"
flow_factor = 1.25
levee = [{ cells = "l.csv", where.part = 1, raise = 1 }, { cells = "l.csv", where.part = 2, raise = 1 }]`).
		Append("l.csv", "x,y,part\n50,850,1\n150,850,1\n250,850,1\n250,850,2\n350,850,2\n450,850,2"))
	before, after := &s.Scenarios[0].Site.River, &s.Scenarios[1].Site.River
	for cell := range 5 {
		if rise := after.Terrain.Bed[cell] - before.Terrain.Bed[cell]; math.Abs(rise-1) > 1e-9 {
			t.Errorf("cell %d rose by %v", cell, rise)
		}
	}
	peak, err := s.Scenarios[1].Scale(100)
	if got := []float64{before.Inflows[1].Flow.At(2*hour, 0), after.Inflows[1].Flow.At(2*hour, 0), peak}; err != nil || !slices.Equal(got, []float64{10, 12.5, 125}) {
		t.Errorf("a fixed flow, that flow in the scenario, and its peak for 100 are %v: %v", got, err)
	}
}
