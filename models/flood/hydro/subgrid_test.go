package hydro_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// floodOn floods a river on cells that each hold parts × parts of its own. It returns the depths on those.
func floodOn(river hydro.River, parts int, size float64) (*hydro.Flood, func(cell int) float64) {
	layout := subgrid.New(&river, parts)
	site := layout.Site(sim.Site{River: river})
	site.River.Settings.Tuning = subgrid.Untuned(parts).Tuning
	flood := site.River.Flood(size)
	return flood, func(cell int) float64 { return layout.Depth(cell, flood.Depth, 0) }
}

// diked returns bumpy land with the sea on its west, and a dike of 3 m and one cell at any angle between them.
// It also returns how far behind the dike a cell lies, in cells.
func diked(seed uint64) (hydro.River, func(cell int) float64) {
	const columns, rows = 47, 22
	random := rand.New(rand.NewPCG(seed, 5))
	river, middle := flat(columns, rows, 10), 20+5*random.Float64()
	sin, cos := math.Sincos(1.5 * (random.Float64() - 0.5))
	behind := func(cell int) float64 { return float64(cell%columns) - middle + float64(cell/columns-rows/2)*sin/cos }
	for cell := range river.Terrain.Bed {
		river.Terrain.Bed[cell] = 0.15*random.Float64() - 0.03*behind(cell)*float64(int(seed%3)-1)
		if math.Abs(behind(cell)) <= 0.5 {
			river.Terrain.Bed[cell] = 3
		}
		if cell%columns == 0 {
			river.Sea.Cells = append(river.Sea.Cells, cell)
		}
	}
	return river, behind
}

func TestADikeOfOneCellHoldsInAnySubgrid(t *testing.T) {
	for seed := range uint64(12) {
		river, behind := diked(seed)
		parts := 2 + int(seed%5)
		river.Seconds, river.Sea.Level = 5000, hydro.Series{{Base: 1}, {Seconds: 4000, Base: 2.9}}
		flood, depth := floodOn(river, parts, 0)
		for cell, bed := range river.Terrain.Bed {
			want := 0.0
			if behind(cell) < -0.5 {
				want = 2.9 - bed
			}
			if math.Abs(depth(cell)-want) > 0.08 || math.Abs(flood.Lost()) > 1e-5 {
				t.Fatalf("seed %d: cell %d is %.3f m deep, want %.3f; %+v", seed, cell, depth(cell), want, flood.Balance)
			}
		}
	}
}

func TestALakeRestsInAnySubgrid(t *testing.T) {
	for seed := range uint64(6) {
		river, _ := valley(seed)
		level := river.Terrain.Bed[14*river.Terrain.Columns] + 1.5
		river.Steady, river.Seconds, river.Inflows, river.Outlets = false, river.Seconds/10, nil, nil
		river.Sea = hydro.Sea{Cells: []int{14 * river.Terrain.Columns}, Level: hydro.Series{{Base: level}}}
		_, depth := floodOn(river, 2+int(seed), 0)
		for cell, bed := range river.Terrain.Bed {
			if depth(cell) > 0 && math.Abs(bed+depth(cell)-level) > 1e-3 || bed < level-1 && depth(cell) == 0 && cell/river.Terrain.Columns == 14 {
				t.Fatalf("seed %d: cell %d has %v m over %v, want a level of %v", seed, cell, depth(cell), bed, level)
			}
		}
	}
}

// A notch is one cell wide, however wide the solver's cells are.
func TestANotchInADikePassesTheSameInAnySubgrid(t *testing.T) {
	for seed := range uint64(9) {
		for _, sill := range []float64{1.2, 0.5} {
			t.Run(fmt.Sprint(seed, sill), func(t *testing.T) {
				t.Parallel()
				river, behind := diked(3*seed + 1)
				for cell := 11 * river.Terrain.Columns; cell < 12*river.Terrain.Columns; cell++ {
					if math.Abs(behind(cell)) <= 0.5 {
						river.Terrain.Bed[cell] = sill
					}
				}
				river.Seconds, river.Sea.Level = 900, hydro.Series{{Base: -1}, {Seconds: 400, Base: 2}}
				passed := func(parts int) (metres float64) {
					_, depth := floodOn(river, parts, 0)
					for cell := range river.Terrain.Bed {
						if behind(cell) > 0.5 {
							metres += depth(cell)
						}
					}
					return metres
				}
				if parts := 2 + int(seed%3); math.Abs(passed(parts)/passed(1)-1) > 0.3 {
					t.Errorf("%.0f m on cells of %d, and %.0f m on the terrain's own", passed(parts), parts, passed(1))
				}
			})
		}
	}
}

