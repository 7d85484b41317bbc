//go:build knownbugs

package hydro_test

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// fedFromTheWest returns a steady river that drains to the east. Its flow enters where the west edge is below 1 m.
func fedFromTheWest(columns, rows int, side, flow, slope float64, bed func(x, y float64) float64) hydro.River {
	river, inflow := flat(columns, rows, side), hydro.Inflow{Flow: hydro.Series{{}, {Seconds: 25 * side, Base: flow}}}
	for cell := range river.Terrain.Bed {
		river.Terrain.Bed[cell] = bed((float64(cell%columns)+0.5)*side, (float64(cell/columns)+0.5)*side)
		if cell%columns == 0 && river.Terrain.Bed[cell] < 1 {
			inflow.Cells = append(inflow.Cells, cell)
		} else if cell%columns == columns-1 {
			river.Outlets = append(river.Outlets, hydro.Outlet{Cell: cell, Slope: slope})
		}
	}
	river.Inflows, river.Seconds, river.Steady = []hydro.Inflow{inflow}, 500*side, true
	return river
}

// mostFlow returns the most that a column can pass, by Bernoulli, from the level and speed in an earlier one.
// Its own water may stand at any level from the tail's up. Nothing is lost on the way, so real gaps pass less.
func mostFlow(river *hydro.River, flow float64, before, column int, tail float64) (most float64) {
	const twiceGravity = 2 * 9.80665
	t, flood := &river.Terrain, river.Flood(0)
	area := func(column int, level float64) (sum float64) {
		for row := range t.Rows {
			sum += max(level-t.BedAt(row, column), 0) * t.CellSize
		}
		return sum
	}
	energy := 0.0
	for row := range t.Rows {
		if depth := flood.Depth(row*t.Columns + before); depth > 0.01 {
			energy = max(energy, t.BedAt(row, before)+depth)
		}
	}
	energy += math.Pow(flow/area(before, energy), 2) / twiceGravity
	for level := tail; level < energy; level += 0.001 {
		most = max(most, area(column, level)*math.Sqrt(twiceGravity*(energy-level)))
	}
	return most
}

// Each barrier is some cells thick from column 20, on level land that falls away behind it unless the gap is drowned.
func TestKnownBug_some_gaps_pass_too_much(t *testing.T) {
	const start = 20
	// A gap's ends rise at a slope, to 3 m.
	gap := func(middle, width, slope float64) func(float64) float64 {
		return func(y float64) float64 { return min(max(math.Abs(y-middle)-width/2, 0)*slope, 3) }
	}
	const sheer = 100
	level := func(float64) float64 { return 0 }
	for _, c := range []struct {
		name                   string
		rows, thickness        int
		side, flow, fall, tail float64
		barrier, land          func(y float64) float64
	}{
		{"a plain gap, which is right,", 21, 1, 10, 48, 0.08, 0, gap(105, 10, sheer), level},
		{"a gap of 120 m", 60, 1, 10, 580, 0.08, 0, gap(300, 120, sheer), level},
		{"a gap of 18 cells of 1 m", 90, 4, 1, 87, 0.03, 0, gap(45, 18, sheer), level},
		{"a gap with ends of 1 in 2", 70, 4, 1, 29, 0.03, 0, gap(35, 4, 0.5), level},
		{"a gap against a hillside", 21, 1, 10, 48, 0.08, 0, gap(25, 10, sheer), func(y float64) float64 { return max(25-y, 0) * 0.3 }},
		{"a bridge of 10 m over a channel of 30", 10, 2, 5, 48, 0.05, 0, gap(25, 10, sheer), gap(25, 30, sheer)},
		{"a drowned gap", 21, 1, 10, 40, 0, 2, gap(105, 10, sheer), level},
	} {
		river := fedFromTheWest(50, c.rows, c.side, c.flow, 0.02, func(x, y float64) float64 {
			behind := int(x/c.side) - start
			if behind >= 0 && behind < c.thickness {
				return max(c.barrier(y), c.land(y))
			}
			return c.land(y) - c.fall*float64(max(behind-c.thickness, 0))
		})
		if c.tail > 0 {
			for _, outlet := range river.Outlets {
				river.Sea.Cells = append(river.Sea.Cells, outlet.Cell)
			}
			river.Outlets, river.Sea.Level = nil, hydro.Series{{Base: c.tail}}
		}
		river.MostSeconds = 10 * river.Seconds
		if share := c.flow / mostFlow(&river, c.flow, start-10, start, c.tail); share > 1.15 {
			t.Errorf("%s passes %.2f times the most that it can", c.name, share)
		}
	}
}

// A straight street of 10 m runs downhill between blocks of 40 m, past level side streets. Its flow is Manning's for one depth.
func TestKnownBug_streets_are_taken_for_gaps(t *testing.T) {
	const columns, width, depth, manning = 60, 10, 0.5, 0.02
	for _, slope := range []float64{0.005, 0.01, 0.03} {
		flow := width * math.Pow(depth, 5.0/3) * math.Sqrt(slope) / manning
		river := fedFromTheWest(columns, 10, 5, flow, slope, func(x, y float64) float64 {
			if math.Abs(y-25) > width/2 && (math.Mod(x, 50) < 40 || x > 280) {
				return 6 - slope*x
			}
			return -slope * x
		})
		river.Settings.Manning = manning
		if got := river.Flood(0).Depth(4*columns + 29); got > 1.2*depth {
			t.Errorf("at a slope of %g a crossing has %.2f m of water, and not %.2f", slope, got, depth)
		}
	}
}
