package flood

import (
	"fmt"
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// seaRefits returns 8,000 of a sea's, which no study has drawn.
func seaRefits(shape float64, years int) []chance.Frequency {
	return chance.Frequency{Family: chance.GEV, Location: 1.2, Scale: 0.15, Shape: shape}.Refits(chance.NewSource([32]byte{9}), 8000, years)
}

// The sea's fit ends at 1.95 m, where two dikes have just begun to fail. Neither ever fails in half of the years.
func TestARangePastItsFitTakesInTheBreaches(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := madeUp(5, 3, 50, func(x, y float64) float64 {
		if x > 200 && int(y/50) == 1 {
			return 4
		}
		return []float64{-3, -3, 1.2, 4, 0.5}[int(x/50)]
	}, "shed,125,75,RES,0.2,20000,0\nsouth,225,25,RES,0,2000000,0\nnorth,225,125,RES,0,2000000,0\n", oneSeries+`years = 128
sea = { edge = "west", level = "storm_m", location = 1.2, scale = 0.15, shape = 0.2, record_years = 30, calm_level = 0 }
reach = [
  { name = "south", ends = [[125, 25], [225, 25]], fragility = [[1.9, 0], [2.2, 0.45]], breach_width = 50, breach_hours = 0.1 },
  { name = "north", ends = [[125, 125], [225, 125]], fragility = [[1.9, 0], [2.2, 0.3]], breach_width = 50, breach_hours = 0.1 },
]
`).Append("s.csv", "hours,storm_m\n0,0\n2,2\n2.5,2\n3,0\n").Replace("curves.csv", "structure,10,", "structure,1,")
	const town = 2_000_000 // which any breach takes
	var averages []float64
	for _, refit := range seaRefits(0.2, 30) {
		average := 0.0
		for level := 1.41; level < 3.5; level += 0.02 {
			loss := 20_000*min(level-1.4, 1) + (0.45+0.3)*min(max(level-1.9, 0)/0.3, 1)*town
			average += (refit.Exceedance(level-0.01) - refit.Exceedance(level+0.01)) * loss
		}
		averages = append(averages, average)
	}
	got := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0]
	if want := ord.MomentsOf(averages).Mean; !(math.Abs(*got.ExpectedAnnualLoss/want-1) < 0.2) {
		t.Errorf("the expected loss is %.0f, want %.0f", *got.ExpectedAnnualLoss, want)
	}
	if want := rangeOf(averages).High; got.Range.High < want {
		t.Errorf("the range ends at %.0f, under %.0f", got.Range.High, want)
	}
	// Over one refit in twenty fails a dike once in 1,000 years.
	if top := got.Losses[len(headlinePeriods)-1].Range.High; top < town {
		t.Errorf("the 1,000-year loss's range ends at %.0f, which is less than a breach costs", top)
	}
}

func TestTheFloodsPastAFitGiveEachDikeItsChance(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	checkDikesPastAFit(t, 1, 0.45, 0.1)
	checkDikesPastAFit(t, 1, 0.45, 1, 0.02)
	checkDikesPastAFit(t, 1, 0.05, 1)
	checkDikesPastAFit(t, 8, 0.1, 1)
}

// checkDikesPastAFit puts each town in a row of its own, behind a dike for each chance. Every flood gives each dike that it reaches that chance.
func checkDikesPastAFit(t *testing.T, towns int, dikes ...float64) {
	t.Helper()
	houses, keys := "", oneSeries+"years = 128\nsea = { edge = 'west', level = 'storm_m', location = 1.2, scale = 0.15, shape = 0.2, calm_level = 0 }\n"
	for town := range towns {
		houses += fmt.Sprintf("h%d,%d,%d,RES,0,1,0\n", town, 250+200*len(dikes), 50+200*town)
		for dike, chance := range dikes {
			keys += fmt.Sprintf("[[reach]]\nname = 'r%d_%d'\nends = [[%d, %[5]d], [%[4]d, %[5]d]]\nfragility = [[1.3, 0], [1.4, %[6]v]]\nbreach_width = 100\nbreach_hours = 0.1\n",
				town, dike, 250+200*dike, 450+200*dike, 50+200*town, chance)
		}
	}
	s := load(t, madeUp(3+2*len(dikes), 2*towns, 100, func(x, y float64) float64 {
		if x > 300 && int(y/100)%2 == 1 {
			return 6
		}
		return []float64{-3, -3, 1.2, 6, 0.5, 6, 0.5, 6, 0.5}[int(x/100)]
	}, houses, keys).Append("s.csv", "hours,storm_m\n0,0\n0.5,2\n1,2\n1.5,0\n"), nil).Scenarios[0]
	hazard, all, wet, want := sim.NewHazard(&s.Site, &s.Peaks), 0.0, 0.0, 1.0
	for number := range sim.BeyondMarks * sim.FloodsPerPeak(len(dikes)*towns) {
		flood, chance := hazard.SolveWithPeak(0, 2.5, number)
		all += chance / sim.BeyondMarks
		for _, depth := range flood.Depths()[1:] {
			if depth > 0 {
				wet += chance / sim.BeyondMarks / float64(towns)
			}
		}
	}
	for _, chance := range dikes {
		want *= chance
	}
	if math.Abs(all-1) > 0.01 || math.Abs(wet/want-1) > 0.1 {
		t.Errorf("with %d towns behind dikes of %v, the floods' chances add up to %.3f, and a town's is %.4f", towns, dikes, all, wet)
	}
}