func TestALeveeInASubgridPassesAWeirsFlow(t *testing.T) {
	for _, l := range []levee{{rows: 12}, {rows: 12, top: 4, batter: 3}, {rows: 12, angle: math.Pi / 4}, {rows: 12, angle: -0.4}} {
		for parts := 2; parts <= 4; parts++ {
			for _, tailwater := range []float64{-4, 0.7} {
				if share := l.passes(5, tailwater, parts); !(math.Abs(share-1) < 0.15) {
					t.Errorf("%+v in cells of %d, with a tailwater of %v m: %.2f times a weir's flow", l, parts, tailwater, share)
				}
			}
		}
	}
}

// Much of the head over a road is spent on its top, which may lie anywhere in the solver's cells.
func TestARoadInASubgridHoldsTheWaterAsHigh(t *testing.T) {
	for _, l := range []levee{{rows: 4, top: 55}, {rows: 4, top: 80}, {rows: 12, top: 50, angle: 0.4}} {
		want, _ := l.levels(25, -4, 1)
		for parts := 2; parts <= 3; parts++ {
			if head, _ := l.levels(25, -4, parts); math.Abs(head/want-1) > 0.1 {
				t.Errorf("%+v in cells of %d: the head is %.3f m, want %.3f", l, parts, head, want)
			}
		}
	}
}

// The channel is one cell of the terrain, and smoother than its banks.
func TestASubgridCarriesEachRoughnessAndAllTheRain(t *testing.T) {
	const columns, rows, size, slope = 61, 9, 20.0, 0.002
	river := flat(columns, rows, size)
	for cell := range river.Terrain.Bed {
		bed, n := 1-slope*size*float64(cell%columns), 0.08
		if cell/columns == 4 {
			bed, n = bed-1, 0.025
		}
		river.Terrain.Bed[cell], river.Settings.Roughness = bed, append(river.Settings.Roughness, n)
		if cell%columns == columns-1 {
			river.Outlets = append(river.Outlets, hydro.Outlet{Cell: cell, Slope: slope})
		}
	}
	river.Seconds, river.Rain = 8000, hydro.Series{{Base: 0.1 / 3600}}
	river.Inflows = []hydro.Inflow{{Cells: []int{4 * columns}, Flow: hydro.Series{{}, {Seconds: 2000, Base: 120}}}}
	fine, want := floodOn(river, 1, 0)
	for parts := 2; parts <= 4; parts++ {
		flood, depth := floodOn(river, parts, 0)
		for _, cell := range []int{30, 4*columns + 40, 4*columns + columns - 1} {
			if math.Abs(depth(cell)-want(cell)) > 0.02 || math.Abs(flood.Entered/fine.Entered-1) > 1e-4 || math.Abs(flood.Lost()) > 1e-5 {
				t.Errorf("in cells of %d, cell %d is %.3f m deep, want %.3f; %+v", parts, cell, depth(cell), want(cell), flood.Balance)
			}
		}
	}
}

// rainyValley is valley under a storm, and so is read at its highest.
func rainyValley(seed uint64) (hydro.River, float64) {
	river, flow := valley(seed)
	river.Steady, river.Rain = false, hydro.Series{{}, {Seconds: river.Seconds / 2, Base: 0.08 / 3600}, {Seconds: river.Seconds}}
	return river, flow
}

func apartAtAThirdOfTheStep(river hydro.River, parts int, flow float64) (metres float64, _ *hydro.Flood) {
	flood, depth := floodOn(river, parts, flow)
	river.Settings.Alpha /= 3
	_, finer := floodOn(river, parts, flow)
	for cell := range river.Terrain.Bed {
		if depth(cell) > 0 && finer(cell) > 0 { // a hollow is wet or dry all at once
			metres = max(metres, math.Abs(depth(cell)-finer(cell)))
		}
	}
	return metres, flood
}

func TestValleysAndStormsAreStableInAnySubgrid(t *testing.T) {
	tier.Long(t)
	for seed := range uint64(*valleys) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			river, flow := valley(seed)
			if seed%2 == 0 {
				river, flow = rainyValley(seed)
			}
			parts := 2 + int(seed/2%4)
			if apart, flood := apartAtAThirdOfTheStep(river, parts, flow); !(apart < 0.05) || math.Abs(flood.Lost()) > 1e-5 {
				t.Errorf("%.4f m apart at a third of the step on cells of %d, with %+v", apart, parts, flood.Balance)
			}
		})
	}
}
