package flood

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// pumpedPond has a stream that ends at a bank, beyond which the ground is 2 m higher.
func pumpedPond(cell int, pump string) brook.Site {
	return madeUp(96/cell, 48/cell, float64(cell), func(x, _ float64) float64 {
		switch {
		case x < 48:
			return 0
		case x < 60:
			return 4.5
		}
		return 2
	}, "pond,13,25,RES,0,1,0\n", anyRiver+`hydraulics = { duration_hours = 1, ramp_hours = 0.05 }
inflow = { edge = "west", from = 0, to = 48 }
outflow = [{ edge = "east", slope = 0.01 }]
[[pump]]
ends = [[36.5, 24.5], [72.5, 24.5]]
`+pump)
}

func TestAPumpLiftsWhatComesToItOnAnyCells(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, c := range []struct{ cell, subgrid int }{{2, 1}, {4, 1}, {12, 1}, {2, 3}} {
		site := load(t, pumpedPond(c.cell, "capacity = 10\nstop = 0.5\nstart = 1.5"), nil).Scenarios[0].Site
		site = subgrid.New(&site.River, c.subgrid).Site(site)
		// Six tenths of its capacity take six tenths of its range.
		flood := site.Solve(6)
		if flow, depth := flood.Culverts[0].Flow, flood.Depths()[1]; math.Abs(flow-6) > 0.06 || math.Abs(depth-1.1) > 0.03 || !flood.Settled() || math.Abs(flood.Lost()) > 1e-4 {
			t.Errorf("%+v: %.3f m³/s under %.3f m, and %+v", c, flow, depth, flood.Balance)
		}
		if peak := site.Solve(11.5).Culverts[0].Peak; math.Abs(peak-10) > 0.01 {
			t.Errorf("%+v: a pump of 10 m³/s passes %.3f when more comes", c, peak)
		}
	}
}

func TestAPumpCannotPassItsGreatestLift(t *testing.T) {
	t.Parallel()
	flood := load(t, pumpedPond(12, "capacity = 8\nmost_lift = 1"), nil).Scenarios[0].Site.Solve(6)
	outlet := 2 + flood.Depth(1*8+6)
	if lift := outlet - flood.Depths()[1]; math.Abs(lift-0.5) > 0.02 { // 6 = 8 × (1 − 0.5²)
		t.Errorf("it lifts by %.3f m", lift)
	}
}

func TestBadPumpsAreRefused(t *testing.T) {
	t.Parallel()
	for keys, want := range map[string]string{
		"":                                    "give its capacity",
		"capacity = -1":                       "capacity, in m³/s, is -1",
		"capacity = nan":                      "capacity, in m³/s, is NaN",
		"capacity = 1\nstop = 1\nstart = 0.5": "start above stop",
		"capacity = 1\nstop = 930":            "stop above the intake's ground",
		"capacity = 1\nmost_lift = 0":         "most_lift",
	} {
		if _, err := study.Load(pumpedPond(12, keys).Write(t), nil); !strings.Contains(fmt.Sprint(err), "pump 1: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", keys, err)
		}
	}
}

func TestARingWallTrapsTheRainUnlessItHasAPump(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const wall = "levee = [{ line = [[100, 100], [300, 100], [300, 300], [100, 300], [100, 100]], crest = 6 }]\n"
	site := madeUp(16, 16, 25, func(_, y float64) float64 { return y / 200 }, "house,212,137,RES,0.1,1000000,0\n", `years = 1000
uncertainty = false
flows = { unit = "m3/s" }
hydraulics = { series = "series.csv" }
rain = { rate = "rain_mm_h", unit = "mm", location = 100, scale = 30, shape = 0, sizes = 6, extra_sizes = 0 }
outflow = [{ edge = "south", slope = 0.005 }]
[[scenario]]
name = "wall"
`+wall+`[[scenario]]
name = "pumped"
pump = [{ ends = [[212, 112], [212, 62]], capacity = 3, start = 0.7 }]
`+wall).Append("series.csv", "hours,rain_mm_h\n0,0\n1,50\n2,0\n")
	s := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios
	if open, walled, pumped := s[0].AverageAnnualLoss, s[1].AverageAnnualLoss, s[2].AverageAnnualLoss; open > 0 || walled < 10_000 || pumped > walled/100 {
		t.Errorf("the house loses %.0f a year in the open, %.0f behind the wall, and %.0f with the pump", open, walled, pumped)
	}
}
