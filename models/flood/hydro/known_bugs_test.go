//go:build knownbugs

package hydro_test

import (
	"math"
	"testing"
)

// The channel is straight and 10 m wide. Wherever its cells of 5 m step aside by a row, only one face joins them.
func TestKnownBug_narrow_slanting_channels_stand_too_deep(t *testing.T) {
	const columns, side, width, slope, manning = 48, 5, 10, 0.01, 0.035
	sin, cos := math.Sincos(10 * math.Pi / 180)
	middle := func(x float64) float64 { return 15 + (width/2+x*sin)/cos }
	river := fedFromTheWest(columns, 17, side, width*math.Sqrt(slope)/manning, slope, func(x, y float64) float64 {
		if math.Abs(y-middle(x))*cos > width/2 {
			return 8
		}
		return -1 - slope*(x*cos+(y-middle(0))*sin)
	})
	river.Settings.Manning = manning
	flood, mean := river.Flood(0), 0.0
	for column := 12; column < 30; column++ {
		mean += flood.Depth(int(middle((float64(column)+0.5)*side)/side)*columns+column) / 18
	}
	if mean > 1.2 {
		t.Errorf("its water is %.2f m deep, and Manning's depth is 1 m", mean)
	}
}

// A bridge of two cells' length leaves half of a level channel of 40 m open, two cells from the inflow.
func TestKnownBug_gap_beside_an_inflow_passes_too_much(t *testing.T) {
	const start, flow = 2, 48
	river := fedFromTheWest(50, 8, 5, flow, 0.02, func(x, y float64) float64 {
		behind := int(x/5) - start
		if behind >= 0 && behind < 2 && math.Abs(y-20) > 10 {
			return 5
		}
		return -0.05 * float64(max(behind-2, 0))
	})
	if share := flow / mostFlow(&river, flow, 0, start, 0); share > 1.15 {
		t.Errorf("it passes %.2f times the most that it can", share)
	}
}

func TestKnownBug_skip_moves_a_cut_flood(t *testing.T) {
	checkCutFlood(t, 170, 3)
	checkCutFlood(t, 164, 1)
	checkCutFlood(t, 92, 2)
}
