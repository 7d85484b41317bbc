package hydro_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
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

// beach returns bumpy land whose sea rises by 2.5 m in some seconds.
func beach(seed uint64, seconds float64) hydro.River {
	const columns, rows, calm = 48, 24, 600
	random, size := rand.New(rand.NewPCG(seed, 9)), []float64{5, 10, 25}[seed%3]
	river := hydro.River{Terrain: hydro.Terrain{Columns: columns, Rows: rows, CellSize: size}, Settings: usual, Seconds: calm + seconds + 40*size}
	low, high, bumps := 5*random.Float64()-4, 1+3*random.Float64(), 0.2*random.Float64()
	for cell := range columns * rows {
		river.Terrain.Bed = append(river.Terrain.Bed, low+(high-low)*float64(cell%columns)/columns+bumps*random.NormFloat64())
		if cell%columns == 0 {
			river.Sea.Cells = append(river.Sea.Cells, cell)
		}
	}
	river.Sea.Level = hydro.Series{{}, {Seconds: calm}, {Seconds: calm + seconds, Base: 2.5}}
	return river
}

func TestASeaThatRisesAbruptlyMakesNoSpike(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, seed := range []uint64{2, 5, 11} {
		for _, seconds := range []float64{1, 36, 180} {
			for _, parts := range []int{1, 4} {
				if apart, _ := apartAtAThirdOfTheStep(beach(seed, seconds), parts, 0); !(apart < 0.08) {
					t.Errorf("beach %d, in %v s, on cells of %d: a peak moves by %.2f m", seed, seconds, parts, apart)
				}
			}
		}
	}
}
