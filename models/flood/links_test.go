package flood

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const anyRiver = "years = 10\nflows = { unit = 'm3/s', log_mean = 1, log_sd = 0.1, log_skew = 0 }\n"

func TestABreachPassesAWeirsFlowHoweverItsLeveeRuns(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	slanting := func(x, y float64) float64 { return (y - x - 50) / math.Sqrt2 }
	ring := func(x, y float64) float64 { return 100 - math.Hypot(max(math.Abs(x-122), 0), max(272-y, 0)) }
	for name, c := range map[string]struct {
		inland func(x, y float64) float64
		batter float64
		ends   string
	}{
		"square to a slanting dike": {slanting, 0, "[[127, 167], [117, 177]]"},
		"aslant":                    {slanting, 0, "[[122, 162], [122, 182]]"},
		"aslant, on sloping sides":  {slanting, 2, "[[122, 147], [122, 197]]"},
		"a ring":                    {ring, 0, "[[122, 162], [122, 182]]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := madeUp(50, 200, 5, func(x, y float64) float64 {
				inland := c.inland(x, y)
				return min(max(4-(math.Abs(inland)-5.7)/(c.batter+1e-9), math.Min(math.Copysign(3, inland), 0)), 4)
			}, "house,122,502,RES,0.3,200000,0\n", `years = 10
hydraulics = { series = "series.csv" }
sea = { edge = "south", level = "sea_m", location = 1.8, scale = 0.2, shape = 0 }
[[reach]]
name = "dike"
fragility = [[1, 0], [1.1, 1]]
breach_width = 100
breach_hours = 0.05
ends = `+c.ends).Append("series.csv", "hours,sea_m\n0,0\n0.1,2\n0.2,2\n0.25,0\n")
			s, event := load(t, site, nil), sim.Event{Size: 2, Strengths: []float64{1}}
			breach := s.Scenarios[0].Site.River.Breaches[0]
			if peak := s.Scenarios[0].Site.SolveEvent(event).Breaches[0].Peak; !(math.Abs(peak/(1.705*100*math.Pow(2, 1.5))-1) < 0.1) {
				t.Errorf("%.0f m³/s pass %d links", peak, len(breach.Links))
			}
		})
	}
}

func TestAWideCulvertNeedsTheSameHeadOnAnyCells(t *testing.T) {
	t.Parallel()
	head := func(size int) float64 {
		site := madeUp(120/size, 48/size, float64(size), func(x, y float64) float64 {
			if x > 48 && x < 72 || y < 12 || y > 36 {
				return 10
			}
			return 0.5 - 0.002*x
		}, "above,25,25,RES,0,1,0\nbelow,100,25,RES,0,1,0\n", anyRiver+`hydraulics = { duration_hours = 0.3, ramp_hours = 0.05 }
inflow = { edge = "west", from = 12, to = 36 }
outflow = [{ edge = "east", from = 12, to = 36, slope = 0.002 }]
culvert = [{ ends = [[47.5, 24.5], [72.5, 24.5]], length = 24, inverts = [0.41, 0.36], width = 4, height = 2, barrels = 4 }]
`)
		solved := &load(t, site, nil).Scenarios[0].Site
		depths := solved.Solve(50).Depths()
		return depths[1] + solved.Plots[0].Ground - depths[2] - solved.Plots[1].Ground
	}
	if small, large := head(2), head(12); math.Abs(small/large-1) > 0.05 {
		t.Errorf("%.3f m on cells of 2 m, and %.3f m on cells of 12 m", small, large)
	}
}

// The stream is one cell wide, and the cell that the culvert pours into flickers.
func TestACulvertThatIsWiderThanItsStreamSettles(t *testing.T) {
	t.Parallel()
	site := madeUp(32, 16, 2, func(x, y float64) float64 {
		if x > 30 && x < 34 {
			return 21.904
		} else if off := math.Abs(y - 17); off > 1 {
			return 20 - 0.003*x + (off-1)*0.02
		}
		return 19 - 0.003*x
	}, "a,21,23,RES,0,200000,0\n", anyRiver+`hydraulics = { duration_hours = 1, ramp_hours = 0.1 }
inflow = { edge = "west", from = 16, to = 18 }
outflow = [{ edge = "east", slope = 0.003 }]
culvert = [{ ends = [[29, 17], [35, 17]], width = 10, height = 2 }]
`)
	if flood := load(t, site, nil).Scenarios[0].Site.Solve(61.24); !flood.Settled() {
		t.Errorf("%+v", flood.Balance)
	}
}

func TestAWideCulvertPoursNothingBehindAFloodwall(t *testing.T) {
	t.Parallel()
	site := madeUp(60, 24, 1, func(x, y float64) float64 {
		switch off := math.Abs(y - 12.5); {
		case x > 20 && x < 28 || x > 28 && off > 2.5 && off < 3.5:
			return 4.5
		case x > 28 && off > 3.5:
			return 1
		}
		return 0.5 - 0.003*x
	}, "behind,40,20,RES,0,1,0\n", anyRiver+`hydraulics = { duration_hours = 0.2, ramp_hours = 0.05 }
inflow = { edge = "west", from = 10, to = 15 }
outflow = [{ edge = "east", from = 10, to = 15, slope = 0.003 }]
culvert = [{ ends = [[19.5, 12.5], [28.5, 12.5]], width = 3, height = 2, barrels = 3 }]
`)
	if depth := load(t, site, nil).Scenarios[0].Site.Solve(15).Depths()[1]; depth > 0 {
		t.Errorf("the land behind the wall has %.2f m of water", depth)
	}
}

func TestAWideCulvertPoursNothingOnALowBank(t *testing.T) {
	t.Parallel()
	for name, land := range map[string]float64{"a wall": 0.3, "a plateau": 1.2} {
		site := madeUp(70, 41, 2, func(x, y float64) float64 {
			switch off, bed := math.Abs(y-41), 10-0.01*x; {
			case x < 60 && off > 12 || x > 60 && x < 70:
				return 15
			case x < 60 || off < 3.5:
				return bed
			case off < 5.5:
				return bed + 1.2
			default:
				return bed + land
			}
		}, "behind,73,47,RES,0,1,0\n", anyRiver+`hydraulics = { duration_hours = 0.3, ramp_hours = 0.1, manning_n = 0.015 }
inflow = { edge = "west", from = 30, to = 52 }
outflow = [{ edge = "east", slope = 0.01 }]
culvert = [{ ends = [[59, 41], [71, 41]], width = 3, height = 2, barrels = 3 }]
`)
		if depth := load(t, site, nil).Scenarios[0].Site.Solve(22).Depths()[1]; depth > 0 {
			t.Errorf("the land behind %s has %.3f m of water", name, depth)
		}
	}
}
