package hydro

import "math"

const (
	// The table is indexed by the low 5 bits of a depth's exponent and the top 7
	// of its fraction. Its chords are within 3 parts in 100,000 of the curve.
	fractionBits = 7
	octaves      = 32
	indexShift   = 52 - fractionBits

	// MinDryDepth, about a micrometre, is where the table starts. It ends at 4 km.
	MinDryDepth = 1.0 / (1 << 20)
)

// powerTable holds h^(7/3) as straight pieces.
type powerTable [octaves << fractionBits]struct{ intercept, slope float64 }

func (t *powerTable) fill() {
	exact := func(h float64) float64 { return h * h * math.Cbrt(h) }
	first := math.Float64bits(MinDryDepth) >> indexShift
	for piece := first; piece < first+uint64(len(t)); piece++ {
		from, to := math.Float64frombits(piece<<indexShift), math.Float64frombits((piece+1)<<indexShift)
		entry := &t[piece%uint64(len(t))]
		entry.slope = (exact(to) - exact(from)) / (to - from)
		entry.intercept = exact(from) - entry.slope*from
	}
}

func (t *powerTable) sevenThirds(h float64) float64 {
	entry := &t[math.Float64bits(h)>>indexShift%uint64(len(t))]
	return entry.intercept + entry.slope*h
}
