package flood

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

var coverageSeeds = flag.Int("coverage-seeds", 3, "over which every stated error is tested")

// banks returns a channel with a terrace to its south, and to its north a polder behind a dike.
func banks(terrace, dike float64, keys string) brook.Site {
	return madeUp(4, 4, 200, func(x, y float64) float64 { return []float64{terrace + x/2000, 0, dike, 1.5}[int(y/200)] - x/4000 },
		"low,300,100,RES,0,200000,0\nhigh,500,100,RES,0.3,300000,0\npolder,500,700,RES,0.2,1000000,0\n", "years = 100\n"+keys).
		Append("s.csv", "hours,storm_m,flow_m3s,rain_mm_h\n0,0.3,5,0\n1,1.5,100,30\n1.5,1.5,100,30\n2.5,0.3,5,0\n")
}

const (
	gaugedRiver = `inflow = { edge = "west", from = 200, to = 400, hydrograph = "flow_m3s" }
flows = { unit = "m3/s", log_mean = 2.35, log_sd = 0.22, log_skew = 0.1, record_years = 50 }
`
	gaugedSea  = "sea = { edge = 'east', from = 200, to = 400, level = 'storm_m', location = 1.3, scale = 0.22, shape = -0.05, record_years = 60 }\n"
	gaugedRain = "rain = { rate = 'rain_mm_h', unit = 'mm', location = 70, scale = 35, shape = -0.1, infiltration = 5, record_years = 40 }\n"
	openEnd    = "outflow = [{ edge = 'east', from = 200, to = 400, slope = 0.00025 }]\n"
	oneSeries  = "hydraulics = { series = 's.csv' }\n"
	wetter     = "scenario = [{ name = 'wetter', flow_factor = [0.9, 1.1, 1.4] }]\n"
	onStilts   = "scenario = [{ name = 'stilts', raise_floors = 0.1 }]\n"
)

// creeks has a town behind a dune. The sea comes along a creek that slants, and in a scenario along another. One as high as the dune is none.
func creeks(bed, laterBed float64, laterSlants bool, keys string) brook.Site {
	with := func(bed float64, slants bool) brook.Site {
		return madeUp(8, 6, 100, func(x, y float64) float64 {
			switch {
			case x > 700:
				return -4
			case x < 400:
				return 0.5 + (400-x)/2000
			case slants && (y == x-300 || y == x-200) || !slants && y == 250:
				return bed
			}
			return 3.5
		}, "near,350,450,RES,0,1000000,0\nfar,50,250,RES,0,1000000,0\n", keys)
	}
	return with(bed, true).Append("later.asc", with(laterBed, laterSlants)["terrain.asc"]).Append("s.csv", "hours,storm_m\n0,0.3\n0.5,1.5\n1,0.3\n").
		Append("study.toml", oneSeries+`sea = { edge = "east", level = "storm_m", cut_off = "dry", location = 1.1, scale = 0.22, shape = -0.05, record_years = 60 }
scenario = [{ name = "works", terrain = "later.asc" }]
`)
}

// onSmallerCells cuts each cell of a site of [madeUp] into parts × parts.
func onSmallerCells(site brook.Site, parts int) brook.Site {
	const header = "ncols %d\nnrows %d\nxllcorner 0\nyllcorner 0\ncellsize %v\n"
	site = maps.Clone(site)
	for name, text := range site {
		var columns, rows int
		var size float64
		if _, err := fmt.Sscanf(text, header, &columns, &rows, &size); err != nil {
			continue
		}
		heights, split := strings.SplitAfter(text, "\n")[5:], fmt.Appendf(nil, header, parts*columns, parts*rows, size/float64(parts))
		for cell := range parts * parts * columns * rows {
			split = append(split, heights[cell/(parts*parts*columns)*columns+cell/parts%columns]...)
		}
		site[name] = string(split)
	}
	return site
}

// A coveredSite is run with each of its numbers of years, in each mode.
type coveredSite struct {
	brook.Site
	fast, full []int64
}

var coveredSites = map[string]coveredSite{
	"a river with a levee": {banks(2.2, 3.2, gaugedRiver+openEnd+oneSeries+wetter), []int64{100, 2000}, []int64{100}},
	"a nearly dry river":   {banks(4.2, 4.6, gaugedRiver+openEnd+oneSeries+wetter), []int64{300}, []int64{256}},
	"a coast":              {banks(1.6, 2.3, gaugedSea+oneSeries+onStilts), []int64{1000, 20_000}, []int64{128}},
	"a coast with drawn floors": {banks(1.6, 2.3, gaugedSea+oneSeries+onStilts).Replace("study.toml", "curves =", "occupancy = 'o.csv', curves =").
		Append("o.csv", "occtype,first_floor_sd_m,value_minus_pct,value_plus_pct\nRES,0.2,0,0\n"), []int64{200, 2000}, []int64{128}},
	"a creek that is straightened": {creeks(0.9, 0.96, false, "years = 100\n"), []int64{5000}, []int64{128}},
	"rain":                         {banks(2, 2.6, gaugedRain+openEnd+oneSeries+onStilts), []int64{500, 10_000}, []int64{128}},
	"two gauges and a levee that fails": {Site: banks(1.8, 3, gaugedRiver+gaugedSea+onStilts+`hydraulics = { series = "s.csv", manning_n = [0.025, 0.035, 0.05] }
correlation = { river_sea = 0.6 }
reach = [{ name = "dike", ends = [[300, 300], [300, 700]], fragility = [[2, 0], [3, 0.6]], breach_width = 60, breach_hours = 0.2 }]
`), full: []int64{100, 256}},
	"a river and its rain": {Site: banks(2.2, 3.2, gaugedRiver+gaugedRain+openEnd+oneSeries+onStilts+"correlation = { river_rain = 0.85 }"), full: []int64{128}},
}

