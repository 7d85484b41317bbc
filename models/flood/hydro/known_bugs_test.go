//go:build knownbugs

package hydro_test

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// A torrent 3 m deep falls by 2.6%, on cells of 2 m. Its waves are the scheme's own, and their height follows the step.
func TestKnownBug_steep_valley_makes_waves(t *testing.T) {
	for parts := 1; parts <= 2; parts++ {
		river, flow := valley(48)
		river.Steady, river.Rain = false, hydro.Series{{}, {Seconds: river.Seconds / 2, Base: 0.08 / 3600}, {Seconds: river.Seconds}}
		_, depth := floodOn(river, parts, flow)
		river.Settings.Alpha /= 3
		_, finer := floodOn(river, parts, flow)
		apart := 0.0
		for cell := range river.Terrain.Bed {
			if depth(cell) > 0 && finer(cell) > 0 {
				apart = max(apart, math.Abs(depth(cell)-finer(cell)))
			}
		}
		if apart > 0.05 {
			t.Errorf("on cells of %d, a peak moves by %.2f m at a third of the step", parts, apart)
		}
	}
}

// The crest is 10 m thick and 80 m long, on cells of 1 m. Friction explains only part of what is missing.
func TestKnownBug_wide_slanting_levee_passes_too_little(t *testing.T) {
	if share := (levee{rows: 40, angle: math.Pi / 3, top: 10}).passes(1, -4, 1); !(math.Abs(share-1) < 0.15) {
		t.Errorf("%.2f times a weir's flow", share)
	}
}
