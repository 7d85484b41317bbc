package flood

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

var moreSites = flag.Int("more-sites", 0, "of each kind, on which the errors of the model are tested")

// checkError wants a figure's errors to hold a better value of it, and one of them not to be far too wide.
func checkError(t *testing.T, what string, got, want float64, errors *Errors, own float64) {
	t.Helper()
	off := math.Abs(got - want)
	t.Logf("%s: %.0f for %.0f, off by %.2f%%, with an error of %.2f%%", what, got, want, 100*off/math.Abs(want), 100*own/math.Abs(want))
	if off > errors.Sampling+own || own > errors.Total || own > 5*off+0.1*math.Abs(want) {
		t.Errorf("its errors are %+v", *errors)
	}
}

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

// unchecked runs a study without its floods on yet smaller cells.
func unchecked(t *testing.T, site brook.Site) []Scenario {
	t.Helper()
	plan, err := Prepare(t.Context(), load(t, site, nil), t.TempDir(), Local{})
	for i := 0; err == nil && i < len(plan.Scenarios); i++ {
		err = Local{}.Run(t.Context(), plan.Scenarios[i].Years)
	}
	if err != nil {
		t.Fatal(err)
	}
	return summarise(plan.Study, plan).Scenarios
}

func TestTheErrorOfTheCellsHoldsWhereCommonFloodsDoTheDamage(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for seed := range uint64(1 + *moreSites) {
		got, want := run(t, load(t, lagoon(6+seed, 1), nil), t.TempDir(), nil).Scenarios[0], unchecked(t, lagoon(6+seed, 3))[0]
		checkError(t, fmt.Sprint("lagoon ", seed), got.AverageAnnualLoss, want.AverageAnnualLoss, got.Errors, got.Errors.Cells)
	}
}

