package hydro_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const bridgedFlow = 48

// bridged returns a level channel of 40 m with a bridge from some column on, which is two cells long and open between two places.
func bridged(start int, from, to float64) hydro.River {
	return fedFromTheWest(50, 8, 5, bridgedFlow, 0.02, func(x, y float64) float64 {
		behind := int(x/5) - start
		if behind >= 0 && behind < 2 && (y < from || y > to) {
			return 5
		}
		return -0.05 * float64(max(behind-2, 0))
	})
}

func TestAGapBesideAnInflowPassesWhatBernoulliAllows(t *testing.T) {
	tier.Numerical(t)
	for _, c := range []struct {
		start    int
		from, to float64
	}{{1, 15, 25}, {1, 10, 30}, {2, 15, 25}, {2, 10, 30}, {3, 10, 30}, {2, 0, 10}, {2, 0, 20}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			river := bridged(c.start, c.from, c.to)
			share := bridgedFlow / mostFlow(&river, bridgedFlow, 0, c.start, 0)
			if t.Logf("%.2f of the most", share); share < 0.9 || share > 1.15 {
				t.Errorf("it passes %.2f times the most that it can", share)
			}
		})
	}
}

// A point's water leaves as a jet, so the head that counts is its own cell's.
func TestAPointInflowPaysForItsJet(t *testing.T) {
	t.Parallel()
	const point = 3 * 50
	river := bridged(2, 15, 25)
	river.Inflows[0].Cells = []int{point}
	if share := bridgedFlow / (1.705 * 10 * math.Pow(river.Flood(0).Depth(point), 1.5)); share < 0.9 || share > 1.2 {
		t.Errorf("a gap beside it passes %.2f times the critical flow", share)
	}
}

func TestAGapBesideTheSeaPassesWhatBernoulliAllows(t *testing.T) {
	t.Parallel()
	const head, seconds = 1.5, 600
	river := bridged(1, 15, 25)
	river.Sea, river.Inflows, river.Seconds = hydro.Sea{Cells: river.Inflows[0].Cells, Level: hydro.Series{{Base: head}}}, nil, seconds
	before := river.Flood(0).Exited
	river.Seconds += seconds
	if share := (river.Flood(0).Exited - before) / seconds / (1.705 * 10 * math.Pow(head, 1.5)); share < 0.9 || share > 1.15 {
		t.Errorf("it passes %.2f times the critical flow", share)
	}
}

// On this slope a pond that once formed at the inflow would keep its own water slow, and so stay.
func TestASteepSlantingChannelDoesNotPondAtItsInflow(t *testing.T) {
	for _, width := range []float64{8, 40} {
		for parts := 1; parts <= 3; parts++ {
			t.Run(fmt.Sprint(width, parts), func(t *testing.T) {
				t.Parallel()
				if depths := slantingDepths(width, 40, 0.02, parts); depths[0] > 1.1*depths[20] {
					t.Errorf("it is %.2f m deep at its inflow, and %.2f m further down", depths[0], depths[20])
				}
			})
		}
	}
}
