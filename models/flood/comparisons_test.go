package flood

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// The loss comes through a weak reach, and then along a creek that slants. The strong reach would fill the polder at once.
func TestAStrongReachDoesNotHideAWeakOnesErrorOfTheCells(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := madeUp(10, 8, 100, func(x, y float64) float64 {
		switch {
		case x > 900 || y > 700:
			return -4
		case x < 400 && y < 600:
			return 0.5
		case x == 750 && y < 600 || x < 700 && (y == x-300 || y == x-200):
			return 0.9
		}
		return 6
	}, "house,150,350,RES,0,1000000,0\n", oneSeries+`years = 64
scenario = [{ name = "stilts", raise_floors = 0.001 }]
sea = { edge = "east", level = "storm_m", cut_off = "dry", location = 1.5, scale = 0.25, shape = 0 }
reach = [
  { name = "strong", ends = [[150, 750], [150, 550]], fragility = [[1.5, 0], [5, 0.01]], breach_width = 100, breach_hours = 0.1 },
  { name = "weak", ends = [[950, 450], [750, 450]], fragility = [[1.6, 0], [2.2, 1]], breach_width = 100, breach_hours = 0.1 },
]`).Append("s.csv", "hours,storm_m\n0,0.3\n0.3,1.5\n0.7,1.5\n1,0.3\n")
	got, want := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios, unchecked(t, onSmallerCells(site, 3))
	for i, s := range got {
		s.Errors.Sampling = 0 // both have the same years
		checkError(t, s.Name, s.AverageAnnualLoss, want[i].AverageAnnualLoss, s.Errors, s.Errors.Cells)
	}
}

// steepValley has houses so many metres from the upstream edges of their cells. They first flood about once in three years.
func steepValley(metres ...int) brook.Site {
	var houses string
	for x := 200; x <= 600; x += 200 {
		for _, further := range metres {
			houses += fmt.Sprintf("%d,%[1]d,250,RES,0,500000,0\n", x+further)
		}
	}
	return madeUp(9, 6, 100, func(x, y float64) float64 { return 10 - x/250 + []float64{6, 0, 1.3, 3, 6, 6}[int(y/100)] }, houses, `years = 20000
flows = { unit = "m3/s", log_mean = 2.4, log_sd = 0.2, log_skew = 0 }
inflow = { edge = "west", from = 100, to = 200 }
outflow = [{ edge = "east", slope = 0.004 }]
hydraulics = { duration_hours = 3 }
`)
}

func TestTheErrorOfTheCellsTakesInHousesThatFirstFloodBetweenTwoComparedFloods(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for _, metres := range [][]int{{10, 20}, {10, 90}, {80, 90}} {
		site := steepValley(metres...)
		got, want := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0], unchecked(t, onSmallerCells(site, 4))[0]
		checkError(t, fmt.Sprint(metres), got.AverageAnnualLoss, want.AverageAnnualLoss, got.Errors, got.Errors.Cells)
	}
}

// Each halving of the cells takes half as much off its loss as the one before, and the first takes 30%.
func TestTheErrorOfTheCellsTakesInALargeFallBehindADune(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	checkBehindADune(t, 1.8)
}

func checkBehindADune(t *testing.T, crest float64) {
	t.Helper()
	site := madeUp(7, 1, 100, func(x, _ float64) float64 { return []float64{-3, -3, crest, 0.6, 0.8, 1, 1.3}[int(x/100)] }, "house,450,50,RES,0.2,1000000,0\n", oneSeries+`years = 20000
sea = { edge = "west", level = "storm_m", calm_level = 0, location = 1.3, scale = 0.2, shape = 0, sizes = 16, extra_sizes = 8 }
`).Append("s.csv", "hours,storm_m\n0,0\n2,2\n4,0\n")
	got, want := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0], unchecked(t, onSmallerCells(site, 6))[0]
	checkError(t, "behind a dune", got.AverageAnnualLoss, want.AverageAnnualLoss, got.Errors, got.Errors.Cells)
}

func TestTheErrorOfTheCellsTakesInAFallByHalfBehindADune(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	checkBehindADune(t, 1.9)
}

