//go:build knownbugs

package flood

import "testing"

func TestKnownBug_steady_flow_prices_a_boathouse(t *testing.T) {
	site := estuary(onTheFlat, `flows = { unit = "m3/s" }
inflow = { edge = "east", from = 100, to = 200, flow = 1200 }
sea = { edge = "west", below = -2, level = "storm_m", calm_level = -3.5, location = -2, scale = 0.1, shape = 0, sizes = 3, extra_sizes = 0 }
`, "hours,storm_m\n0,-3.5\n2,-2\n5,-3.5\n")
	if whoIsLeftOut(t, site, "fast") == "nobody" {
		t.Error("a building that a steady flow always covers is priced, with no question")
	}
}

func TestKnownBug_surge_over_high_tide_fills_a_lagoon(t *testing.T) {
	if whoIsLeftOut(t, surgeOver(1), "fast") == "[low]" {
		t.Error("a house that a turning tide leaves dry is left out, with no question")
	}
}
