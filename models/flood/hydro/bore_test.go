package hydro_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// Each is a steep torrent some metres deep, whose front runs down a bed that rain has wet. Its peaks have passed in a tenth of its time.
func TestABorePeaksAlikeAtAThirdOfTheStep(t *testing.T) {
	for _, seed := range []uint64{48, 9, 21} {
		for parts := 1; parts <= 2; parts++ {
			t.Run(fmt.Sprint(seed, parts), func(t *testing.T) {
				t.Parallel()
				river, flow := rainyValley(seed)
				river.Seconds /= 10
				if apart, flood := apartAtAThirdOfTheStep(river, parts, flow); !(apart < 0.05) || math.Abs(flood.Lost()) > 1e-5 {
					t.Errorf("a peak moves by %.2f m, with %+v", apart, flood.Balance)
				}
			})
		}
	}
}

func TestAnAbruptInflowDoesNotOvershoot(t *testing.T) {
	for _, seed := range []uint64{1, 3, 7, 10} {
		for _, late := range []float64{0, 100} {
			river, flow := valley(seed)
			inlet := 14 * river.Terrain.Columns
			river.Seconds = late + 40*river.Terrain.CellSize
			river.Inflows[0] = hydro.Inflow{Cells: []int{inlet}, Flow: hydro.Series{{Seconds: late}, {Seconds: late + 0.001, PerSize: 1}}}
			level := river.Flood(flow).Depth(inlet)
			river.Steady = false
			if peak := river.Flood(flow).Depth(inlet); math.Abs(peak/level-1) > 0.03 {
				t.Errorf("valley %d, after %v s: the inflow's cell peaks at %.2f m, and ends at %.2f m", seed, late, peak, level)
			}
		}
	}
}
