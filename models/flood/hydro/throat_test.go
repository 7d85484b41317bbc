package hydro_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A swiftBridge narrows a straight channel, in which the river would be 1.5 m deep. Its cells are of 5 m.
type swiftBridge struct {
	width, open, degrees, slope float64
	parts                       int
}

// passes returns the river's flow ÷ the critical flow of the head before the bridge, and whether it settled.
// The opening is the one that the cells leave, from the middle of one bank's to that of the other's, less a cell.
func (b swiftBridge) passes() (share float64, settled bool) {
	const manning, columns, side, bridge = 0.035, 60, 5.0, 200.0
	sin, cos := math.Sincos(b.degrees * math.Pi / 180)
	middle := func(x float64) float64 { return 15 + (b.width/2+x*sin)/cos }
	flow := b.width * math.Pow(1.5, 5.0/3) * math.Sqrt(b.slope) / manning
	var left, right [][2]float64
	river := fedFromTheWest(columns, int((middle(columns*side)+b.width)/side)+3, side, flow, b.slope, func(x, y float64) float64 {
		along, off := x*cos+(y-middle(0))*sin, (y-middle(x))*cos
		if math.Abs(off) <= b.width/2 && (along < bridge || along >= bridge+10 || math.Abs(off) <= b.open*b.width/2) {
			return -b.slope * along
		}
		if off < 0 {
			left = append(left, [2]float64{x, y})
		} else {
			right = append(right, [2]float64{x, y})
		}
		return 12
	})
	opening := math.Inf(1)
	for _, l := range left {
		for _, r := range right {
			opening = min(opening, math.Hypot(l[0]-r[0], l[1]-r[1])-side)
		}
	}
	river.Settings.Manning, river.MostSeconds = manning, 30000
	flood, depth := floodOn(river, b.parts, 0)
	x := (bridge - b.width/2) * cos
	cell := int(middle(x)/side)*columns + int(x/side)
	head := river.Terrain.Bed[cell] + depth(cell) + b.slope*bridge + math.Pow(flow/b.width/depth(cell), 2)/(2*9.80665)
	return flow / (1.705 * opening * math.Pow(head, 1.5)), flood.Settled()
}

func TestBridgesOfAnyWidthAndSlantPassTheirCriticalFlow(t *testing.T) {
	tier.Numerical(t)
	for seed := range uint64(160) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			b := swiftBridge{25 + 35*random.Float64(), 0.4 + 0.35*random.Float64(), 40 * random.Float64(), 0.004 + 0.01*random.Float64(), 1 + int(seed%4/3)}
			share, settled := b.passes()
			t.Logf("SEED %02d %.3v %.2f %v", seed, b, share, settled)
			if share < 0.85 || share > 1.15 || !settled {
				t.Fail()
			}
		})
	}
}
