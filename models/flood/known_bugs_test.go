//go:build knownbugs

package flood

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// lagoon makes up a bay behind a narrow inlet, in cells of 100 m that are each cut into some parts. Only common floods have to pass the inlet. Rarer ones top the dunes.
func lagoon(seed uint64, parts int) brook.Site {
	random := rand.New(rand.NewPCG(seed, 7))
	between := func(least, most float64) float64 { return least + (most-least)*random.Float64() }
	inlet, bed, dune, shore, surge := 100*float64(1+random.IntN(2)), between(-2.5, 0), between(1.3, 2.6), between(0.65, 1.3), between(2, 9)
	series, houses := "hours,tide_m,storm_m\n", ""
	for hour := range 13 {
		tide := -0.7 * math.Cos(math.Pi*float64(hour)/6)
		series += fmt.Sprintf("%d,%.3f,%.3f\n", hour, tide, tide+math.Exp(-float64((hour-6)*(hour-6))/surge))
	}
	for x := 50; x < 400; x += 100 {
		houses += fmt.Sprintf("%[1]d,%[1]d,750,RES,0,1000000,0\n", x)
	}
	return madeUp(30*parts, 20*parts, 100/float64(parts), func(x, y float64) float64 {
		switch x = math.Floor(x/100) * 100; {
		case x >= 2800:
			return -4
		case x >= 2400 && y > 1000 && y < 1000+inlet:
			return bed
		case x >= 2400:
			return dune
		case x < 400:
			return shore + (300-x)/400
		}
		return -1.5
	}, houses, `years = 20000
uncertainty = false
hydraulics = { series = "series.csv" }
sea = { edge = "east", level = "storm_m", tide = "tide_m", location = 1.6, scale = 0.35, shape = -0.05, sizes = 10, extra_sizes = 4, cut_off = "wet" }
`).Append("series.csv", series)
}

// movedByThirds returns the share by which a site's loss moves on cells a third of the size, and its results on the whole ones.
func movedByThirds(t *testing.T, site func(parts int) brook.Site) (float64, *Results) {
	whole, thirds := run(t, load(t, site(1), nil), t.TempDir(), nil), load(t, site(3), nil)
	plan, err := Prepare(t.Context(), thirds, t.TempDir(), Local{})
	if err == nil {
		err = Local{}.Run(t.Context(), plan.Scenarios[0].Years)
	}
	if err != nil {
		t.Skip(err)
	}
	return math.Abs(readYears(thirds, plan.Scenarios[0].allYears()).AverageAnnualLoss/whole.Scenarios[0].AverageAnnualLoss - 1), whole
}

func TestKnownBug_cell_error_is_too_low(t *testing.T) {
	if moved, whole := movedByThirds(t, func(parts int) brook.Site { return lagoon(6, parts) }); moved > *whole.Cells.SplitError {
		t.Errorf("smaller cells move the loss by %.4f, and the study says %.4f", moved, *whole.Cells.SplitError)
	}
}

func TestKnownBug_fast_mode_misplaces_a_jump(t *testing.T) {
	for _, crest := range []float64{11.5, 11.3, 11.4, 11.6, 11.7} {
		site := madeUp(16, 16, 50, func(x, y float64) float64 {
			switch {
			case y > 150 && y < 250:
				return 8 - x/2000
			case max(math.Abs(x-425), math.Abs(y-425)) == 50:
				return crest
			}
			return 10 - x/2000 + math.Abs(y-200)/1000
		}, "house,425,425,RES,0,1000000,0\n", `years = 100_000
inflow = { edge = "west", from = 150, to = 250 }
outflow = [{ edge = "east", slope = 0.0005 }]
flows = { unit = "m3/s", log_mean = 2.5, log_sd = 0.25, log_skew = 0 }
`)
		usual := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0]
		many := run(t, load(t, site, func(f *study.File) { f.Flows.Sizes = 256 }), t.TempDir(), nil).Scenarios[0]
		if math.Abs(usual.AverageAnnualLoss-many.AverageAnnualLoss) > max(z95*usual.StandardError, 0.01*many.AverageAnnualLoss) {
			t.Fatalf("behind a crest of %v m the house loses %.0f ± %.0f, and %.0f in the same years with eight times the floods", crest, usual.AverageAnnualLoss, usual.StandardError, many.AverageAnnualLoss)
		}
	}
}

