package hydro

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// dryUntil returns the time up to which no rain falls in the flood of a size.
func (r *River) dryUntil(size float64) float64 {
	switch first := slices.IndexFunc(r.Rain, func(p Point) bool { return p.Base+p.PerSize*size > 0 }); {
	case first < 0 || r.Steady:
		return math.Inf(1)
	case first == 0:
		return 0
	default:
		return max(r.Rain[first-1].Seconds, 0)
	}
}

// expectRain reaches all the land, if the first rain may fall in the steps that are planned.
func (f *Flood) expectRain() {
	s := f.solver
	if f.land > 0 || f.planned <= f.river.dryUntil(f.size) {
		return
	}
	for cell, bed := range s.terrain.Bed {
		if bed < Wall {
			s.reached.add(s.place(cell))
		}
	}
	for _, share := range s.land {
		f.land += float64(share) * f.edges.area
	}
}

// sprinkle adds so many metres of rain to some blocks.
func (s *solver) sprinkle(blocks []int32, metres float64) {
	water, land, fallen := vec.Over(s.water), vec.Over(s.land), vec.Of(float32(metres))
	for _, block := range blocks {
		at := int(block)
		water.Store(at, water.Load(at).Add(fallen.Mul(land.Load(at))))
	}
}
