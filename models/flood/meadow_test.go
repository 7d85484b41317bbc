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
	"github.com/tidepool-compute/tidepool/models/flood/study"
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

// A pipe of 0.1 m would take five months to fill the meadow, so no flood that runs until it has settled would show its loss.
func TestASteadyFloodThroughACulvertNeedsALength(t *testing.T) {
	t.Parallel()
	const pipe = "diameter = 0.1"
	inAScenario := behindARoad(0, 0, pipe, "").Replace("study.toml", "culvert = [", "[[scenario]]\nname = 'pipe'\nculvert = [")
	for _, site := range []brook.Site{behindARoad(0, 0, pipe, ""), inAScenario} {
		if _, err := study.Load(site.Write(t), nil); !strings.Contains(fmt.Sprint(err), "under [hydraulics]: duration_hours") {
			t.Errorf("with no length, it gives %v", err)
		}
	}
}

// The pipe is drowned at its inlet and free at its outlet. By hand, it passes A√(2gH ÷ (1.5 + 2gn²L ÷ R^(4/3))).
func TestAMeadowGetsWhatItsPipePassesInTheStatedHours(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	const diameter, length, hours, g = 0.2, 100, 48, 9.81
	site := behindARoad(0, 0, fmt.Sprint("diameter = ", diameter, ", inverts = [1, 1]"), fmt.Sprint("hydraulics = { ramp_hours = 0.1, duration_hours = ", hours, " }"))
	river := &load(t, site, nil).Scenarios[0].Site.River
	flood := river.Flood(85)
	const inlet, outlet = 7*10 + 4, 5*10 + 4
	head := river.Terrain.Bed[inlet] + flood.Depth(inlet) - river.Terrain.Bed[outlet] - flood.Depth(outlet)
	flow := math.Pi * diameter * diameter / 4 * math.Sqrt(2*g*head/(1.5+2*g*0.013*0.013*length/math.Pow(diameter/4, 4.0/3)))
	if got, want := flood.Culverts[0].Volume, flow*hours*3600; flood.Seconds != hours*3600 || math.Abs(got/want-1) > 0.05 {
		t.Errorf("in %v hours it passes %.0f m³, want %.0f", flood.Seconds/3600, got, want)
	}
}

func TestASteadyFloodIsAdvisedOnlyWhatGivesItMoreTime(t *testing.T) {
	t.Parallel()
	for keys, want := range map[string]string{
		"hydraulics = { duration_hours = 6 }":   "leave it out",
		"hydraulics = { duration_hours = 240 }": "raise hydraulics.duration_hours, or give the inflow a hydrograph",
		"":                                      "set a longer hydraulics.duration_hours",
	} {
		river := &load(t, oneHouse(300, 0, "years = 100\n"+keys), nil).Scenarios[0].Site.River
		if got := steadyRemedy(river, river.MostSeconds/3600); !strings.Contains(got, want) {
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
		got := run(t, load(t, behindARoad(floor, 0.3, "diameter = 1.5, barrels = 6", "hydraulics = { duration_hours = 96 }"), nil), t.TempDir(), nil).Scenarios[0]
		if got.Errors.Ladder == 0 || got.Errors.Ladder > got.AverageAnnualLoss {
			t.Errorf("with floors at %v m, a loss of %v has the errors %+v", floor, got.AverageAnnualLoss, got.Errors)
		}
	}
}

func TestARoughLossIsNearTheMeanOfTheYearsDraws(t *testing.T) {
	t.Parallel()
	portfolio := &load(t, behindARoad(1, 0.3, "diameter = 1", "hydraulics = { duration_hours = 12 }"), nil).Scenarios[0].Portfolio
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