func TestKnownBug_cut_floods_pass_too_low(t *testing.T) {
	cutAt := func(hours *float64) (*Results, error) {
		return Run(t.Context(), load(t, slowPolder(), func(f *study.File) { f.Years, f.Hydraulics.DurationHours = 100_000, hours }), t.TempDir(), Local{})
	}
	whole, err := cutAt(nil)
	if err != nil {
		t.Skip(err)
	}
	for hours := 12.0; hours < 96; hours *= 1.2 {
		if cut, err := cutAt(&hours); err == nil {
			if got, want := cut.Scenarios[0], whole.Scenarios[0]; want.AverageAnnualLoss-got.AverageAnnualLoss > max(z95*got.StandardError, 0.01*want.AverageAnnualLoss) {
				t.Errorf("cut at %.0f hours, the study passes with %.0f ± %.0f, where the same years' whole floods cost %.0f", hours, got.AverageAnnualLoss, got.StandardError, want.AverageAnnualLoss)
			}
			return
		}
	}
}

func TestKnownBug_worst_year_reads_high(t *testing.T) {
	dir, site, mean := t.TempDir(), oneHouse(275, 0, "years = 100"), 0.0
	hundredYear := func(adjust func(*study.File)) float64 {
		return run(t, load(t, site, adjust), dir, nil).Scenarios[0].Losses[slices.Index(headlinePeriods, 100)].Loss
	}
	const studies = 20
	for seed := range int64(studies) {
		mean += hundredYear(func(f *study.File) { f.Seed = seed }) / studies
	}
	if truth := hundredYear(study.WithYears(100_000)); mean > 1.1*truth {
		t.Errorf("studies of 100 years give a 100-year loss of %.0f on average, for %.0f", mean, truth)
	}
}

func TestKnownBug_intervals_are_too_narrow(t *testing.T) {
	gauges, _ := refittedGauges()
	companions, byBothPeaks := correlated(0.5, 0.3, 0.15), func(river, sea, _ float64) float64 { return min(river, sea) }
	truth, least := trueRanges(companions, byBothPeaks)[0], math.Inf(1)
	for seed := range 24 {
		s := weightedByPeaks(companions, seed, 100, byBothPeaks)
		stated := rangeOf(newJointRefits(gauges, companions, s.weighted.years).reweigh([]Scenario{s})[0].averages)
		least = min(least, (stated.High-stated.Low)/(truth.High-truth.Low))
	}
	if least < 0.75 {
		t.Errorf("a study of 100 years states a range that is %.2f times as wide as the true one", least)
	}
}

func TestKnownBug_dry_valley_is_taken_for_a_river(t *testing.T) {
	site := madeUp(12, 9, 50, func(x, y float64) float64 { return 10 - x/500 + math.Abs(y-225)/100 }, "house,275,225,RES,0,1000000,0\n", `years = 100
inflow = { edge = "west", from = 200, to = 250 }
outflow = [{ edge = "east", slope = 0.002 }]
flows = { unit = "m3/s", log_mean = 1.6, log_sd = 0.25, log_skew = 0, sizes = 4 }
`)
	if results, err := Run(t.Context(), load(t, site, nil), t.TempDir(), Local{}); err == nil && results.LeftOut != nil {
		t.Errorf("a house in a valley with no channel is left out, with a loss of %.0f a year", results.LeftOut.Loss)
	}
}

func TestKnownBug_steady_flow_prices_a_boathouse(t *testing.T) {
	site := estuary(onTheFlat, `flows = { unit = "m3/s" }
inflow = { edge = "east", from = 100, to = 200, flow = 1200 }
sea = { edge = "west", below = -2, level = "storm_m", calm_level = -3.5, location = -2, scale = 0.1, shape = 0, sizes = 3, extra_sizes = 0 }
`, "hours,storm_m\n0,-3.5\n2,-2\n5,-3.5\n")
	if whoIsLeftOut(t, site, "fast") == "nobody" {
		t.Error("a building that a steady flow always covers is priced, with no question")
	}
}

func TestKnownBug_drawn_sea_hides_its_high_tide(t *testing.T) {
	site := estuary(onTheFlat, `sea = { edge = "west", below = -2, level = "storm_m", location = 1.5, scale = 0.3, shape = 0, sizes = 3, extra_sizes = 0 }`, "hours,storm_m\n0,-1\n6,2.5\n12,-1\n")
	if whoIsLeftOut(t, site, "fast") == "nobody" {
		t.Error("a building that every tide of 1 m covers is priced, with no question")
	}
}
