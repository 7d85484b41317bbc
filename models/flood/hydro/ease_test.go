package hydro_test

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

func TestAWholeRiverInOneCellDoesNotOvershoot(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const flow = 4000
	for seed := range uint64(11) {
		river, _ := valley(seed)
		inlet := 14 * river.Terrain.Columns
		river.Seconds = 40 * river.Terrain.CellSize
		river.Inflows[0] = hydro.Inflow{Cells: []int{inlet}, Flow: hydro.Series{{}, {Seconds: 0.001, PerSize: 1}}}
		level := river.Flood(flow).Depth(inlet)
		river.Steady = false
		if peak := river.Flood(flow).Depth(inlet); peak > 1.1*level {
			t.Fatalf("in valley %d the inflow's cell peaks at %.2f m, and ends at %.2f m", seed, peak, level)
		}
	}
}

func TestAnAbruptPulseKeepsItsVolume(t *testing.T) {
	river, _ := valley(5)
	river.Steady, river.Seconds = false, 600
	river.Inflows[0].Flow = hydro.Series{{Base: 50}, {Seconds: 200, Base: 50}, {Seconds: 220}}
	if got := river.Flood(0).Entered; math.Abs(got/10_500-1) > 0.002 {
		t.Errorf("%.0f m³ have entered, want 10,500", got)
	}
}

func TestNoLeapOfAnInflowOvershootsOnASteepSmoothChannel(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const columns, rows, inlet = 40, 29, 14 * 40
	for _, slope := range []float64{0.02, 0.04} {
		river, _ := valley(0)
		river.Terrain, river.Outlets = hydro.Terrain{Columns: columns, Rows: rows, CellSize: 5}, nil
		for cell := range columns * rows {
			off := 5 * math.Abs(float64(cell/columns-14))
			river.Terrain.Bed = append(river.Terrain.Bed, 100-slope*5*float64(cell%columns)+0.02*off+2*min(math.Floor(off/20), 1))
			if cell%columns == columns-1 {
				river.Outlets = append(river.Outlets, hydro.Outlet{Cell: cell, Slope: slope})
			}
		}
		river.Steady, river.Seconds, river.MostSeconds, river.Settings.Manning, river.Settings.Roughness = false, 1000, 0, 0.015, nil
		depth := func(flow ...hydro.Point) float64 {
			river.Inflows = []hydro.Inflow{{Cells: []int{inlet}, Flow: append(flow, hydro.Point{Seconds: 900, Base: 1000})}}
			return river.Flood(0).Depth(inlet)
		}
		want := depth(hydro.Point{})
		for _, leap := range []float64{120, 250, 490} {
			atOnce, later := depth(hydro.Point{Base: leap}), depth(hydro.Point{}, hydro.Point{Seconds: 60}, hydro.Point{Seconds: 61, Base: leap})
			if max(atOnce, later) > 1.1*want {
				t.Errorf("on a slope of %v, a leap of %v m³/s gives %.2f m at the start and %.2f m later, for %.2f m", slope, leap, atOnce, later, want)
			}
		}
	}
}