func TestAReturnPeriodsLossHasAFairErrorOrIsWithheldWhereALeveeBeginsToFail(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for name, fragility := range map[string]string{"a sound dike": "[[2, 0], [3, 0.6]]", "a brittle dike": "[[2.45, 0], [2.55, 1]]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const years = 1024
			site := withDike(fragility)
			got := run(t, load(t, site, func(f *study.File) { f.Years = years }), t.TempDir(), nil).Scenarios[0]
			figures := findTruth(load(t, onSmallerCells(site, 3), nil), years).figures(headlinePeriods, 3)
			for _, loss := range got.Losses[:4] {
				want := figures[periodFigure("baseline", loss.ReturnPeriod)][0]
				off := math.Abs(loss.Loss - want)
				text, _ := json.Marshal(loss)
				const least = 200                          // a fiftieth of a percent of the polder's house
				switch leaps := loss.ReturnPeriod == 50; { // both dikes fail once in about 60 years
				case leaps != (loss.Leap != nil), leaps == bytes.Contains(text, []byte(`"loss"`)), leaps && (want < loss.Leap.Low || want > loss.Leap.High),
					!leaps && (off > loss.Errors.Total || loss.Errors.Cells > max(5*off+0.15*loss.Loss, least)):
					t.Errorf("it gives %s, and smaller cells %.0f", text, want)
				}
			}
		})
	}
}

// withDike returns a site whose polder holds nearly all of its value, behind a dike of some fragility.
func withDike(fragility string) brook.Site {
	return maps.Clone(coveredSites["two gauges and a levee that fails"].Site).Replace("study.toml", "[[2, 0], [3, 0.6]]", fragility).
		Replace("buildings.csv", "RES,0,200000", "RES,0,2000")
}

// The dike fails a little less often than once in 25 years, and on smaller cells a little more often.
func TestAReturnPeriodsErrorOfTheCellsTakesInABreachThatNearlyDecidesIt(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	const years = 512
	site := withDike("[[2.13, 0], [2.4, 0.9]]")
	got := run(t, load(t, site, func(f *study.File) { f.Years = years }), t.TempDir(), nil).Scenarios[0].Losses[slices.Index(headlinePeriods, 25)]
	want := findTruth(load(t, onSmallerCells(site, 3), nil), years).figures(headlinePeriods, 3)[periodFigure("baseline", 25)][0]
	if math.Abs(got.Loss-want) > got.Errors.Total {
		t.Errorf("it is %.0f with the errors %+v, and %.0f on smaller cells", got.Loss, *got.Errors, want)
	}
}

// Near the end of this river's fit, a few millimetres change a flood's chance many times over, and its loss hardly at all.
func TestALeveeThatNeverFailsLeavesAReturnPeriodsErrorOfTheCellsSmall(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := madeUp(10, 8, 50, func(x, y float64) float64 { return 10 - x/2000 + []float64{6, 0, 0, 1, 6, 1, 1, 6}[int(y/50)] }, "shed,280,180,RES,0.1,20000,0\n", `years = 128
flows = { unit = "m3/s", log_mean = 2.0, log_sd = 0.15, log_skew = -1.6 }
inflow = { edge = "west", from = 50, to = 150 }
outflow = [{ edge = "east", from = 0, to = 200, slope = 0.0005 }]
reach = [{ name = "a", ends = [[280, 180], [280, 280]], fragility = [[15, 0], [15.5, 0.4]], breach_width = 40 }]
`)
	for _, loss := range run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0].Losses {
		if !(loss.Errors.Cells < 0.15*loss.Loss) {
			t.Errorf("the %d-year loss of %.0f has the errors %+v", loss.ReturnPeriod, loss.Loss, *loss.Errors)
		}
	}
}

