package hydro

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// expectRain reaches all the land, if the first rain may fall before a time.
func (f *Flood) expectRain(before float64) {
	rain, s := f.river.Rain, f.solver
	if f.land > 0 || f.river.Steady {
		return
	}
	first := slices.IndexFunc(rain, func(p Point) bool { return p.Base+p.PerSize*f.size > 0 })
	if first < 0 || first > 0 && rain[first-1].Seconds >= before {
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
