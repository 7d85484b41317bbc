package flood

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestFloodsThatAreStillRisingStopTheStudy(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	early := brook.New().Replace("study.toml", "duration_hours = 3", "duration_hours = 1")
	for _, c := range []struct {
		site       brook.Site
		mode, want string
	}{
		{early, "fast", "of the inflow is leaving, and the water stands deepest near ("},
		{early, "full", "raise hydraulics.duration_hours"},
		{brook.Flashy().Replace("series.csv", "2,101.5,103,100,10\n3,101.25,102,60,0\n8,101,101,0,0", "1.8,101,101,88,12"), "fast", "the peak has not passed"},
	} {
		_, err := Run(t.Context(), load(t, c.site, func(f *study.File) { f.Mode = c.mode }), t.TempDir(), Local{})
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%v, want %q", err, c.want)
		}
	}
}

func TestEveryKindOfFloodBalancesAndSettles(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	tidal := func() brook.Site {
		return brook.New().Replace("study.toml", "[[outflow]]", "[sea]").Replace("study.toml", "slope = 0.001", "level = 102")
	}
	unhurried := func(site brook.Site) brook.Site { return site.Replace("study.toml", "duration_hours = 3", "") }
	for _, site := range []brook.Site{brook.New(), tidal(), unhurried(brook.New()), unhurried(tidal()), brook.Flashy(), brook.Coast()} {
		baseline := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0]
		if len(baseline.Floods) != 80 || baseline.AverageAnnualLoss == 0 {
			t.Errorf("%d floods lose %v", len(baseline.Floods), baseline.AverageAnnualLoss)
		}
		for _, flood := range baseline.Floods {
			// Within three hours the filling has ended, though a pool may still creep up by millimetres.
			settled := flood.Settled || flood.Hours == 3 && math.Abs(flood.Filling) <= 0.01 && flood.Rising < 0.01
			if !settled || math.Abs(flood.BalanceError) > 1e-5 || flood.Exited < flood.Entered/4 {
				t.Errorf("%+v", flood)
			}
		}
	}
}

func TestHigherSeaRaisesEveryYearsLoss(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	results := run(t, load(t, brook.Coast().Append("study.toml", "[[scenario]]\nname = 'rise'\nsea_rise = 0.3"), nil), t.TempDir(), nil)
	baseline, rise := results.Scenarios[0], results.Scenarios[1]
	for year, loss := range rise.yearLoss {
		if loss < baseline.yearLoss[year] {
			t.Fatalf("year %d fell from %v to %v", year, baseline.yearLoss[year], loss)
		}
	}
	// Far from the trickle, a sea that is higher is like peaks that are.
	same := run(t, load(t, brook.Coast().Replace("study.toml", "location = 102.5", "location = 102.8"), nil), t.TempDir(), nil).Scenarios[0]
	if math.Abs(rise.AverageAnnualLoss/same.AverageAnnualLoss-1) > 0.05 || rise.Difference.Range.Low <= 0 {
		t.Errorf("%v under a higher sea, and %v under higher peaks; the range is %+v", rise.AverageAnnualLoss, same.AverageAnnualLoss, rise.Difference.Range)
	}
}

func TestBuildingLosesTheSameAloneAsInAStudy(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := brook.New()
	among := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0].BuildingLoss[4]
	lines := strings.Split(site["buildings.csv"], "\n")
	site["buildings.csv"] = lines[0] + "\n" + lines[5]
	if alone := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0].BuildingLoss[0]; alone != among || alone == 0 {
		t.Errorf("%v alone, and %v among others", alone, among)
	}
}

// slowPolder returns a town whose polder takes longer to fill than its floods last.
func slowPolder() brook.Site {
	return madeUp(12, 16, 100, func(x, y float64) float64 {
		switch {
		case y > 100 && y < 300:
			return 6 - x/5000
		case y > 400:
			return 7
		case y > 300 && x > 500 && x < 700: // topped about once in 50 years
			return 10
		}
		return 16
	}, "town,550,850,RES,0.3,1000000,0\n", `years = 200
inflow = { edge = "west", from = 100, to = 300 }
outflow = [{ edge = "east", from = 100, to = 300, slope = 0.0002 }]
flows = { unit = "m3/s", log_mean = 2.7, log_sd = 0.12, log_skew = 0 }
hydraulics = { duration_hours = 12 }
`)
}

