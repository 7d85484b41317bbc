package flood

import (
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestFastModesMapOfChancesHasNoErrorOfSampling(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	dir, site := t.TempDir(), oneHouse(275, 0, "years = 100").Append("study.toml", "[[scenario]]\nname = 'wetter'\nflow_factor = [0.9, 1.1, 1.2]")
	few, many := run(t, load(t, site, nil), dir, nil).Scenarios[1], run(t, load(t, site, study.WithYears(200_000)), dir, nil).Scenarios[1]
	if !slices.Equal(few.WetChance, many.WetChance) {
		t.Error("the map depends on the years")
	}
	const housesCell = 4*12 + 5
	if mapped, counted := few.WetChance[housesCell], many.BuildingChance[0]; !(math.Abs(counted/mapped-1) < few.MapErrors[0].High) {
		t.Errorf("the house is wet in %v of the years, but the map has %v, with the errors %+v", counted, mapped, few.MapErrors[0])
	}
}

func TestAMapMayLieUnderEveryReferenceFlood(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	const hollow = 9 + 5
	ground := func(x, y float64) float64 {
		if x < 150 {
			return []float64{-3, 1.5, 8}[int(x/50)]
		} else if x == 275 && y == 75 {
			return 3
		}
		return 7 + math.Hypot(x-275, y-75)/250
	}
	tenYearDepth := func(infiltration string) float32 {
		site := madeUp(9, 3, 50, ground, "house,75,75,RES,0.2,200000,0\n", `years = 128
mode = "full"
hydraulics = { series = "s.csv" }
sea = { edge = "west", level = "storm_m", location = 1.3, scale = 0.2, shape = -0.1 }
rain = { rate = "rain_mm_h", unit = "mm", infiltration = `+infiltration+" }").Append("s.csv", "hours,storm_m,rain_mm_h\n0,0,0\n0.2,0.5,96\n0.6,2,96\n1,0.5,96\n1.2,0,0\n")
		return run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0].DepthMaps[0].Depths[hollow]
	}
	// No reference has any infiltration, and a tenth of the years have under 8.2 mm an hour.
	if got, want := tenYearDepth("[0, 0, 160]"), tenYearDepth("8.2"); want < 1 || got < want-0.2 || got > want+0.2 {
		t.Errorf("the hollow has %v m, want %v", got, want)
	}
}

func TestFullModesMapOfChancesHoldsWhereFewYearsFlood(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	// The sea passes the level land about once in 16,000 years: in no reference flood, and in two or three of the 64 years.
	const land, studies = 2.55, 10
	site := madeUp(4, 2, 50, func(x, _ float64) float64 { return []float64{-3, land, land, land}[int(x/50)] }, "house,75,25,RES,0,1000,0\n", `years = 64
mode = "full"
hydraulics = { series = "s.csv" }
sea = { edge = "west", level = "storm_m", location = -2.3, scale = 0.5, shape = 0 }
`).Append("s.csv", "hours,storm_m\n0,-2.9\n0.5,2\n1.5,2\n2,-2.9\n")
	dir, truth, held := t.TempDir(), math.Exp(-(land+2.3)/0.5), 0
	for seed := range int64(studies) {
		got := run(t, load(t, site, func(f *study.File) { f.Seed = seed }), dir, nil).Scenarios[0]
		if math.Abs(got.WetChance[1]-truth) <= got.MapErrors[0].High*got.WetChance[1] {
			held++
		}
	}
	if held < studies-1 {
		t.Errorf("the stated error held in %d of %d seeds", held, studies)
	}
}
