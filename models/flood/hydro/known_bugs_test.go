//go:build knownbugs

package hydro_test

import (
	"math"
	"testing"
)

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