func TestATownThatIsStillFillingOverItsLeveeStopsTheStudy(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := slowPolder()
	for _, mode := range []string{"fast", "full"} {
		_, err := Run(t.Context(), load(t, site, func(f *study.File) { f.Mode = mode }), t.TempDir(), Local{})
		if err == nil || !strings.Contains(err.Error(), "floods that do the damage have not settled") {
			t.Errorf("%s mode: %v", mode, err)
		}
	}
}

func TestAPolderThatHasYetToReachItsFloorsStopsTheStudy(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := madeUp(12, 16, 100, func(x, y float64) float64 {
		switch {
		case y > 100 && y < 300:
			return 6 - x/5000
		case y > 400:
			return 7
		case y > 300 && x > 500 && x < 700:
			return 10
		}
		return 16
	}, "town,550,850,RES,2,1000000,0\n", `years = 200
mode = "full"
inflow = { edge = "west", from = 100, to = 300 }
outflow = [{ edge = "east", from = 100, to = 300, slope = 0.0002 }]
flows = { unit = "m3/s", log_mean = 2.7, log_sd = 0.12, log_skew = 0 }
hydraulics = { duration_hours = 4 }
`)
	results, err := Run(t.Context(), load(t, site, nil), t.TempDir(), Local{})
	if err == nil {
		t.Errorf("the town loses %v", results.Scenarios[0].AverageAnnualLoss)
	} else if !strings.Contains(err.Error(), "floods that do the damage have not settled") {
		t.Error(err)
	}
}

func TestAPolderThatHasYetToReachItsHouseStopsTheStudy(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for _, c := range []struct{ gap, hours float64 }{{10, 4}, {10.3, 12}} {
		site := madeUp(12, 16, 100, func(x, y float64) float64 {
			switch {
			case y > 100 && y < 300:
				return 6 - x/5000
			case y > 1500:
				return 9.9
			case y > 400:
				return 5
			case y > 300 && x > 500 && x < 600:
				return c.gap
			}
			return 16
		}, "house,550,1550,RES,0,1000000,0\n", `years = 200
inflow = { edge = "west", from = 100, to = 300 }
outflow = [{ edge = "east", from = 100, to = 300, slope = 0.0002 }]
flows = { unit = "m3/s", log_mean = 2.7, log_sd = 0.12, log_skew = 0, sizes = 12 }
`)
		for _, mode := range []string{"fast", "full"} {
			results, err := Run(t.Context(), load(t, site, func(f *study.File) { f.Mode, f.Hydraulics.DurationHours = mode, &c.hours }), t.TempDir(), Local{})
			if err == nil {
				t.Errorf("%+v, in %s mode: the house loses %v", c, mode, results.Scenarios[0].AverageAnnualLoss)
			} else if !strings.Contains(err.Error(), "floods that do the damage have not settled") {
				t.Error(err)
			}
		}
	}
}

func TestOneYearThatHasJustToppedALeveeStopsNoStudy(t *testing.T) {
	for _, c := range []struct {
		years, each float64
		want        bool
	}{{1, 8, false}, {2, 6, false}, {16, 0.5, true}, {1, 60, true}} {
		loss := sim.Losses{AtEnd: 100 - c.years*c.each, Later: 100}
		if _, tooMuch := loss.Missed(c.each * math.Sqrt(c.years)); tooMuch != c.want {
			t.Errorf("%v years that each leave out %v%% are too much: %v", c.years, c.each, tooMuch)
		}
	}
}

func TestBuildingsThatNeverFloodHideNoUnsettledFlood(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := slowPolder().Append("buildings.csv", "city,150,350,RES,0.3,20000000000,0\n")
	results, err := Run(t.Context(), load(t, site, nil), t.TempDir(), Local{})
	if err == nil {
		t.Errorf("the buildings lose %v", results.Scenarios[0].BuildingLoss)
	} else if !strings.Contains(err.Error(), "floods that do the damage have not settled") {
		t.Error(err)
	}
}

