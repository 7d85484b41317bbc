package chance

import "github.com/tidepool-compute/tidepool/models/flood/vec"

// Every wet building takes four draws in every year, and a call of Philox for each would
// be most of a shard's time. So Philox gives each year and each building its own words, once,
// and a draw mixes the two with a few instructions, for four years at a time.

// YearWords is four years' part of their buildings' draws.
type YearWords struct{ First, Second vec.U }

// YearWords returns the words of the years, a vector at a time. Lanes past the last year are of no year.
func (s Source) YearWords(years []uint64) []YearWords {
	words := make([]YearWords, (len(years)+vec.Lanes-1)/vec.Lanes)
	for i := range words {
		var first, second [vec.Lanes]uint32
		for lane, year := range years[i*vec.Lanes : min((i+1)*vec.Lanes, len(years))] {
			first[lane], second[lane], _, _ = s.Draw(year, Buildings, 0)
		}
		words[i] = YearWords{vec.Words(&first), vec.Words(&second)}
	}
	return words
}

// Mix returns a word for each year, from one of the year's and two of a building's. Two buildings
// share a year's word with a chance of 2⁻³², and all years' with a chance of 2⁻⁶⁴.
// The multipliers are those of Wellons's lowbias32.
func Mix(year, first, second vec.U) vec.U {
	x := year.Xor(first).Mul(vec.Word(0x7feb352d))
	x = x.Xor(x.ShiftAllRight(15)).Add(second).Mul(vec.Word(0x846ca68b))
	return x.Xor(x.ShiftAllRight(16))
}

// Halves makes two draws of a word. A draw is 2u − 1, for u in the middle of one of 65,536 equal strata.
func Halves(word vec.U) (low, high vec.F) {
	return centred(word.And(vec.Word(0xffff))), centred(word.ShiftAllRight(16))
}

func centred(half vec.U) vec.F {
	return half.BitsToInt32().ConvertToFloat32().Mul(vec.Of(0x1p-15)).Sub(vec.Of(1 - 0x1p-16))
}

// FarthestNormal bounds what [Normals] returns.
const FarthestNormal = 4.33

// Normals returns the standard normal values of draws, to within 0.0003. It is a minimax
// fit in the fourth root of 1 − x², which needs no logarithm and no branch for the tails.
func Normals(x vec.F) vec.F {
	r := vec.Of(1).Sub(x.Mul(x)).Sqrt().Sqrt()
	square := r.Mul(r)
	above := vec.Of(5.9708928).Add(vec.Of(64.476194).Mul(r)).Add(square.Mul(vec.Of(11.056694).Mul(r).Sub(vec.Of(43.598825))))
	return x.Mul(above).Div(vec.Of(1).Add(vec.Of(18.494443).Mul(r)).Add(vec.Of(10.758302).Mul(square)))
}
