package flood

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

const (
	inventory = "id,x_m,y_m,occtype,found_ht,val_struct,val_cont\n"
	house     = "house,1050,750,HOME,0.3,200000,100000\n"
	// shed stands in the channel, and is wet in every year.
	shed = "shed,150,450,HOME,0,1,0\n"
	// houseCell is the one that the house stands in.
	houseCell = 1*16 + 10
)

// leveed returns a river between levees of a height, with a polder on each side and a house in the northern one.
func leveed(height float64) brook.Site {
	site := brook.New().Reshape(1, func(x, y float64) float64 {
		return []float64{100 - x/1000, 100 - x/1000 + height, 99.5, 99.5, 99.5}[int(math.Abs(y-450)/100+0.5)]
	})
	site["buildings.csv"] = inventory + house
	return site.Replace("study.toml", "slope = 0.001", "from = 400\nto = 500\nslope = 0.001")
}

func reach(name string, x, y int, weakest, strongest, chance, width float64) string {
	return fmt.Sprintf("[[reach]]\nname = %q\nends = [[%d, 450], [%[2]d, %d]]\nfragility = [[%.2f, 0], [%.2f, %v]]\nbreach_width = %.0f\nbreach_hours = 0.25\n",
		name, x, y, weakest, strongest, chance, width)
}

// polders makes such a town up from a seed. Its two lowest bits add a reach upstream of the town's, and a range of roughness.
func polders(seed uint64) brook.Site {
	random := rand.New(rand.NewPCG(seed, 41))
	between := func(least, most float64) float64 { return least + (most-least)*random.Float64() }
	site := leveed(9).Replace("study.toml", "duration_hours = 3", "series = 'series.csv'").Replace("study.toml", "[inflow]", "[inflow]\nhydrograph = 'flow_m3s'").
		Replace("study.toml", "years = 2000", "years = 200\nuncertainty = false").Replace("study.toml", "log_skew = -0.3", "log_skew = -0.3\nrecord_years = 40").
		Append("series.csv", "hours,flow_m3s\n0,5\n1,100\n3,100\n4,5\n8,5\n")
	weakest := between(100.3, 100.9)
	site.Append("study.toml", reach("town", 1050, 650, weakest, weakest+between(0.2, 1), between(0.4, 1), between(40, 100)))
	if seed&1 != 0 {
		site.Append("study.toml", reach("farm", 350, 250, between(100.6, 101), 102.5, 0.5, 200))
	}
	if seed&2 != 0 {
		site.Replace("study.toml", "[hydraulics]", "[hydraulics]\nmanning_n = [0.025, 0.035, 0.06]")
	}
	return site
}

func forEachTown(t *testing.T, check func(t *testing.T, with func(buildings string) Scenario)) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			site, dir := polders(seed), t.TempDir()
			check(t, func(buildings string) Scenario {
				site["buildings.csv"] = inventory + buildings
				return run(t, load(t, site, nil), dir, nil).Scenarios[0]
			})
		})
	}
}

func TestOtherBuildingsChangeNeitherTheWaterNorABuildingsLoss(t *testing.T) {
	tier.Numerical(t)
	forEachTown(t, func(t *testing.T, with func(string) Scenario) {
		alone, among := with(house), with(house+shed+"barn,350,150,HOME,0,9000000,0\n")
		if alone.BuildingLoss[0] != among.BuildingLoss[0] || alone.BuildingChance[0] != among.BuildingChance[0] || alone.BuildingLoss[0] == 0 {
			t.Errorf("the house loses %v alone, and %v among others", alone.BuildingLoss[0], among.BuildingLoss[0])
		}
		if !reflect.DeepEqual(alone.WetChance, among.WetChance) || !reflect.DeepEqual(alone.DepthMaps, among.DepthMaps) || alone.Reaches[0].Chance != among.Reaches[0].Chance {
			t.Errorf("the maps differ, or the reach fails in %v of years and in %v", alone.Reaches[0].Chance, among.Reaches[0].Chance)
		}
		// All of the house's water comes through a breach.
		throughReaches := 0.0
		for _, reach := range alone.Reaches {
			throughReaches += reach.Loss
		}
		if parts := among.BuildingLoss[0] + among.BuildingLoss[1] + among.BuildingLoss[2]; math.Abs(parts-among.AverageAnnualLoss) > 0.01 || math.Abs(throughReaches-alone.AverageAnnualLoss) > 0.01 {
			t.Errorf("the buildings lose %v of %v, and the reaches add %v of %v", parts, among.AverageAnnualLoss, throughReaches, alone.AverageAnnualLoss)
		}
	})
}