// A coverage has, for each figure, how far each study's was from the truth, and how far it said that it could be.
type coverage map[string][]struct{ off, stated float64 }

func (c coverage) add(figure string, got, want, stated float64) {
	const rounding = 1e-4 // of the truth itself
	c[figure] = append(c[figure], struct{ off, stated float64 }{max(math.Abs(got-want)-rounding*math.Abs(want), 0), stated})
}

// addRange wants both ends to reach the true ones, so it takes the one that falls shorter.
func (c coverage) addRange(figure string, got *Range, want Range) {
	if got != nil {
		reached, end := max(got.Low, want.Low), want.Low
		if want.High-got.High > max(got.Low-want.Low, 0) {
			reached, end = got.High, want.High
		}
		c.add("range of "+figure, reached, end, 0)
		c.add("range of "+figure+", not far too wide", max(want.Low-got.Low, got.High-want.High, 0), 0, 2*(want.High-want.Low))
	}
}

// truths has the figures on a study's own cells. Those on smaller cells are too dear for so many floods, so they differ from them as a few floods do.
type truths struct{ own, few, fewOnSmaller trueFigures }

// addBoth wants a figure's errors to hold the truth on smaller cells, and on its own cells without the error of those.
func (c coverage) addBoth(figure string, index int, got float64, t truths, stated, ofCells float64) {
	want := t.own[figure][index]
	c.add(figure, got, want, stated-ofCells)
	c.add(figure+" on smaller cells", got, want+t.fewOnSmaller[figure][index]-t.few[figure][index], stated)
}

func (c coverage) addLosses(r *Results, t truths, ranges [3]Range) {
	for _, s := range r.Scenarios {
		c.addBoth(s.Name+" average", 0, s.AverageAnnualLoss, t, s.Errors.Total, s.Errors.Cells)
		for _, loss := range s.Losses {
			c.addBoth(periodFigure(s.Name, loss.ReturnPeriod), 0, loss.Loss, t, loss.Errors.Total, loss.Errors.Cells)
		}
	}
	d := r.Scenarios[1].Difference
	c.addBoth("difference", 0, d.Mean, t, d.Errors.Total, d.Errors.Cells)
	c.addRange("the average", r.Scenarios[0].Range, ranges[0])
	c.addRange("the 100-year loss", r.Scenarios[0].Losses[slices.Index(headlinePeriods, 100)].Range, ranges[1])
	c.addRange("the difference", d.Range, ranges[2])
}

// addMaps takes each of the baseline's cells that flood. A map's error is for nine in ten of those.
func (c coverage) addMaps(s *Scenario, t truths) {
	for i, stated := range s.MapErrors {
		for cell, value := range t.own[stated.Map] {
			if chance := s.WetChance[cell]; i == 0 && chance > 0 && value < 0.999 {
				c.addBoth(stated.Map, cell, chance, t, (stated.High+stated.Cells)*chance, stated.Cells*chance)
			} else if i > 0 && value > 0 {
				const code = 0.005 // metres, to which a map is rounded
				c.addBoth(stated.Map, cell, float64(s.DepthMaps[i-1].Depths[cell]), t, stated.High+stated.Cells+max(s.MapStep, code), stated.Cells)
			}
		}
	}
}

// check wants each figure to hold nine times in ten. So few seeds as a quick run has may each miss one more.
func (c coverage) check(t *testing.T) {
	var text strings.Builder
	for _, figure := range slices.Sorted(maps.Keys(c)) {
		var missed, squares, stated float64
		count := float64(len(c[figure]))
		for _, one := range c[figure] {
			if squares, stated = squares+one.off*one.off/count, stated+one.stated/count; !(one.off <= one.stated) {
				missed++
			}
		}
		fmt.Fprintf(&text, "\n%-50s held %5.1f%%, off by %9.3g, stated as %9.3g", figure, 100-100*missed/count, math.Sqrt(squares), stated)
		if allowed := 0.1 + max(1/float64(*coverageSeeds)-0.005, 0); missed/count > allowed {
			text.WriteString(" TOO NARROW")
			t.Fail()
		}
	}
	t.Log(text.String())
}

func TestEveryStatedErrorHoldsTheTruth(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for name, site := range coveredSites {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			want := findTruth(load(t, site.Site, nil), max(4096, 256**coverageSeeds))
			const parts = 3
			few := max(256, 8**coverageSeeds)
			ranges, figures := want.ranges(), truths{
				own:          want.figures(headlinePeriods, 1),
				few:          findTruth(want.study, few).figures(headlinePeriods, 1),
				fewOnSmaller: findTruth(load(t, onSmallerCells(site.Site, parts), nil), few).figures(headlinePeriods, parts),
			}
			for mode, lengths := range map[string][]int64{sim.Fast: site.fast, sim.Full: site.full} {
				for _, years := range lengths {
					t.Run(fmt.Sprint(mode, years), func(t *testing.T) {
						t.Parallel()
						found, dir := coverage{}, t.TempDir()
						for seed := range int64(*coverageSeeds) {
							results := run(t, load(t, site.Site, func(f *study.File) { f.Seed, f.Mode, f.Years = seed, mode, years }), dir, nil)
							found.addLosses(results, figures, ranges)
							found.addMaps(&results.Scenarios[0], figures)
						}
						found.check(t)
					})
				}
			}
		})
	}
}