// ringDike has one house behind a dike, beside a river.
func ringDike(crest float64, keys string) brook.Site {
	return madeUp(16, 16, 50, func(x, y float64) float64 {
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
flows = { unit = "m3/s", log_mean = 2.5, log_sd = 0.25, log_skew = 0`+keys+" }")
}

func TestTheErrorOfTheLadderHoldsBehindARingDike(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for i := range 2 + *moreSites {
		crest := 11 + math.Mod(0.5+0.618*float64(i), 1)
		got, want := unchecked(t, ringDike(crest, ""))[0], unchecked(t, ringDike(crest, ", sizes = 256"))[0]
		checkError(t, fmt.Sprint("a crest of ", crest), got.AverageAnnualLoss, want.AverageAnnualLoss, got.Errors, got.Errors.Ladder)
	}
}

func TestTheErrorsTakeInTheLossThatComesAfterAFloodsEnd(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for mode, years := range map[string]int64{"fast": 100_000, "full": 64} {
		cutAt := func(hours *float64) Scenario {
			return run(t, load(t, slowPolder(), func(f *study.File) { f.Mode, f.Years, f.Hydraulics.DurationHours = mode, years, hours }), t.TempDir(), nil).Scenarios[0]
		}
		got, want := cutAt(new(89.0)), cutAt(nil)
		got.Errors.Sampling = 0.002 * want.AverageAnnualLoss // both have the same years
		checkError(t, mode, got.AverageAnnualLoss, want.AverageAnnualLoss, got.Errors, got.Errors.Cut)
	}
}

// The sea fills a polder through a gap in its dike, which is one of the terrain's cells wide.
func TestTheErrorOfASubgridTakesInANarrowOpening(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for i := range 4 + *moreSites {
		slant := 0.15 * float64(1+i%7)
		site := madeUp(48, 24, 10, func(x, y float64) float64 {
			switch behind := x - 140 - slant*(y-115); {
			case behind < -8:
				return -3
			case behind < 8 && y != 115:
				return 6
			}
			return 0
		}, "a,405,55,RES,0.5,1000000,0\nb,355,185,RES,0.7,1000000,0\n", `years = 10_000
uncertainty = false
hydraulics = { series = "s.csv" }
sea = { edge = "west", level = "storm_m", calm_level = -0.5, location = 1.2, scale = 0.3, shape = 0, sizes = 24, extra_sizes = 12 }
scenario = [{ name = "stilts", raise_floors = 0.8 }]
`).Append("s.csv", "hours,storm_m\n0,-1\n0.5,2\n1,2\n1.5,-1\n")
		coarse := run(t, load(t, site, func(f *study.File) { f.Hydraulics.Subgrid = new(2 + i%3) }), t.TempDir(), nil)
		for scenario, want := range unchecked(t, site) {
			got := coarse.Scenarios[scenario]
			checkError(t, fmt.Sprint(got.Name, " behind gap ", i), got.AverageAnnualLoss, want.AverageAnnualLoss, got.Errors, got.Errors.Subgrid)
		}
	}
}

// The wall follows the ground, and clips a hollow whose cell has its centre before the wall. Only smaller cells show that dip.
func TestTheErrorOfAWallTakesInHowOftenItIsTopped(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for i := range 1 + *moreSites {
		raise := 1.14 + 0.07*float64(i)
		site := func(parts int) brook.Site {
			return madeUp(6*parts, 4*parts, 30/float64(parts), func(x, y float64) float64 {
				if x > 30 && x < 60 && y > 30 && y < 90 {
					return 0.9
				}
				return []float64{-2, 1}[min(int(x/30), 1)]
			}, "house,135,45,RES,0,1000000,0\n", fmt.Sprintf(`years = 20_000
uncertainty = false
hydraulics = { series = "s.csv" }
sea = { edge = "west", level = "storm_m", calm_level = 0.5, location = 0.9, scale = 0.35, shape = 0 }
scenario = [{ name = "wall", levee = [{ line = [[66, 0.1], [58, 60], [66, 119.9]], raise = %v }] }]
`, raise)).Append("s.csv", "hours,storm_m\n0,0\n0.5,2\n1.5,2\n2,0\n")
		}
		whole := run(t, load(t, site(1), nil), t.TempDir(), nil).Scenarios[1]
		if got := whole.Difference; got != nil || i == 0 {
			checkError(t, fmt.Sprint("a wall of ", raise), got.Mean, unchecked(t, site(3))[1].Difference.Mean, got.Errors, got.Errors.Walls)
		}
	}
}

func TestAShortLadderHasAnError(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	const wetter = "\nscenario = [{ name = 'wetter', flow_factor = 1.4 }]"
	for _, crest := range []float64{11.2, 12.2} {
		want := unchecked(t, ringDike(crest, "").Append("study.toml", wetter))
		for _, sizes := range []int{2, 3, 5} {
			for i, got := range unchecked(t, ringDike(crest, fmt.Sprint(", extra_sizes = 0, sizes = ", sizes)).Append("study.toml", wetter)) {
				if math.Abs(got.AverageAnnualLoss-want[i].AverageAnnualLoss) > got.Errors.Ladder {
					t.Errorf("with %d sizes, %s loses %.0f for %.0f, with the errors %+v", sizes, got.Name, got.AverageAnnualLoss, want[i].AverageAnnualLoss, got.Errors)
				}
			}
		}
	}
}

func TestTheErrorOfTheCellsIsMeasuredOnAScenariosOwnTerrain(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	const keys = "years = 20_000\nuncertainty = false\n"
	sites := []brook.Site{creeks(0.9, 0.96, false, keys), creeks(3.5, 0.9, true, keys)}
	for i := range *moreSites {
		sites = append(sites, creeks(0.8+halton(1+i, 0)/2, 0.8+halton(1+i, 1)/2, i%3 == 0, keys))
	}
	for i, site := range sites {
		got, want := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[1], unchecked(t, onSmallerCells(site, 3))[1]
		checkError(t, fmt.Sprint("creek ", i), got.AverageAnnualLoss, want.AverageAnnualLoss, got.Errors, got.Errors.Cells)
		checkError(t, fmt.Sprint("the change to creek ", i), got.Difference.Mean, want.Difference.Mean, got.Difference.Errors, got.Difference.Errors.Cells)
	}
}

// All of the loss comes through a breach, and then along a creek that slants.
func TestTheErrorOfTheCellsIsMeasuredBehindALeveeThatFails(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := madeUp(10, 6, 100, func(x, y float64) float64 {
		switch {
		case x > 900:
			return -4
		case x < 400:
			return 0.5
		case x == 750 || x < 700 && (y == x-300 || y == x-200):
			return 0.9
		}
		return 6
	}, "house,150,350,RES,0,1000000,0\n", oneSeries+`years = 64
mode = "full"
uncertainty = false
sea = { edge = "east", level = "storm_m", cut_off = "dry", location = 1.5, scale = 0.25, shape = 0 }
reach = [{ name = "r", ends = [[950, 450], [750, 450]], fragility = [[1.6, 0], [2.2, 1]], breach_width = 100, breach_hours = 0.1 }]
`).Append("s.csv", "hours,storm_m\n0,0.3\n0.3,1.5\n0.7,1.5\n1,0.3\n")
	got, want := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0], unchecked(t, onSmallerCells(site, 3))[0]
	got.Errors.Sampling = 0 // both have the same years
	checkError(t, "the polder", got.AverageAnnualLoss, want.AverageAnnualLoss, got.Errors, got.Errors.Cells)
}
