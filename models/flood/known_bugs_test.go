//go:build knownbugs

package flood

import (
	"math"
	"testing"
)

func TestKnownBug_steady_flow_prices_a_boathouse(t *testing.T) {
	site := estuary(onTheFlat, `flows = { unit = "m3/s" }
inflow = { edge = "east", from = 100, to = 200, flow = 1200 }
sea = { edge = "west", below = -2, level = "storm_m", calm_level = -3.5, location = -2, scale = 0.1, shape = 0, sizes = 3, extra_sizes = 0 }
`, "hours,storm_m\n0,-3.5\n2,-2\n5,-3.5\n")
	if whoIsLeftOut(t, site, "fast") == "nobody" {
		t.Error("a building that a steady flow always covers is priced, with no question")
	}
}

func TestKnownBug_rarest_map_passes_its_cell_error(t *testing.T) {
	const parts, columns = 3, 4
	site := banks(1.6, 2.3, gaugedSea+oneSeries).Replace("study.toml", "years = 100", "years = 20_000")
	got, want := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0], unchecked(t, onSmallerCells(site, parts))[0]
	rarest, missed := len(got.DepthMaps)-1, 0
	for cell, depth := range got.DepthMaps[rarest].Depths {
		middle := (cell/columns*parts+1)*columns*parts + cell%columns*parts + 1
		if off, stated := math.Abs(float64(depth-want.DepthMaps[rarest].Depths[middle])), got.MapErrors[1+rarest].Cells; off > stated {
			t.Logf("cell %d moves by %.3f m, and the map's error is %.3f m", cell, off, stated)
			missed++
		}
	}
	if 10*missed > columns*columns {
		t.Errorf("the error misses %d cells", missed)
	}
}
