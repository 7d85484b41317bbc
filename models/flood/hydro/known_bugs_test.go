//go:build knownbugs

package hydro_test

import (
	"math"
	"testing"
)

// A bridge leaves half of a straight channel of 40 m open. Without it the river would be 1.5 m deep, at a Froude number of 0.87.
func TestKnownBug_swift_river_passes_a_bridge_too_easily(t *testing.T) {
	const start, slope, manning = 30, 0.008, 0.035
	flow := 40 * math.Pow(1.5, 5.0/3) * math.Sqrt(slope) / manning
	river := fedFromTheWest(50, 8, 5, flow, slope, func(x, y float64) float64 {
		if behind := int(x/5) - start; behind >= 0 && behind < 2 && math.Abs(y-20) > 10 {
			return 8
		}
		return 0.9 - slope*x
	})
	river.Settings.Manning = manning
	if share := flow / mostFlow(&river, flow, start-2, start, -1); share > 1.15 {
		t.Errorf("it passes %.2f times the most that it can", share)
	}
}
