package hydro_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

func TestASplitRiverKeepsItsWaysInAndOut(t *testing.T) {
	t.Parallel()
	breached, link := barrage(10, -1)
	breached.Breaches = []hydro.Breach{{Links: []hydro.Link{link(4), link(3)}, Width: 20, Crest: 1, Seconds: 60, Strength: 0.5}}
	piped, _ := barrage(10, 0)
	piped.Culverts = []hydro.Culvert{{Links: []hydro.Link{link(4)}, Width: 4, Height: 2, Barrels: 2, Length: 20, Manning: 0.013}}
	piped.Sea, piped.Settings.Roughness = hydro.Sea{}, slices.Repeat([]float64{0.05}, len(piped.Terrain.Bed))
	piped.Outlets = []hydro.Outlet{{Cell: 4*13 + 12, Slope: 0.001}, {Cell: 10, Slope: 0.001}, {Cell: 8*13 + 10, Slope: 0.001}}
	for name, river := range map[string]hydro.River{"a breach and a sea": breached, "a culvert and outlets": piped} {
		river.Seconds = 4 * 3600
		split := river.Split()
		whole, quartered := river.Flood(40), split.Flood(40)
		for _, cell := range []int{4*13 + 3, 4*13 + 9} {
			if want, got := whole.Depth(cell), quartered.Depth(river.Terrain.Quarters(cell)[3]); !(want > 1 && math.Abs(got-want) < 0.03) {
				t.Errorf("with %s, cell %d is %.3f m deep, and %.3f m once split", name, cell, want, got)
			}
		}
	}
}
