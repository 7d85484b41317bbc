package flood

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestNoSeaHidesAPierBelowALake(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	const gauged = `flows = { unit = "m3/s", log_mean = 1.8, log_sd = 0.1, log_skew = 0, sizes = 2, extra_sizes = 0 }
inflow = { edge = "west", from = 100, to = 200, hydrograph = "q_m3s", calm_flow = `
	for name, c := range map[string]struct {
		columns    int
		bank       float64
		coast      func(x, y float64) float64
		keys, want string
	}{
		"a storm that is written high": {17, 4, func(_, _ float64) float64 { return -4 }, `flows = { unit = "m3/s" }
inflow = { edge = "west", from = 100, to = 200, flow = "q_m3s", calm_flow = 2 }
sea = { edge = "east", level = "storm_m", cut_off = "dry", location = 1.5, scale = 0.5, shape = 0, sizes = 2, extra_sizes = 0 }`, `such as "pier"`},
		"a wall": {17, 2, func(x, _ float64) float64 { return 6 - (x-1450)/10 }, gauged + `2 }
culvert = [{ ends = [[1350, 150], [1550, 150]], width = 10, height = 3, flap = true }]
sea = { edge = "east", level = "tide_m", cut_off = "dry" }`, "[pier]"},
		"a lagoon that drains slowly": {47, 4, func(x, y float64) float64 {
			switch {
			case x != 4450:
				return -2
			case y == 150:
				return 0.9
			}
			return 9
		}, gauged + `0.4 }
culvert = [{ ends = [[4350, 350], [4550, 350]], diameter = 2 }]
sea = { edge = "east", level = "tide_m", cut_off = "wet" }`, "has not come through"},
	} {
		site := madeUp(c.columns, 5, 100, func(x, y float64) float64 {
			if x > 1400 {
				return c.coast(x, y)
			}
			return max(lakeAndRiver(x, y), 4.5) - 10 + c.bank
		}, "pier,1150,150,RES,0,500000,0\n", "years = 20\nhydraulics = { series = 's.csv', highest_dam = 9 }\n"+c.keys).
			Append("s.csv", hourly("hours,q_m3s,tide_m,storm_m", 48, func(h float64) string {
				rise := math.Exp(-(h - 20) * (h - 20) / 60)
				return fmt.Sprintf("%.2f,%.3f,%.3f", 1+100*rise, -math.Cos(h*math.Pi/6), 3.5*rise)
			}))
		if got := whoIsLeftOut(t, site, "fast"); !strings.Contains(got, c.want) {
			t.Errorf("with %s: %s", name, got)
		}
		if got := whoIsLeftOut(t, site.Replace("s.csv", "\n0,1.13,-1.000", "\n0,1.13,0"), "fast"); !strings.Contains(got, c.want) {
			t.Errorf("with %s, from mid-tide: %s", name, got)
		}
	}
}

// surgeOver has a house at 0.6 m, by a lagoon behind a culvert. Its high tide is at 1 m, and its table has only a surge over some level.
func surgeOver(lowest float64) brook.Site {
	return madeUp(12, 7, 100, func(x, y float64) float64 {
		return []float64{-4, -4, 6, []float64{6, -2, -2, -2, 0.6, 1.6, 6}[int(y/100)] + x/20000}[min(int(x/100), 3)]
	}, "low,650,450,RES,0,500000,0\n", `years = 20
hydraulics = { series = "s.csv" }
culvert = [{ ends = [[350, 250], [150, 250]], width = 2, height = 2 }]
sea = { edge = "west", level = "storm_m", cut_off = "wet", location = 2.6, scale = 0.15, shape = 0, sizes = 2, extra_sizes = 0, calm_level = 1 }
`).Append("s.csv", fmt.Sprintf("hours,storm_m\n0,%[1]v\n33,2\n78,%[1]v\n", lowest))
}

func TestATableOfSurgesIsNotTakenToShowLowWater(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	const unsure, river = "as sea.tide", `
inflow = { edge = "east", from = 100, to = 200, calm_flow = 0 }
flows = { unit = "m3/s", log_mean = -1, log_sd = 0.1, log_skew = 0, sizes = 2, extra_sizes = 0 }`
	withTide := func(metres float64) brook.Site {
		site := surgeOver(1).Replace("study.toml", "calm_level = 1", "tide = 'tide_m'")
		site["s.csv"] = hourly("hours,tide_m,storm_m", 75, func(h float64) string {
			tide := 1 - metres*(1+math.Sin(h*math.Pi/6))/2
			return fmt.Sprintf("%.3f,%.3f", tide, tide+2*math.Exp(-(h-33)*(h-33)/144))
		})
		return site
	}
	underARiver := func(site brook.Site) brook.Site {
		return site.Replace("study.toml", "location = 2.6, scale = 0.15, shape = 0, sizes = 2, extra_sizes = 0, ", "").Append("study.toml", river)
	}
	for name, c := range map[string]struct {
		site brook.Site
		want string
	}{
		"over the mean sea":             {surgeOver(0), unsure},
		"over high tide":                {surgeOver(1), unsure},
		"with no calm_level":            {surgeOver(1).Replace("study.toml", ", calm_level = 1", ""), unsure},
		"under a river's floods":        {underARiver(surgeOver(1)), unsure},
		"deep in the lagoon":            {surgeOver(1).Replace("buildings.csv", "650,450", "650,250"), "[low]"},
		"with a tide":                   {withTide(2), "nobody"},
		"with no tide":                  {withTide(0), "[low]"},
		"with no tide, under a river's": {underARiver(withTide(0)), "[low]"},
	} {
		if got := whoIsLeftOut(t, c.site, "fast"); !strings.HasSuffix(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestACreekNeedNotFillALagoonBehindACulvert(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	site := madeUp(8, 4, 400, func(x, _ float64) float64 { return []float64{0.9, -1.5, -1.5, -1.5, -0.2, -0.2, 6, -4}[int(x/400)] }, "house,200,600,RES,0,1000000,0\n", `years = 20
hydraulics = { series = "s.csv", highest_dam = 9 }
flows = { unit = "m3/s" }
inflow = { point = [600, 1000], flow = 5, calm_flow = 0.2 }
culvert = [{ ends = [[2200, 600], [3000, 600]], width = 30, height = 4 }]
sea = { edge = "east", level = "storm_m", tide = "tide_m", location = 2.5, scale = 0.25, shape = 0, sizes = 3, extra_sizes = 0, cut_off = "wet" }
`).Append("s.csv", "hours,tide_m,storm_m\n0,-0.7,-0.7\n6,0.7,1.7\n12,-0.7,-0.7\n")
	if got := whoIsLeftOut(t, site, "fast"); got != "nobody" {
		t.Error(got)
	}
}
