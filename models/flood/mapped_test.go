package flood

import (
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/internal/outside"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

func TestLossIsLinearInTheLogarithmOfAMapsPeriod(t *testing.T) {
	t.Parallel()
	site := brook.Mapped("depth").Append("study.toml", "[[scenario]]\nname = 'rarer'\nmaps = { 20 = '10.asc', 200 = '100.asc' }")
	results := run(t, load(t, site, func(f *study.File) { f.Years, f.Uncertainty = 100_000, false }), t.TempDir(), nil)
	baseline := results.Scenarios[0]
	common, rare := baseline.Maps[0].Loss, baseline.Maps[1].Loss
	want := common/10 + (rare-common)*(0.1-0.01)/math.Ln10
	if baseline.Ranking[10_000] != 0 || math.Abs(rare/baseline.Ranking[0]-1) > 1e-6 || math.Abs(baseline.AverageAnnualLoss/want-1) > 0.001 || len(results.Jobs()) != 2 {
		t.Errorf("maps that cost %v and %v give %v a year; want %v", common, rare, baseline.AverageAnnualLoss, want)
	}
	if got := results.Scenarios[1].AverageAnnualLoss; math.Abs(2*got/want-1) > 0.001 {
		t.Errorf("the same maps, half as often, give %v", got)
	}
}

func TestABuildingLosesAsOftenAsItsCellIsWet(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	s := load(t, brook.Mapped("depth"), func(f *study.File) { f.Years, f.Uncertainty = 100_000, false })
	got, chances := run(t, s, t.TempDir(), nil).Scenarios[0], map[string]bool{}
	for i, b := range s.Buildings {
		column, row, _ := s.Frame.Locate(b.X, b.Y)
		if wet := got.WetChance[row*s.Frame.Columns+column]; math.Abs(got.BuildingChance[i]-wet) > 1e-4 {
			t.Errorf("building %s has a loss in %v of years, and is wet in %v", b.ID, got.BuildingChance[i], wet)
		}
		chances[fmt.Sprintf("%.3f", got.BuildingChance[i])] = true
	}
	if !chances["0.100"] || !chances["0.032"] {
		t.Errorf("the chances are %v; want those of the first map, and of half way to the second", chances)
	}
}

func TestPhiladelphiasMapsAsTheyCome(t *testing.T) {
	t.Parallel()
	dir := outside.Path(t, "grids-philadelphia")
	s := load(t, brook.Site{"study.toml": fmt.Sprintf(`seed = 1
years = 1_000_000
buildings = { file = '%[1]s/buildings.gpkg', height_unit = "ft", curves = '%[1]s/curves.csv' }
[maps]
holds = "depth"
unit = "ft"
files = { 10 = '%[1]s/depth_10yr.tif', 50 = '%[1]s/depth_50yr.tif', 100 = '%[1]s/depth_100yr.tif', 500 = '%[1]s/depth_500yr.tif' }`, dir)}, nil)
	got := run(t, s, t.TempDir(), nil).Scenarios[0]
	near := func(what string, got, want float64) {
		if t.Logf("%s: %.0f, against %.0f", what, got, want); math.Abs(got/want-1) > 1e-4 {
			t.Fail()
		}
	}
	near("the average", got.AverageAnnualLoss, 743_677)
	for i, want := range []float64{3_515_486, 3_490_057, 17_771_041, 55_464_421} {
		near(got.Maps[i].File, got.Maps[i].Loss, want)
	}
	text, _ := os.ReadFile(dir + "/expected.csv")
	expected, err := table.Parse("", text, "ead")
	if err != nil {
		t.Fatal(err)
	}
	losses, _ := expected.Numbers("ead")
	for i, want := range losses {
		if math.Abs(got.BuildingLoss[i]-want) > 0.001*want+0.01 {
			t.Errorf("building %s loses %v a year; want %v", s.Buildings[i].ID, got.BuildingLoss[i], want)
		}
	}
}

func TestDepthsBetweenTwoMaps(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, holds := range []string{"depth", "level"} {
		results := run(t, load(t, brook.Mapped(holds), nil), t.TempDir(), nil)
		var got []float64
		for _, m := range results.Scenarios[0].DepthMaps {
			got = append(got, math.Round(100*results.Depths(0, m).At(4*16))/100)
		}
		if want := []float64{0.5, 0.9, 1.2, 1.5}; !slices.Equal(got, want) {
			t.Errorf("maps of %s give %v from 10 to 100 years, want %v", holds, got, want)
		}
	}
}

func TestAMapsCostDoesNotDependOnTheYearsThatMeetIt(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	costs := func(seed, years int64) []MapLoss {
		return run(t, load(t, brook.Mapped("depth"), func(f *study.File) { f.Seed, f.Years = seed, years }), t.TempDir(), nil).Scenarios[0].Maps
	}
	want := costs(0, 100_000)
	for seed := range int64(4) {
		for i, got := range costs(1+seed, 200) {
			if math.Abs(got.Loss/want[i].Loss-1) > 0.04 {
				t.Errorf("with seed %d a map is %+v, want %+v", 1+seed, got, want[i])
			}
		}
	}
}

func TestTheErrorAtTheFirstMapsPeriodHoldsALongStudysLoss(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	tenYear := func(seed, years int64) PeriodLoss {
		return run(t, load(t, brook.Mapped("depth"), func(f *study.File) { f.Seed, f.Years = seed, years }), t.TempDir(), nil).Scenarios[0].Losses[0]
	}
	want := tenYear(0, 200_000)
	for seed := range int64(8) {
		if got := tenYear(1+seed, 200); math.Abs(got.Loss-want.Loss) > z95*got.StandardError {
			t.Errorf("with seed %d it is %+v, and in a long study %+v", 1+seed, got, want)
		}
	}
}
