package flood

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// The sea's fit ends at 1.95 m, where the town's floor is. Its level is the same all over this small site.
func TestARangeGoesOnPastTheEndOfItsFit(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const creek = `inflow = { edge = "east", from = 0, to = 50 }
flows = { unit = "m3/s", log_mean = -1, log_sd = 0.1, log_skew = 0, record_years = 90 }
correlation = { river_sea = 0 }`
	lossAt := func(level float64) float64 { return 2000*max(level-1.4, 0) + 200_000*max(level-1.95, 0) }
	var averages, rarest []float64
	for _, refit := range (chance.Frequency{Family: chance.GEV, Location: 1.2, Scale: 0.15, Shape: 0.2}).Refits(chance.NewSource([32]byte{9}), 8000, 30) {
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