// The sea's last mark is at 3.15 m, and the rarest years go a little further. The town loses all that it can just there.
func TestTheExpectedLossPricesNoFloodPastAFitTwice(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := madeUp(4, 3, 50, func(x, _ float64) float64 { return []float64{-3, 1.2}[int(x/100)] }, "shed,125,75,RES,0.2,100,0\ntown,175,75,RES,1.96,2000000,0\n", oneSeries+`years = 1000
sea = { edge = "west", level = "storm_m", location = 1.2, scale = 0.15, shape = 0.02, record_years = 15, calm_level = 0 }
`).Append("s.csv", "hours,storm_m\n0,0\n2,2\n3,2\n4,0\n").Replace("curves.csv", "structure,10,", "structure,0.02,")
	want, refits := 0.0, seaRefits(0.02, 15)
	for _, refit := range refits {
		want += (100*refit.Exceedance(1.41) + 2_000_000*refit.Exceedance(3.17)) / float64(len(refits))
	}
	if got := *run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0].ExpectedAnnualLoss; !(math.Abs(got/want-1) < 0.2) {
		t.Errorf("it is %.0f, want %.0f", got, want)
	}
}

// The sea's fit ends at 1.95 m, where the town's floor is. Its level is the same all over this small site.
func TestARangeGoesOnPastTheEndOfItsFit(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const creek = `inflow = { edge = "east", from = 0, to = 50 }
flows = { unit = "m3/s", log_mean = -1, log_sd = 0.1, log_skew = 0, record_years = 90 }
correlation = { river_sea = 0 }`
	lossAt := func(level float64) float64 { return 2000*max(level-1.4, 0) + 200_000*max(level-1.95, 0) }
	var averages, rarest []float64
	for _, refit := range seaRefits(0.2, 30) {
		average := 0.0
		for level := 1.4; level < 4; level += 0.01 {
			average += refit.Exceedance(level+0.005) * (lossAt(level+0.01) - lossAt(level))
		}
		averages, rarest = append(averages, average), append(rarest, lossAt(refit.Flow(1000)))
	}
	for _, c := range []struct{ mode, keys string }{{"fast", ""}, {"full", ""}, {"full", creek}} {
		site := madeUp(4, 3, 50, func(x, _ float64) float64 { return []float64{-3, 1.2}[int(x/100)] }, "shed,125,75,RES,0.2,20000,0\ntown,175,75,RES,0.75,2000000,0\n", oneSeries+`years = 1024
sea = { edge = "west", level = "storm_m", location = 1.2, scale = 0.15, shape = 0.2, record_years = 30 }
`+c.keys).Append("s.csv", "hours,storm_m\n0,0\n2,2\n3,2\n4,0\n")
		got := run(t, load(t, site, func(f *study.File) { f.Mode = c.mode }), t.TempDir(), nil).Scenarios[0]
		for name, ratio := range map[string]float64{
			"expected loss":              *got.ExpectedAnnualLoss / ord.MomentsOf(averages).Mean,
			"top of the average":         got.Range.High / rangeOf(averages).High,
			"top of the 1,000-year loss": got.Losses[len(headlinePeriods)-1].Range.High / rangeOf(rarest).High,
		} {
			if !(ratio > 0.9 && ratio < 1.6) {
				t.Errorf("with %+v, the %s is %.2f of the true one", c, name, ratio)
			}
		}
	}
}

func TestARangePastItsFitEndsAtTheTownsValue(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := madeUp(4, 3, 50, func(x, _ float64) float64 { return []float64{-3, 1.2}[int(x/100)] }, "town,175,75,RES,0.55,2000000,0\n", oneSeries+`years = 100_000
sea = { edge = "west", level = "storm_m", location = 1.2, scale = 0.15, shape = 0.02, record_years = 15 }
`).Append("s.csv", "hours,storm_m\n0,0\n2,2\n4,0\n").Replace("curves.csv", "structure,10,", "structure,2,")
	got := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0].Losses
	if top := got[len(got)-1].Range.High; top > 2_000_001 {
		t.Errorf("it ends at %.0f", top)
	}
}
