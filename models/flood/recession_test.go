package flood

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

// lowPolder lies below its river's bed, so a breach takes in water for as long as the river is over a tenth of a usual peak.
// The river peaks after an hour and a half, and then falls toward a fiftieth of that. Its series lasts for some half hours, and starts from a flow.
func lowPolder(first float64, halfHours int) brook.Site {
	series := fmt.Sprintf("hours,flow_m3s\n0,%v\n", first)
	for half := 3; half <= halfHours; half++ {
		series += fmt.Sprintf("%v,%.2f\n", float64(half)/2, 2+98*math.Exp(-float64(half-3)/2))
	}
	return madeUp(8, 24, 100, func(x, y float64) float64 {
		switch {
		case y > 100 && y < 300:
			return 6 - x/2000
		case y > 400:
			return 5
		}
		return 16
	}, "house,450,1550,RES,0,1000000,0\n", `years = 16
inflow = { edge = "west", from = 100, to = 300, hydrograph = "flow_m3s" }
outflow = [{ edge = "east", from = 100, to = 300, slope = 0.0005 }]
flows = { unit = "m3/s", log_mean = 2.9, log_sd = 0.12, log_skew = 0 }
hydraulics = { series = "series.csv" }
reach = [{ name = "town", ends = [[450, 250], [450, 450]], fragility = [[7.5, 0], [8.5, 0.9]], breach_width = 60, breach_hours = 0.5, breach_bottom = 6.2 }]
`).Append("series.csv", series)
}

func TestAFlowThatIsStillFallingAtItsLastRowFillsNoPolder(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	want := run(t, load(t, lowPolder(2, 20), nil), t.TempDir(), nil).Scenarios[0].AverageAnnualLoss
	if got := run(t, load(t, lowPolder(2, 8), nil), t.TempDir(), nil).Scenarios[0].AverageAnnualLoss; !(math.Abs(got/want-1) < 0.02) {
		t.Errorf("the house loses %.0f, and %.0f with the whole series", got, want)
	}
	// This one holds only the top of its flood, so nothing says how far the river falls.
	got, err := Run(t.Context(), load(t, lowPolder(23, 6), nil), t.TempDir(), Local{})
	if err == nil {
		t.Errorf("the house loses %.0f by the top of the flood, and %.0f by all of it", got.Scenarios[0].AverageAnnualLoss, want)
	} else if !strings.Contains(err.Error(), "go on with hydraulics.series") {
		t.Error(err)
	}
}

func TestASurgeThatIsStillFallingAtItsLastRowFillsNoPolder(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	loss := func(hours int) float64 {
		series := "hours,tide_m,storm_m\n0,0,0\n"
		for hour := 2; hour <= hours; hour++ {
			series += fmt.Sprintf("%d,0,%.3f\n", hour, math.Exp(-0.8*float64(hour-2)))
		}
		site := madeUp(24, 4, 100, func(x, y float64) float64 {
			switch {
			case x > 2200:
				return -2
			case x > 2100 && y > 100:
				return 6
			case x > 2100:
				return 0.05
			}
			return -3
		}, "house,50,250,RES,0,1000000,0\n", `years = 2000
hydraulics = { series = "series.csv" }
sea = { edge = "east", level = "storm_m", tide = "tide_m", location = 1.2, scale = 0.2, shape = -0.1, sizes = 6, extra_sizes = 0, cut_off = "dry" }
`).Append("series.csv", series)
		return run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0].AverageAnnualLoss
	}
	if got, want := loss(5), loss(10); !(math.Abs(got/want-1) < 0.02) {
		t.Errorf("the house loses %.0f, and %.0f with the whole series", got, want)
	}
}

func TestASeaThatIsNotDrawnRecedesToo(t *testing.T) {
	t.Parallel()
	site := brook.New().Replace("study.toml", "[[outflow]]", "[sea]").Replace("study.toml", "slope = 0.001", "level = 'storm_m'").
		Replace("study.toml", "duration_hours = 3", "series = 'series.csv'").Append("series.csv", "hours,storm_m\n0,101\n2,103\n5,101.18\n")
	if river := &load(t, site, nil).Scenarios[0].Site.River; river.Sea.Level.At(river.MostSeconds, 0) != 101 {
		t.Errorf("the sea ends as %v", river.Sea.Level)
	}
}
