package hydro

import "sort"

// Series is a value through time, in a flood of any size. It is linear between
// its points, level beyond them, and zero if it has none.
type Series []Point

// Point is the value Base + PerSize × the flood's size. So one series can be a fixed
// inflow or a hydrograph that is scaled to each peak.
type Point struct{ Seconds, Base, PerSize float64 }

// At returns the value at a time.
func (s Series) At(seconds, size float64) float64 {
	if len(s) == 0 {
		return 0
	}
	value := func(p Point) float64 { return p.Base + float64(p.PerSize*size) }
	next := sort.Search(len(s), func(i int) bool { return s[i].Seconds > seconds })
	if next == 0 || next == len(s) {
		return value(s[max(next-1, 0)])
	}
	from, to := s[next-1], s[next]
	return value(from) + (value(to)-value(from))*(seconds-from.Seconds)/(to.Seconds-from.Seconds)
}

// IsRamp reports whether it is a steady flow's, which rises from nothing and then holds.
func (s Series) IsRamp() bool { return len(s) == 2 && s[0] == Point{} }