func TestAReturnPeriodsErrorOfTheCellsIsNotFarTooWide(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for name, site := range coveredSites {
		if site.fast == nil {
			continue
		}
		long := onSmallerCells(site.Site, 1).Replace("study.toml", "years = 100\n", "years = 100_000\n")
		got, want := run(t, load(t, long, nil), t.TempDir(), nil).Scenarios[0], unchecked(t, onSmallerCells(long, 4))[0]
		for i, loss := range got.Losses {
			off := math.Abs(loss.Loss - want.Losses[i].Loss)
			if off > loss.Errors.Total || loss.Errors.Cells > 5*off+0.15*loss.Loss {
				t.Errorf("%s: the %d-year loss of %.0f moves by %.0f, and has the errors %+v", name, loss.ReturnPeriod, loss.Loss, off, loss.Errors)
			}
		}
	}
}

// The town lies behind a levee that can fail, and beyond an underpass of one cell.
func TestTheErrorOfASubgridIsInTheLossesAndMapsBehindABreach(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := madeUp(20, 14, 20, func(x, y float64) float64 {
		switch {
		case y > 200 && y < 240:
			return x / 1000
		case y > 180 || y == 90 && x != 210:
			return 5
		}
		return 1 + x/1000
	}, "town,210,50,RES,0.1,3000000,0\n", `years = 128
flows = { unit = "m3/s", log_mean = 1.95, log_sd = 0.2, log_skew = 0 }
inflow = { edge = "east", from = 200, to = 240, hydrograph = "q_m3s" }
outflow = [{ edge = "west", from = 200, to = 240, slope = 0.001 }, { edge = "west", from = 0, to = 180, slope = 0.001 }]
reach = [{ name = "dike", ends = [[310, 210], [310, 150]], fragility = [[1.6, 0], [3, 0.9]], breach_width = 20 }]
`+oneSeries).Append("s.csv", "hours,q_m3s\n0,0\n1,10\n2,2\n3,0\n")
	got, want := run(t, load(t, site, func(f *study.File) { f.Hydraulics.Subgrid = new(4) }), t.TempDir(), nil).Scenarios[0], unchecked(t, site)[0]
	for i, loss := range got.Losses {
		if off := math.Abs(loss.Loss - want.Losses[i].Loss); loss.ReturnPeriod >= 50 && (off > loss.Errors.Subgrid || off > 0.05*loss.Loss || loss.Errors.Subgrid > 0.25*loss.Loss) {
			t.Errorf("the %d-year loss of %.0f is off by %.0f, with the errors %+v", loss.ReturnPeriod, loss.Loss, off, loss.Errors)
		}
	}
	for i, m := range want.DepthMaps {
		var offs []float64
		for cell, depth := range m.Depths {
			if depth > 0 {
				offs = append(offs, math.Abs(float64(depth)-got.layout.Depth(cell, func(at int) float64 { return float64(got.DepthMaps[i].Depths[at]) }, 0)))
			}
		}
		if off, stated := mapErrorOf("", offs).High, got.MapErrors[1+i].Subgrid; off > stated || stated > 10*off {
			t.Errorf("the %d-year map is off by %.3f m, with an error of %.3f m", m.ReturnPeriod, off, stated)
		}
	}
}

func TestSplitCellsHoldTheSeaWhereAFinerTerrainDoes(t *testing.T) {
	t.Parallel()
	site := madeUp(8, 4, 80, func(_, y float64) float64 { return []float64{5, -2, 0.3, 5}[int(y/80)] }, "house,350,180,RES,0,100000,0\n", `years = 100
flows = { unit = "m3/s", log_mean = 2.4, log_sd = 0.2, log_skew = 0 }
inflow = { edge = "east", from = 80, to = 160 }
sea = { edge = "west", below = -1, level = 0.5 }`)
	whole, finer := load(t, site, nil).Scenarios[0].Site, load(t, onSmallerCells(site, 2), nil).Scenarios[0].Site
	quarter := whole.Plots[0]
	quarter.Cell = whole.River.Terrain.Quarters(quarter.Cell)[2]
	split := sim.SolveSplit(whole, whole.Draws.Likeliest(500)).WetCells().Over(&quarter)
	if own, want := whole.Solve(500).Depths()[1], finer.Solve(500).Depths()[1]; !(math.Abs(split-want) < math.Abs(own-want)/3) {
		t.Errorf("the house has %.3f m of water, %.3f m on split cells, and %.3f m on a finer terrain", own, split, want)
	}
}
