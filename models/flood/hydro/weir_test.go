package hydro_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// A levee is a ridge across a flat basin.
type levee struct {
	rows        int
	angle       float64 // from square across
	top, batter float64 // the width of its crest, and the metres across for each one down its sides
}

// passes returns the flow over the levee, as a share of a broad-crested weir's between the same levels.
func (l levee) passes(size, tailwater float64, parts int) float64 {
	head, tail := l.levels(size, tailwater, parts)
	over := max(tail, 2*head/3)
	return 1 / (over * math.Sqrt(2*9.81*(head-over)))
}

// levels returns how far above the crest the water stands on each side, when 1 m³/s crosses each metre of it.
func (l levee) levels(size, tailwater float64, parts int) (head, tail float64) {
	const height, perMetre = 4, 1
	columns := 2*l.rows + 8 + int(2*(l.top+height*l.batter)/size)
	river := flat(columns, l.rows, size)
	sin, cos := math.Sincos(l.angle)
	for cell := range river.Terrain.Bed {
		away := size * math.Abs(float64(cell%columns-columns/2)*cos+float64(cell/columns-l.rows/2)*sin)
		if beside := away - max(l.top, 1.001*size*cos)/2; beside <= 0 {
			river.Terrain.Bed[cell] = height
		} else if l.batter > 0 {
			river.Terrain.Bed[cell] = max(height-beside/l.batter, 0)
		}
	}
	river.Steady, river.Seconds = true, 25*float64(columns)*size
	inflow := hydro.Inflow{Flow: hydro.Series{{}, {Seconds: river.Seconds / 20, Base: perMetre * size * float64(l.rows) / cos}}}
	for row := range l.rows {
		inflow.Cells = append(inflow.Cells, row*columns)
		slope := math.Pow(perMetre/cos*usual.Manning/math.Pow(max(height+tailwater, 0.5), 5.0/3), 2)
		river.Outlets = append(river.Outlets, hydro.Outlet{Cell: (row+1)*columns - 1, Slope: slope})
	}
	river.Inflows, river.MostSeconds = []hydro.Inflow{inflow}, 10*river.Seconds
	_, depth := floodOn(river, parts, 0)
	middle := l.rows / 2 * columns
	return depth(middle+2) - height, depth(middle+columns-3) - height
}

func TestALeveePassesAWeirsFlowOnAnyCells(t *testing.T) {
	for _, l := range []levee{{rows: 1}, {rows: 1, top: 4, batter: 3}, {rows: 12, angle: math.Pi / 4}, {rows: 12, angle: -0.4}} {
		for _, size := range []float64{1, 5, 25} {
			for _, tailwater := range []float64{-4, 0.7} {
				t.Run(fmt.Sprint(l, size, tailwater), func(t *testing.T) {
					t.Parallel()
					if share := l.passes(size, tailwater, 1); !(math.Abs(share-1) < 0.15) {
						t.Errorf("%.2f times a weir's flow", share)
					}
				})
			}
		}
	}
}

// Each is longer than it is thick. In a narrower channel, water cannot turn to cross a levee squarely.
func TestALeveeThatSlantsPassesAWeirsFlowWhateverItsSides(t *testing.T) {
	tier.Long(t)
	for size, levees := range map[float64][]levee{
		1:   {{rows: 12, angle: 0.2}, {rows: 12, angle: 0.4, top: 2, batter: 2}},
		2.5: {{rows: 12, angle: 0.4, top: 4, batter: 3}, {rows: 12, angle: 0.4, top: 10, batter: 1.5}, {rows: 16, angle: math.Pi / 4, top: 4, batter: 3}},
		25:  {{rows: 12, angle: 0.2}, {rows: 12, angle: 0.2, top: 10, batter: 1.5}},
	} {
		for _, l := range levees {
			for _, tailwater := range []float64{-4, 0.7} {
				t.Run(fmt.Sprint(l, size, tailwater), func(t *testing.T) {
					t.Parallel()
					if share := l.passes(size, tailwater, 1); !(math.Abs(share-1) < 0.15) {
						t.Errorf("%.2f times a weir's flow", share)
					}
				})
			}
		}
	}
}

// All the water must cross the shortest line that runs from wall to wall on the crest. On a wide, slanting crest that goes
// from one edge to the other, and is shorter than either. Less than critical flow crosses it, so it is the weir's length.
func TestAWideSlantingLeveePassesAWeirsFlowOverItsShortestLine(t *testing.T) {
	tier.Long(t)
	for _, l := range []levee{{rows: 40, angle: math.Pi / 3, top: 10}, {rows: 20, angle: math.Pi / 3, top: 10}, {rows: 24, angle: math.Pi / 4, top: 8}} {
		t.Run(fmt.Sprint(l), func(t *testing.T) {
			t.Parallel()
			width, cos := float64(l.rows), math.Cos(l.angle)
			edge, shortest := width/cos, math.Hypot(width, width*math.Tan(l.angle)-l.top/cos)
			if share := l.passes(1, -4, 1) * edge / shortest; !(math.Abs(share-1) < 0.1) {
				t.Errorf("%.2f times a weir's flow", share)
			}
		})
	}
}

// A weir's formula leaves out friction, which on so wide a crest takes a quarter of the flow.
func TestAWideCrestHasTheHeadOfAWeirAndOfItsFriction(t *testing.T) {
	const top, parts = 50, 5000
	for _, size := range []float64{2, 5, 25} {
		for _, tailwater := range []float64{-4, 0.7} {
			head, tail := levee{rows: 1, top: top}.levels(size, tailwater, 1)
			// The depth at its far side is critical, or the tailwater's. Each step back adds friction to the energy.
			energy := func(depth float64) float64 { return depth + 1/(2*9.81*depth*depth) }
			depth := max(tail, math.Cbrt(1/9.81))
			want := energy(depth)
			for range parts {
				want += usual.Manning * usual.Manning / math.Pow(depth, 10.0/3) * top / parts
				for energy(depth) < want {
					depth += 1e-4
				}
			}
			if math.Abs(head/want-1) > 0.1 {
				t.Errorf("on cells of %v m, with a tailwater of %v m, the head is %.3f m, want %.3f", size, tailwater, head, want)
			}
		}
	}
}

// Splitting cells leaves the ground as it was. A step in the bed once cost a loss that halved with them.
func TestARoughChannelStandsAsHighOnSplitCells(t *testing.T) {
	const columns, size, slope = 60, 24.0, 0.001
	level := func(parts int) float64 {
		river := flat(columns*parts, 1, size/float64(parts))
		for cell := range river.Terrain.Bed {
			river.Terrain.Bed[cell] = 0.18*float64(cell/parts%2) - slope*size*float64(cell/parts)
		}
		river.Steady, river.Seconds = true, 12_000
		river.Inflows = []hydro.Inflow{{Cells: []int{0}, Flow: hydro.Series{{Base: river.Terrain.CellSize}}}}
		river.Outlets = []hydro.Outlet{{Cell: columns*parts - 1, Slope: slope}}
		return river.Flood(0).Depth(4*parts + parts/2)
	}
	if whole, split := level(1), level(5); math.Abs(whole-split) > 0.025 {
		t.Errorf("%.3f m deep, and %.3f m on cells a fifth the size", whole, split)
	}
}
