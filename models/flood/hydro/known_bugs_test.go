//go:build knownbugs

package hydro_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// The opening is one cell wide, and has no sill.
func TestKnownBug_subgrid_misses_narrow_openings(t *testing.T) {
	for seed := range uint64(9) {
		river, behind := diked(3*seed + 1)
		for cell := 11 * river.Terrain.Columns; cell < 12*river.Terrain.Columns; cell++ {
			if math.Abs(behind(cell)) <= 0.5 {
				river.Terrain.Bed[cell] = slices.Min(river.Terrain.Bed)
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
			t.Fatalf("on cells of %d the opening passes %.2f times as much as on the terrain's own", parts, passed(parts)/passed(1))
		}
	}
}