func TestMapsHaveTheDepthsOfTheYears(t *testing.T) {
	tier.Numerical(t)
	const gauges, apart = 300, 0.02
	forEachTown(t, func(t *testing.T, with func(string) Scenario) {
		var buildings strings.Builder
		for i := range gauges { // the curves start a metre under the floor
			fmt.Fprintf(&buildings, "%d,1050,750,HOME,%.2f,1000000,0\n", i, 1+apart*float64(i))
		}
		got := with(buildings.String())
		passedIn := func(years float64) (depth float64) {
			for i, chance := range got.BuildingChance {
				if 200*chance >= years {
					depth = apart * float64(i)
				}
			}
			return depth
		}
		if passedIn(2) < 0.5 {
			t.Fatalf("the polder is only %v m deep", passedIn(2))
		}
		for _, m := range got.DepthMaps {
			want, mapped := passedIn(200/float64(m.ReturnPeriod)), float64(m.Depths[houseCell])
			if mapped < want-0.08 || mapped > want+apart+0.08 {
				t.Errorf("the %d-year map has %.2f m, and the years %.2f m", m.ReturnPeriod, mapped, want)
			}
		}
	})
}

func TestWaterThatIsTheSameEveryYearHasItsDepthOnEveryMap(t *testing.T) {
	t.Parallel()
	site := brook.New().Replace("study.toml", "[[outflow]]", "[sea]").Replace("study.toml", "slope = 0.001", "level = 102")
	const inTheSea = 4*16 + 15 // whose bed is at 100.5 m
	for _, m := range run(t, load(t, site, func(f *study.File) { f.Mode, f.Years = "full", 100 }), t.TempDir(), nil).Scenarios[0].DepthMaps {
		if depth := m.Depths[inTheSea]; math.Abs(float64(depth)-1.5) > 0.025 {
			t.Errorf("the sea is %v m deep on the %d-year map", depth, m.ReturnPeriod)
		}
	}
}

func TestABreachThatNoYearMeetsHasItsBuildingsAndItsRange(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := polders(0)
	site["study.toml"], _, _ = strings.Cut(site["study.toml"], "[[reach]]")
	got := run(t, load(t, site.Append("study.toml", reach("town", 1050, 650, 100.5, 101.5, 0.0001, 60)), nil), t.TempDir(), nil).Scenarios[0]
	if loss := got.AverageAnnualLoss; got.Reaches[0].Chance > 0.0001 || loss == 0 || math.Abs(got.BuildingLoss[0]-loss) > 0.01 || got.Range.High < 1.5*got.Range.Low {
		t.Errorf("the town loses %v within %+v, its house %v, and the reach is %+v", loss, got.Range, got.BuildingLoss[0], got.Reaches[0])
	}
}

func TestFloodsThatAreStillRisingBehindABreachStopTheStudy(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for name, site := range map[string]brook.Site{
		"a reach that seldom fails": leveed(9).Append("study.toml", reach("town", 1050, 650, 101, 102, 0.1, 5)),
		"a trickle from a large river": leveed(20).Replace("study.toml", "log_mean = 2.2", "log_mean = 3.3").Replace("study.toml", "log_sd = 0.25", "log_sd = 0.05").
			Append("study.toml", strings.Replace(reach("town", 1050, 650, 103.9, 104, 1, 3), "breach_hours", "breach_bottom = 103\nbreach_hours", 1)),
	} {
		_, err := Run(t.Context(), load(t, site, func(f *study.File) { f.Years = 50 }), t.TempDir(), Local{})
		if err == nil || !strings.Contains(err.Error(), "floods in which a reach fails have not settled") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The river tops its levees about once in 2,000 years, which does most of the damage.
func seldomTopped() brook.Site {
	site := leveed(3.3).Replace("study.toml", "duration_hours = 3", "")
	site["buildings.csv"] = inventory + "quay,150,450,HOME,0,20000,0\ntown,1050,750,HOME,0,50000000,0\n"
	return site
}

func TestTheErrorCoversFloodsThatNoYearHasMet(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	dir, site := t.TempDir(), seldomTopped().Append("study.toml", "[[scenario]]\nname = 'higher'\nlevee = [{ line = [[50, 550], [1550, 550]], raise = 5 }]\n")
	truth := run(t, load(t, site, study.WithYears(200_000)), dir, nil).Scenarios
	for _, mode := range []string{"fast", "full"} {
		missed := 0
		for seed := range int64(4) {
			got := run(t, load(t, site, func(f *study.File) { f.Mode, f.Years, f.Seed = mode, 50, seed }), dir, nil).Scenarios
			if got[0].AverageAnnualLoss < truth[0].AverageAnnualLoss/2 {
				missed++
			}
			if d := got[1].Difference; math.Abs(got[0].AverageAnnualLoss-truth[0].AverageAnnualLoss) > 3*got[0].StandardError || math.Abs(d.Mean-truth[1].Difference.Mean) > 3*d.StandardError {
				t.Errorf("%s mode, seed %d: %.0f ± %.0f for %.0f, and a change of %+v", mode, seed, got[0].AverageAnnualLoss, got[0].StandardError, truth[0].AverageAnnualLoss, d)
			}
		}
		if (missed == 0) != (mode == "full") { // whose weighted years meet it
			t.Errorf("in %s mode %d seeds missed the rare flood, and the truth is %v", mode, missed, truth[0].Losses)
		}
	}
}
