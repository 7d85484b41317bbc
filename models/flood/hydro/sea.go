package hydro

import (
	"math"
	"slices"
)

// Sea is cells that are held at a level. A flood starts with all that they can reach filled to its first.
type Sea struct {
	Cells []int
	// Floors is, with a Subgrid, the level at which the sea comes into each.
	Floors []float64
	// Level is the tide, if there is a Surge. That is scaled so that the highest of their sum is the flood's size.
	Level, Surge Series
	// Rise is added to every level afterwards.
	Rise float64
	// Pools are other cells that start under water, at PoolLevel, such as a river that the grid's edge cuts off.
	Pools     []int
	PoolLevel float64
}

// Levels returns the sea's level through the flood of a size. If the tide alone
// would pass that size, there is no surge, and the whole tide is lowered to it.
func (s *Sea) Levels(size float64) Series {
	var times []float64
	for _, p := range slices.Concat(s.Level, s.Surge) {
		times = append(times, p.Seconds)
	}
	slices.Sort(times)
	times = slices.Compact(times)

	scale, shift := 0.0, s.Rise
	if len(s.Surge) > 0 {
		highTide, reaching := math.Inf(-1), math.Inf(1)
		for _, at := range times {
			tide, surge := s.Level.At(at, size), s.Surge.At(at, size)
			highTide = max(highTide, tide)
			if surge > 0 {
				reaching = min(reaching, (size-tide)/surge)
			}
		}
		scale = reaching
		if size < highTide {
			scale, shift = 0, shift+(size-highTide)
		}
	}
	levels := make(Series, len(times))
	for i, at := range times {
		levels[i] = Point{Seconds: at, Base: s.Level.At(at, size) + float64(scale*s.Surge.At(at, size)) + shift}
	}
	return levels
}

// withSeaAt returns the river with the sea that a flood of a size has.
func (r *River) withSeaAt(size float64) *River {
	sized := *r
	sized.Sea.Level, sized.Sea.Surge, sized.Sea.Rise = r.Sea.Levels(size), nil, 0
	return &sized
}

// seaFloor returns the level at which the sea comes into one of its cells, by its number.
func (r *River) seaFloor(i int) float64 {
	if len(r.Sea.Floors) > 0 {
		return r.Sea.Floors[i]
	}
	return r.Terrain.Bed[r.Sea.Cells[i]]
}
