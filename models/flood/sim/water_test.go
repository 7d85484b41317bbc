package sim_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// madeUpWater returns patchy water, a building in each cell, and the depth that each should have.
func madeUpWater(random *rand.Rand) (water *sim.WetCells, plots []sim.Plot, want []float64) {
	const film = 0.1
	columns, patchy, rough, sloped := 1+random.IntN(90), random.Float64(), math.Pow(10, 8*random.Float64()-4), random.IntN(2) == 0
	water, wet := sim.NewWetCells(columns, film), false
	for cell := range columns * random.IntN(40) {
		surface, anyDepth := hydro.Surface{Level: 0.01*float64(cell%columns) + rough*random.NormFloat64()}, random.IntN(9) == 0
		if sloped && random.IntN(3) > 0 {
			surface.East, surface.South = random.NormFloat64(), random.NormFloat64()
		}
		depth := []float64{-1, 0.05, 0.3, 7}[random.IntN(4)]
		bed := surface.Level + 0.25*surface.East - 0.5*surface.South - depth
		if wet = wet != (random.Float64() < patchy*patchy); wet {
			water.Add(cell, surface, anyDepth)
		}
		if !wet || depth < 0 || depth < film && !anyDepth {
			depth = 0
		}
		plots, want = append(plots, sim.Plot{Spot: hydro.Spot{Cell: cell, Bed: bed, Floor: bed, East: 0.25, South: -0.5}, Ground: bed}), append(want, depth)
	}
	return water, plots, want
}

func TestKeptWaterGivesEachBuildingItsDepth(t *testing.T) {
	for seed := range uint64(200) {
		water, plots, want := madeUpWater(rand.New(rand.NewPCG(seed, 1)))
		data := water.Encode()
		read, err := sim.DecodeWetCells(data)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for i, depth := range read.Depths(plots) {
			if math.Abs(depth-want[i]) > sim.LevelStep || (depth == 0) != (want[i] == 0) {
				t.Fatalf("seed %d: cell %d has %v m, not %v", seed, i, depth, want[i])
			}
		}
		for _, spoilt := range [][]byte{data[:len(data)-1], append(data, 0)} {
			if _, err := sim.DecodeWetCells(spoilt); err == nil {
				t.Fatalf("seed %d: %d bytes were taken for %d", seed, len(spoilt), len(data))
			}
		}
	}
}

func TestSmoothWaterTakesUnderHalfAByteACell(t *testing.T) {
	const side = 200
	water := sim.NewWetCells(side, 0)
	for cell := range side * side {
		water.Add(cell, hydro.Surface{Level: 280 - 0.0237*float64(cell%side) + 0.3*math.Sin(float64(cell/side)/20)}, false)
	}
	if size := len(water.Encode()); size > side*side/2 {
		t.Errorf("%d cells took %d bytes", water.Len(), size)
	}
}

func TestTheRoughestWaterKeepsWithinItsBound(t *testing.T) {
	const cells, highest = 5000, 2e6
	random := rand.New(rand.NewPCG(1, 1))
	for calm := range 8 { // cells between two leaps, which cost most when they come as a surprise
		water := sim.NewWetCells(cells, 0)
		for cell := range cells {
			var surface hydro.Surface
			if cell%(calm+1) == 0 {
				surface = hydro.Surface{Level: highest * random.Float64(), East: highest * random.Float64(), South: -highest * random.Float64()}
			}
			water.Add(cell, surface, cell%2 == 0)
		}
		later := *water
		if size, most := len(sim.Encode(&sim.Kept{AtEnd: water, Later: &later})), sim.MostSolvedBytes(cells, 0, 1); float64(size) > most {
			t.Errorf("with %d calm cells, a flood takes %d bytes of at most %v", calm, size, most)
		}
	}
}

func FuzzDecodeWetCells(f *testing.F) {
	water, plots, _ := madeUpWater(rand.New(rand.NewPCG(3, 1)))
	f.Add(water.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if read, err := sim.DecodeWetCells(data); err == nil {
			read.Depths(plots)
			if again, err := sim.DecodeWetCells(read.Encode()); err != nil || again.Len() != read.Len() {
				t.Errorf("what was read cannot be written: %v", err)
			}
		}
	})
}
