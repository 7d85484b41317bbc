package hydro

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestTheSeaReachesTheLevelThatIsAskedForAndNoMore(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		sea := Sea{Rise: random.Float64()}
		tide, surge, peak, late := 3*random.Float64(), 0.2+2*random.Float64(), 6+12*random.Float64(), random.Float64()
		for hours := range 25 {
			at := float64(hours)
			sea.Level = append(sea.Level, Point{Seconds: 3600 * at, Base: tide * math.Cos(at/2)})
			sea.Surge = append(sea.Surge, Point{Seconds: 3600 * (at + late), Base: surge * (math.Exp(-(at-peak)*(at-peak)/9) - 0.1)})
		}
		for size := -1.0; size < 6; size += 0.37 {
			levels, highest := sea.Levels(size), math.Inf(-1)
			for _, p := range levels {
				highest = max(highest, p.Base, levels.At(p.Seconds+600, 0))
			}
			if math.Abs(highest-size-sea.Rise) > 1e-9 {
				t.Fatalf("seed %d: a level of %v, raised by %v, runs as %v", seed, size, sea.Rise, highest)
			}
		}
	}
}
