package flood

import (
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestRunoffIsNoFlood(t *testing.T) {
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
