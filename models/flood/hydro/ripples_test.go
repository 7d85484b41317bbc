package hydro_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

var estuaries = flag.Int("estuaries", 5, "how many made-up estuaries and bays to solve")

// estuary returns a deep channel that winds into a tidal bay, and is long enough for a ripple to grow on its way.
func estuary(seed uint64, steady bool) hydro.River {
	const columns, rows = 400, 12
	random, size := rand.New(rand.NewPCG(seed, 11)), []float64{3, 8, 20, 40, 100}[seed%5]
	manning, depth, halfWidth := 0.018+0.025*random.Float64(), 2+5*random.Float64(), 1+3*random.Float64()
	speed := (0.1 + 0.3*random.Float64()) * math.Sqrt(9.8*depth)
	winding, coast := 1.6*random.Float64()*float64(random.IntN(2)), float64(columns-4-random.IntN(30))
	slope, flow := math.Pow(speed*manning/math.Pow(depth, 2.0/3), 2), speed*depth*2*halfWidth*size

	river := hydro.River{Terrain: hydro.Terrain{Columns: columns, Rows: rows, CellSize: size}, Settings: usual, Seconds: max(1000*size, 4000)}
	river.Settings.Manning, river.Inflows = manning, make([]hydro.Inflow, 1)
	inflow := &river.Inflows[0]
	for cell := range columns * rows {
		x, y := float64(cell%columns), float64(cell/columns)
		bed, beyond := slope*size*max(coast-x, 0), math.Abs(y-5.7-winding*math.Sin(x/50))-halfWidth
		if beyond < 0 || x >= coast {
			bed -= depth
		} else {
			bed += 0.3 * beyond
		}
		river.Terrain.Bed = append(river.Terrain.Bed, bed)
		if x == 0 && beyond < 0 {
			inflow.Cells = append(inflow.Cells, cell)
		} else if x == columns-1 {
			river.Sea.Cells = append(river.Sea.Cells, cell)
		}
	}
	if steady {
		inflow.Flow, river.Sea.Level = hydro.Series{{}, {Seconds: river.Seconds / 4, Base: flow}}, hydro.Series{{Base: -0.3}}
		river.Steady, river.Seconds, river.MostSeconds = true, river.Seconds+7200, river.Seconds+7200
		return river
	}
	for share := 0.0; share <= 1; share += 1.0 / 32 {
		swell := math.Sin(math.Pi * share)
		inflow.Flow = append(inflow.Flow, hydro.Point{Seconds: share * river.Seconds, Base: 1.3 * flow * swell * swell})
		river.Sea.Level = append(river.Sea.Level, hydro.Point{Seconds: share * river.Seconds, Base: -0.3 - 0.4*swell*math.Sin(1.5*math.Pi*share)})
	}
	return river
}

// bay returns a wide sea with a level floor, all of whose waves are as fast as the step allows. A brook starts
// abruptly on the hill behind it, so that the step changes whenever that front does or does not count as a bore.
func bay(seed uint64) hydro.River {
	const columns, rows, hill = 96, 32, 56
	random, size := rand.New(rand.NewPCG(seed, 12)), []float64{10, 20, 40}[seed%3]
	depth, tide := 2+6*random.Float64(), 0.2+0.6*random.Float64()
	river := hydro.River{Terrain: hydro.Terrain{Columns: columns, Rows: rows, CellSize: size}, Settings: usual, Seconds: 900 * size}
	for cell := range columns * rows {
		x, y := float64(cell%columns), float64(cell/columns)
		bed := max(-depth, min(depth*(hill-x)/8, 1+0.002*size*(hill-x)+0.4*math.Abs(y-rows/2)))
		river.Terrain.Bed = append(river.Terrain.Bed, bed)
		if x == columns-1 {
			river.Sea.Cells = append(river.Sea.Cells, cell)
		}
	}
	river.Inflows = []hydro.Inflow{{Cells: []int{rows / 2 * columns}, Flow: hydro.Series{{Base: (0.2 + random.Float64()) * size}}}}
	for share := 0.0; share <= 1; share += 1.0 / 64 {
		river.Sea.Level = append(river.Sea.Level, hydro.Point{Seconds: share * river.Seconds, Base: tide * (math.Cos(2*math.Pi*share) - 1)})
	}
	return river
}

func TestDeepWaterPeaksAlikeAtAThirdOfTheStep(t *testing.T) {
	tier.Long(t)
	for seed := range uint64(*estuaries) {
		for name, river := range map[string]hydro.River{"tidal": estuary(seed, false), "steady": estuary(seed, true), "bay": bay(seed)} {
			for parts := 1; parts <= 2; parts++ {
				t.Run(fmt.Sprint(name, "-", seed, "-", parts), func(t *testing.T) {
					t.Parallel()
					if apart, flood := apartAtAThirdOfTheStep(river, parts, 0); !(apart < 0.01) {
						t.Errorf("a peak moves by %.3f m, in %d steps", apart, flood.Steps)
					}
				})
			}
		}
	}
}

func TestAnAbruptInflowLeavesADistantSeaStill(t *testing.T) {
	river := bay(1)
	river.Seconds, river.Sea.Level = 30, hydro.Series{{Base: 0.67}}
	for cell := range river.Terrain.Bed {
		river.Terrain.Bed[cell] += 0.37 * float64(cell%7) / 7
	}
	flood := river.Flood(0)
	for cell, bed := range river.Terrain.Bed {
		if level := bed + flood.Depth(cell); bed < 0 && math.Abs(level-0.67) > 1e-4 {
			t.Fatalf("the sea peaks at %.3f m in cell %d", level, cell)
		}
	}
}
