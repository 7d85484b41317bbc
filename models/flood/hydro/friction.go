package hydro

import "math"

const (
	// A piece's index is the low 5 bits of a float's exponent and the top 7 of its
	// fraction. Its chord is within 1 part in 10,000 of the curve.
	fractionBits = 7
	octaves      = 32
	pieces       = octaves << fractionBits
	indexShift   = 52 - fractionBits
)

// frictionTable gives a face's depth to the power 7/3, as straight pieces. It is
// indexed by 1 + depth ÷ dry depth, so the first octave is exactly the dry faces.
// Their pieces are zero, which stops their flow with no test.
type frictionTable struct {
	perDry float64
	pieces [pieces]piece
}

type piece struct{ intercept, slope, open float64 }

func (t *frictionTable) fill(dry float64) {
	t.perDry = 1 / dry
	edge := func(index uint64) (h, power float64) {
		h = (math.Float64frombits(index<<indexShift) - 1) * dry
		return h, h * h * math.Cbrt(h)
	}
	// The last octave stays zero too: a depth that rounds to below zero wraps into it.
	first := math.Float64bits(2) >> indexShift
	for index := first; index < first+(octaves-2)<<fractionBits; index++ {
		from, low := edge(index)
		to, high := edge(index + 1)
		slope := (high - low) / (to - from)
		t.pieces[index%pieces] = piece{low - slope*from, slope, 1}
	}
}

func (t *frictionTable) at(h float64) *piece {
	return &t.pieces[math.Float64bits(1+h*t.perDry)>>indexShift%pieces]
}

func (p *piece) sevenThirds(h float64) float64 { return p.intercept + p.slope*h }
