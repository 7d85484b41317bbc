package flood

import (
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestRunoffIsNoFlood(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	// One house stands on a hill, and a little below its cell.
	site := func() brook.Site {
		return brook.Flashy().Replace("study.toml", "log_sd", "sizes = 4\nlog_sd").
			Append("buildings.csv", "1,50,850,109.5,HOME,0,100000,0\n").Replace("terrain.asc", "104.2", "110").
			Replace("series.csv", ",20\n", ",200\n")
	}
	got := run(t, load(t, site(), nil), t.TempDir(), nil).Scenarios[0]
	if got.BuildingLoss[12] != 0 || got.WetChance[0] != 0 || slices.Max(got.BuildingLoss) == 0 {
		t.Errorf("the buildings lose %v, and the hill is wet in %v of years", got.BuildingLoss, got.WetChance[0])
	}
	got = run(t, load(t, site().Replace("study.toml", "[hydraulics]", "[hydraulics]\nleast_depth = 0"), nil), t.TempDir(), nil).Scenarios[0]
	if got.WetChance[0] < 0.99 {
		t.Errorf("with no least depth, the hill is wet in %v of years", got.WetChance[0])
	}
}

func TestRainDoesNotDryAHouseInShallowRiverWater(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := func() brook.Site {
		return brook.Flashy().Replace("study.toml", "log_sd", "sizes = 8\nlog_sd").Replace("series.csv", ",20\n", ",0.1\n").Replace("series.csv", ",10\n", ",0.1\n")
	}
	rainy := run(t, load(t, site(), nil), t.TempDir(), nil).Scenarios[0]
	fair := run(t, load(t, site().Replace("study.toml", "[rain]\nrate = 'rain_mm_h'\n", ""), nil), t.TempDir(), nil).Scenarios[0]
	for building, loss := range fair.BuildingLoss {
		if rainy.BuildingLoss[building] < 0.995*loss {
			t.Errorf("building %d loses %v in fair weather, and %v in a drizzle", building, loss, rainy.BuildingLoss[building])
		}
	}
	for cell, chance := range fair.WetChance {
		if rainy.WetChance[cell] < chance-0.01 {
			t.Errorf("cell %d is wet in %v of the years, and in %v with a drizzle", cell, chance, rainy.WetChance[cell])
		}
	}
}

func TestRainDoesNotDryTheMapsOfASubgrid(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	wetCells := func(mode, rain string) (counts [3]float64) {
		site := madeUp(24, 20, 20, func(x, y float64) float64 {
			if y > 100 && y < 140 {
				return 8.5 - x/1000
			}
			return 10 - x/1000 + math.Abs(y-120)/500
		}, "house,245,235,RES,0,1000000,0\n", `years = 100
hydraulics = { series = "series.csv", subgrid = 2 }
inflow = { edge = "west", from = 100, to = 140, hydrograph = "q_m3s" }
outflow = [{ edge = "east", from = 0, to = 400, slope = 0.001 }]
flows = { unit = "m3/s", log_mean = 1.7, log_sd = 0.15, log_skew = 0 }
`+rain).Append("series.csv", "hours,q_m3s,rain_mm_h\n0,0.1,0.1\n2,1,0.1\n3,1,0\n6,0.1,0\n")
		s, dir := load(t, site, func(f *study.File) { f.Mode = mode }), t.TempDir()
		results := run(t, s, dir, nil)
		one, err := Solve(t.Context(), s, &s.Scenarios[0], s.Scenarios[0].Site.Draws.Likeliest(110), nil, dir, Local{})
		if err != nil {
			t.Fatal(err)
		}
		chances := results.WetChances(0)
		for cell := range 24 * 20 {
			for i, depths := range []grid.Field{results.Depths(0, results.Scenarios[0].DepthMaps[3]), one.Depths} {
				if depths.At(cell) > 0 {
					counts[i]++
				}
			}
			counts[2] += chances.At(cell)
		}
		return counts
	}
	for _, mode := range []string{"fast", "full"} {
		fair, rainy := wetCells(mode, ""), wetCells(mode, "rain = { rate = 'rain_mm_h' }")
		for i, figure := range []string{"the 100-year map", "one flood", "an average year"} {
			if math.Abs(rainy[i]/fair[i]-1) > 0.02 {
				t.Errorf("in %s mode, %s has %v wet cells, and %v in a drizzle", mode, figure, fair[i], rainy[i])
			}
		}
	}
}

func TestNoYearHasWaterThatCountsAsDry(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	// The house loses 100,000 for each metre, so 10,000 in the least runoff that counts.
	site := madeUp(8, 5, 50, func(x, y float64) float64 { return 10 - x/500 + math.Abs(y-125)/100 }, "house,275,125,RES,0,1000000,0\n", `years = 5000
hydraulics = { series = "s.csv" }
outflow = [{ edge = "east", slope = 0.002 }]
rain = { rate = "rain_mm_h", unit = "mm", location = 40, scale = 15, shape = -0.15, sizes = 6, extra_sizes = 0 }
`).Append("s.csv", "hours,rain_mm_h\n0,0\n0.5,10\n1.5,0\n")
	losses := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0].Ranking
	if dry := slices.Index(losses, 0); dry < 10 || losses[dry-1] < 9999 || losses[dry-1] > 10_200 {
		t.Errorf("%d years have a loss, and the least is %v", dry, losses[max(dry-1, 0)])
	}
}