// longPolder returns a house that the water from a breach reaches only after the river's flood has passed.
func longPolder() brook.Site {
	return madeUp(8, 40, 100, func(x, y float64) float64 {
		switch {
		case y > 100 && y < 300:
			return 6 - x/2000
		case y > 400:
			return 8 - y/4000
		}
		return 16
	}, "house,450,3950,RES,0,1000000,0\n", `years = 16
inflow = { edge = "west", from = 100, to = 300, hydrograph = "flow_m3s" }
outflow = [{ edge = "east", from = 100, to = 300, slope = 0.0005 }]
flows = { unit = "m3/s", log_mean = 2.9, log_sd = 0.12, log_skew = 0 }
hydraulics = { series = "series.csv" }
[[reach]]
name = "town"
ends = [[450, 250], [450, 450]]
fragility = [[8.5, 0], [9.5, 0.9]]
breach_width = 60
breach_hours = 0.5
`).Append("series.csv", "hours,flow_m3s\n0,10\n1.5,100\n3,12\n")
}

func TestAFloodGoesOnAfterItsSeriesUntilItsPolderHasFilled(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	loss := func(hours *float64) float64 {
		s := load(t, longPolder(), func(f *study.File) { f.Hydraulics.DurationHours = hours })
		return run(t, s, t.TempDir(), nil).Scenarios[0].AverageAnnualLoss
	}
	const centimetre = 1000 // of water in the house. A flood that has settled may still creep up by about that
	if got, want := loss(nil), loss(new(48.0)); got < 5*centimetre || math.Abs(got-want) > 1.5*centimetre {
		t.Errorf("the house loses %v, and %v in floods of two days", got, want)
	}
}

func TestAHydrographThatIsCutOffIsNotHeld(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for _, rows := range []string{"0,85\n1.5,100\n3,86\n", "0,0\n3,100\n", "0,100\n3,90\n"} {
		site := longPolder().Replace("series.csv", "0,10\n1.5,100\n3,12\n", rows)
		if _, err := Run(t.Context(), load(t, site, nil), t.TempDir(), Local{}); err == nil || !strings.Contains(err.Error(), "have not settled") {
			t.Errorf("%q: %v", rows, err)
		}
	}
}

// houseByALagoon is below high tide, but a culvert lets too little of that in to reach it. The tide is high every 12 hours.
func houseByALagoon(hours int) brook.Site {
	series := "hours,tide_m,storm_m\n"
	for hour := range hours + 1 {
		tide := 1.5 * math.Cos(math.Pi*float64(hour)/6)
		series += fmt.Sprintf("%d,%.3f,%.3f\n", hour, tide, tide+math.Exp(-float64((hour-12)*(hour-12))/9))
	}
	return madeUp(12, 8, 100, func(x, _ float64) float64 {
		switch {
		case x > 1000:
			return -4
		case x > 900:
			return 6
		case x < 100:
			return 1.1
		}
		return (900 - x) / 5000
	}, "house,50,450,RES,0,1000000,0\n", `years = 2000
hydraulics = { series = "series.csv" }
sea = { edge = "east", level = "storm_m", tide = "tide_m", location = 2.0, scale = 0.4, shape = -0.1, sizes = 10, extra_sizes = 4, cut_off = "dry" }
culvert = [{ ends = [[1050, 450], [850, 450]], diameter = 2, barrels = 3, length = 20 }]
`).Append("series.csv", series)
}

func TestASeriesThatEndsAtHighTideLosesWhatOneWithMoreTidesDoes(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	loss := func(hours int) float64 {
		return run(t, load(t, houseByALagoon(hours), nil), t.TempDir(), nil).Scenarios[0].AverageAnnualLoss
	}
	if got, want := loss(24), loss(54); !(math.Abs(got/want-1) < 0.05) {
		t.Errorf("the house loses %v, and %v with more tides", got, want)
	}
}

func TestAStudyThatWillBeRefusedStopsBeforeMostOfItsYears(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := load(t, townAndMeadow(20, 0.05, 5), func(f *study.File) { f.Years = 100_000 })
	_, err := Run(t.Context(), s, t.TempDir(), runnerFunc(func(ctx context.Context, job *Job) error {
		if job.File.Contract.Shards > 200 {
			return errors.New("it has begun its years")
		}
		return Local{}.Run(ctx, job)
	}))
	if err == nil || !strings.Contains(err.Error(), "floods in which a reach fails have not settled") {
		t.Error(err)
	}
}
