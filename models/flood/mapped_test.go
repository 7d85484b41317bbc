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
	site := brook.Mapped("depth").Append("study.toml", "[[scenario]]\nname = 'rarer'\nmaps = { 20 = '10.asc', 200 = '100.asc' }\ndamage_begins = 20")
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

// underWater has maps of a level site with so many feet of water at each period, and the curves that flood init writes.
func underWater(t *testing.T, buildings, keys string, feet map[int]float64) Scenario {
	curves, err := os.ReadFile("muncie/data/curves.csv")
	if err != nil {
		t.Fatal(err)
	}
	site := brook.Site{"curves.csv": string(curves), "b.csv": inventory + buildings, "study.toml": `seed = 1
years = 100_000
uncertainty = false
buildings = { file = "b.csv", curves = "curves.csv", height_unit = "ft" }
[maps]
holds = "depth"
unit = "ft"
` + keys}
	for period, depth := range feet {
		name := fmt.Sprint(period, ".asc")
		site.Append(name, fmt.Sprint("ncols 1\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 1000\n", depth)).Append("study.toml", fmt.Sprintf("\nfiles.%d = %q", period, name))
	}
	return run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0]
}

// The percentages at 4 ft are those of the USACE's tables. Only for a house are both of the structure's value.
func TestContentsArePricedOnTheValueThatTheirCurveIsAPercentageOf(t *testing.T) {
	t.Parallel()
	for building, want := range map[string]float64{
		"RES1-1SNB,0,200000,100000": 0.471*200_000 + 0.257*200_000,
		"RES1-1SNB,0,200000,0":      0.471 * 200_000,
		"COM1,0,200000,100000":      0.329*200_000 + 0.64*100_000,
	} {
		if got := underWater(t, "1,500,500,"+building+"\n", "", map[int]float64{2: 0, 100: 4}).Maps[1].Loss; math.Abs(got-want) > 0.1 {
			t.Errorf("%s loses %.2f, want %.2f", building, got, want)
		}
	}
}

func TestTheYearsBelowTheFirstMapLoseFromWhereDamageBegins(t *testing.T) {
	t.Parallel()
	const loss = 0.471 * 200_000
	got := underWater(t, "1,500,500,RES1-1SNB,0,200000,0\n", "damage_begins = 4", map[int]float64{100: 4, 500: 4})
	if want := loss * (1.0/4 - 1.0/100) / math.Log(100/4); math.Abs(got.AverageAnnualLoss/want-1) > 0.001 {
		t.Errorf("the average is %.0f, want %.0f", got.AverageAnnualLoss, want)
	}
	if want := loss * math.Log(10.0/4) / math.Log(100/4); math.Abs(got.Losses[0].Loss/want-1) > 0.001 || math.Abs(got.WetChance[0]-0.05) > 1e-9 {
		t.Errorf("the 10-year loss is %.0f, want %.0f; the site is wet in %v of years, want 0.05", got.Losses[0].Loss, want, got.WetChance[0])
	}
	if got.DamageBegins != 4 || len(got.Maps) != 2 || got.DepthMaps[0].ReturnPeriod != 100 {
		t.Errorf("it lists the maps %+v from %v years, and draws depths from %d", got.Maps, got.DamageBegins, got.DepthMaps[0].ReturnPeriod)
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
buildings = { file = '%[1]s/buildings.gpkg', height_unit = "ft", curves = '%[1]s/curves.csv', contents_percent_of = "contents" }
[maps]
damage_begins = 10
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
