package hydro_test

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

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
func TestEveryKindOfGapPassesWhatBernoulliAllows(t *testing.T) {
	tier.Numerical(t)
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
		{"a plain gap", 21, 1, 10, 48, 0.08, 0, gap(105, 10, sheer), level},
		{"a gap of 120 m", 60, 1, 10, 580, 0.08, 0, gap(300, 120, sheer), level},
		{"a gap of 18 cells of 1 m", 90, 4, 1, 87, 0.03, 0, gap(45, 18, sheer), level},
		{"a gap with ends of 1 in 2", 70, 4, 1, 29, 0.03, 0, gap(35, 4, 0.5), level},
		{"a gap against a hillside", 21, 1, 10, 48, 0.08, 0, gap(25, 10, sheer), func(y float64) float64 { return max(25-y, 0) * 0.3 }},
		{"a bridge of 10 m over a channel of 30", 10, 2, 5, 48, 0.05, 0, gap(25, 10, sheer), gap(25, 30, sheer)},
		{"a bridge of 10 m over a channel of 20", 10, 2, 5, 48, 0.05, 0, gap(25, 10, sheer), gap(25, 20, sheer)},
		{"a drowned gap", 21, 1, 10, 40, 0, 2, gap(105, 10, sheer), level},
		{"a gap that is drowned but for 0.1 m", 21, 1, 10, 28, 0, 2, gap(105, 10, sheer), level},
		{"a drowned gap of five cells", 25, 2, 2, 40, 0, 2, gap(25, 10, sheer), level},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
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
			share := c.flow / mostFlow(&river, c.flow, start-10, start, c.tail)
			if t.Logf("%.2f of the most", share); share < 0.9 || share > 1.15 {
				t.Errorf("it passes %.2f times the most that it can", share)
			}
		})
	}
}

// The channel is a staircase, so its water speeds up and slows at every corner. The two floods differ only in when they end.
func TestAWindingRiverComesToRest(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	river := fedFromTheWest(60, 45, 10, 316, 0.001, func(x, y float64) float64 {
		x, y = math.Floor(x/30)*30+15, math.Floor(y/30)*30+15
		switch off := math.Abs(y - 225 + 90*math.Sin(2*math.Pi*x/600)); {
		case off < 33:
			return -x / 1000
		case off < 80:
			return 2.8 - x/1000
		}
		return 2 - x/1000 + math.Abs(y-225)/1000
	})
	river.Seconds = 6 * 3600
	first := river.Flood(0)
	river.Seconds += 100
	if apart := farthestApart(len(river.Terrain.Bed), first.Depth, river.Flood(0).Depth); !(apart < 0.001) {
		t.Errorf("its water moves by %.4f m", apart)
	}
}
