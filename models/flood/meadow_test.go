package flood

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

// behindARoad has a house there, and a culvert that lets the river in.
func behindARoad(floor, floorSD float64, culvert, keys string) brook.Site {
	return madeUp(10, 9, 50, func(x, y float64) float64 {
		if y > 150 {
			return 1.5
		}
		return x/2000 + []float64{5, 0, 6}[int(y/50)]
	}, fmt.Sprintf("house,275,325,RES,%v,1000000,0\n", floor), `years = 20000
flows = { unit = "m3/s", log_mean = 1.6, log_sd = 0.1, log_skew = -0.5, sizes = 12, extra_sizes = 4 }
inflow = { edge = "east", from = 50, to = 100 }
outflow = [{ edge = "west", from = 50, to = 100, slope = 0.0005 }]
culvert = [{ ends = [[226, 76], [226, 176]], `+culvert+" }]\n"+keys).Replace("study.toml", "curves =", "occupancy = 'o.csv', curves =").
		Append("o.csv", fmt.Sprintf("occtype,first_floor_sd_m,value_minus_pct,value_plus_pct\nRES,%v,0,0\n", floorSD))
}

func TestASteadyFloodGoesOnWhileAMeadowFillsByMillimetres(t *testing.T) {
	t.Parallel()
	depthAfter := func(keys string) float64 {
		return load(t, behindARoad(0, 0, "diameter = 0.9", keys), nil).Scenarios[0].Site.Solve(85).Depths()[1]
	}
	if got, want := depthAfter(""), depthAfter("hydraulics = { duration_hours = 400 }"); want < 0.2 || math.Abs(got-want) > 0.02 {
		t.Errorf("the house has %.3f m of water, and %.3f m after 400 hours", got, want)
	}
}

// checkMeadowFills wants it as deep as behind a wide culvert, since a steady flood brings it to the river's level through any.
func checkMeadowFills(t *testing.T, culvert string) {
	t.Helper()
	depthBehind := func(culvert string) float64 {
		return load(t, behindARoad(0, 0, culvert, ""), nil).Scenarios[0].Site.Solve(85).Depths()[1]
	}
	if got, want := depthBehind(culvert), depthBehind("diameter = 1.5, barrels = 6"); want < 0.2 || math.Abs(got-want) > 0.05 {
		t.Errorf("the house has %.3f m of water, and %.3f m behind a wide culvert", got, want)
	}
}

func TestASteadyFloodGoesOnForWeeksBehindANarrowCulvert(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	checkMeadowFills(t, "diameter = 0.3")
}

// The meadow fills for weeks over a low place in its road. One scenario's culvert is in the hill across the river, and the other's flap stays shut.
func TestACulvertThatFillsNothingLengthensNoFlood(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := madeUp(10, 9, 50, func(x, y float64) float64 {
		if y > 150 {
			return 1.5
		} else if x == 225 && y == 125 {
			return 1.897
		}
		return x/2000 + []float64{5, 0, 6}[int(y/50)]
	}, "house,275,325,RES,0,1000000,0\n", `years = 100
flows = { unit = "m3/s", log_mean = 1.6, log_sd = 0.1, log_skew = -0.5 }
inflow = { edge = "east", from = 50, to = 100 }
outflow = [{ edge = "west", from = 50, to = 100, slope = 0.0005 }]
scenario = [
  { name = "pipe", culvert = [{ ends = [[126, 26], [326, 26]], diameter = 1 }] },
  { name = "drain", culvert = [{ ends = [[326, 176], [326, 76]], diameter = 0.9, flap = true }] },
]
`)
	for _, scenario := range load(t, site, nil).Scenarios {
		if flood := scenario.Site.Solve(85); flood.Seconds != 96*3600 {
			t.Errorf("the flood of %s lasts %v hours", scenario.Name, flood.Seconds/3600)
		}
	}
}

func TestASteadyFloodIsAdvisedOnlyWhatGivesItMoreTime(t *testing.T) {
	t.Parallel()
	for keys, want := range map[string]string{
		"hydraulics = { duration_hours = 6 }":   "leave it out",
		"hydraulics = { duration_hours = 240 }": "raise hydraulics.duration_hours, or give the inflow a hydrograph",
		"":                                      "for a wide polder give the inflow a hydrograph",
	} {
		river := &load(t, behindARoad(0, 0, "diameter = 0.3", keys), nil).Scenarios[0].Site.River
		if got := steadyRemedy(river, river.LongestSeconds()/3600); !strings.Contains(got, want) {
			t.Errorf("with %q the advice is to %s", keys, got)
		}
	}
}

func TestWaterThatOnlyDrawnFloorsMeetCountsInTheChecksAndErrors(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	cut := behindARoad(0.6, 0.3, "diameter = 1.5, barrels = 6", "hydraulics = { duration_hours = 6 }")
	if _, err := Run(t.Context(), load(t, cut, nil), t.TempDir(), Local{}); !strings.Contains(fmt.Sprint(err), "have not settled") {
		t.Errorf("floods that miss half of the loss give %v", err)
	}
	for _, floor := range []float64{0.4, 0.5, 0.6, 0.9} {
		got := run(t, load(t, behindARoad(floor, 0.3, "diameter = 1.5, barrels = 6", ""), nil), t.TempDir(), nil).Scenarios[0]
		if got.Errors.Ladder == 0 || got.Errors.Ladder > got.AverageAnnualLoss {
			t.Errorf("with floors at %v m, a loss of %v has the errors %+v", floor, got.AverageAnnualLoss, got.Errors)
		}
	}
}

func TestARoughLossIsNearTheMeanOfTheYearsDraws(t *testing.T) {
	t.Parallel()
	portfolio := &load(t, behindARoad(1, 0.3, "diameter = 1", ""), nil).Scenarios[0].Portfolio
	years, pricer := make([]uint64, 1<<17), damage.NewPricer(portfolio, chance.NewSource([32]byte{1}))
	for i := range years {
		years[i] = uint64(i)
	}
	pricer.SetYears(years)
	for depth := 0.2; depth < 2; depth += 0.1 {
		water, want := make([]float32, len(years)), 0.0
		for i := range water {
			water[i] = float32(depth)
		}
		pricer.Price(0, water)
		for _, cents := range water {
			want += float64(cents) / float64(len(years))
		}
		if got := roughBuildingLoss(depth, 0, portfolio); !(math.Abs(got/want-1) < 0.3) {
			t.Errorf("%.1f m of water costs %.0f cents, and roughly %.0f", depth, want, got)
		}
	}
}
