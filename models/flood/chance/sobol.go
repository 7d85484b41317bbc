package chance

import "math/bits"

// A year that is solved draws many numbers, and all of them come from one of Sobol's points. Any first 2ᵏ of those
// fill a box far more evenly than random points do. They are scrambled as by Owen (1995), so each point by itself
// is exactly uniform, and no mean has a bias.
//
// Such points cannot tell their own error. So the years are dealt among several replicates, each with a scramble of its
// own, and the error is read off how those differ. Only the first coordinate, which matters most, is also stratified
// across the replicates. That can only set them against each other, so their mean is better than their scatter says.

// Replicates is how many there are. Each run of so many years has one year of each.
const (
	Replicates    = 1 << replicateBits
	replicateBits = 4
)

// Point is a year's.
type Point struct {
	source Source
	cycle  uint64
	place  uint32 // its number among the cycle's years, in the seed's own order
}

// Point returns a year's. It does not depend on how many years there are.
func (s Source) Point(year uint64) Point {
	_, order := s.keys(year>>32, Sobol, 0)
	return Point{s, year >> 32, scrambleBits(uint32(year), order)}
}

// Replicate returns the number of the point's.
func (p Point) Replicate() int { return int(p.place % Replicates) }

// Uniform returns a coordinate, in the open interval (0, 1). The first ones are the most even.
func (p Point) Uniform(coordinate int) float64 {
	// As digits after the point, these give each replicate a van der Corput sequence, and all of them together another.
	digits, scrambled := bits.Reverse32(p.place^p.place>>replicateBits), 0
	if coordinate > 0 {
		index := p.place >> replicateBits
		if round := coordinate / len(directions); round > 0 { // the directions serve again, with the points in another order
			_, order := p.source.keys(p.cycle, Sobol, uint64(round*Replicates+p.Replicate()))
			index = scrambleBits(index, order)
		}
		for digits, scrambled = 0, coordinate*Replicates+p.Replicate(); index != 0; index &= index - 1 {
			digits ^= directions[coordinate%len(directions)][bits.TrailingZeros32(index)]
		}
	}
	key, _ := p.source.keys(p.cycle, Sobol, uint64(scrambled))
	return (float64(scrambleBits(digits, key)) + 0.5) / (1 << 32)
}

// scrambleBits flips each bit by a hash of those above it. So every aligned run of 2ᵏ numbers stays one.
func scrambleBits(x uint32, key uint64) uint32 {
	flips := uint32(0)
	for bit := range 32 {
		flips |= uint32(splitMix(key+(1<<32|uint64(x))>>(bit+1))&1) << bit
	}
	return x ^ flips
}

// primitives are the polynomials of the coordinates after the first, without their first and last terms,
// and the numbers that start each (Joe and Kuo, 2008).
var primitives = [...]struct {
	inner  uint32
	starts []uint32
}{
	{0, []uint32{1}}, {1, []uint32{1, 3}}, {1, []uint32{1, 3, 1}}, {2, []uint32{1, 1, 1}}, {1, []uint32{1, 1, 3, 3}}, {4, []uint32{1, 3, 5, 13}},
	{2, []uint32{1, 1, 5, 5, 17}}, {4, []uint32{1, 1, 5, 5, 5}}, {7, []uint32{1, 1, 7, 11, 19}}, {11, []uint32{1, 1, 5, 1, 1}},
	{13, []uint32{1, 1, 1, 3, 11}}, {14, []uint32{1, 3, 5, 5, 31}}, {1, []uint32{1, 3, 3, 9, 7, 49}}, {13, []uint32{1, 1, 1, 15, 21, 21}},
	{16, []uint32{1, 3, 1, 13, 27, 49}},
}

// directions has, for each coordinate, what each bit of a point's number adds to its digits.
var directions = func() (all [1 + len(primitives)][32]uint32) {
	for bit := range 32 {
		all[0][bit] = 1 << (31 - bit)
		for i, primitive := range primitives {
			own, degree := &all[1+i], len(primitive.starts)
			if bit < degree {
				own[bit] = primitive.starts[bit] << (31 - bit)
				continue
			}
			own[bit] = own[bit-degree] ^ own[bit-degree]>>degree
			for back := 1; back < degree; back++ {
				own[bit] ^= primitive.inner >> (degree - 1 - back) & 1 * own[bit-back]
			}
		}
	}
	return all
}()
