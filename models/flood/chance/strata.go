package chance

import "math"

// Years are stratified: together they spread evenly over the chances of a peak, as
// independent years would only on average. The first 1,000 years have one peak in each
// thousandth of the distribution. So do the next 1,000, and the first 10,000 have one in each
// ten-thousandth. In general, cut the years into runs of any length in 5, 10, 50, 100, … up
// to Cycle: each run has one year in each of that many equal strata.
//
// A year's place does not depend on how many years there are, so a study can be
// extended. And each year by itself is exactly uniform, so years have equal weights and
// every table keeps its meaning.
//
// The method is a van der Corput sequence in the bases 5 and 2 by turns, scrambled as by Owen
// (1995). The year's last digit picks a fifth of the distribution, the digit before it a
// half of that fifth, and so on. Each pick is shuffled by a hash of the picks before it.
//
// By itself that would give the worst tenth to the years that end in one digit, and two seeds would flood
// together always or never. So the years are first put in another order, which keeps every run together.

// Cycle is the longest run. Beyond it, more strata would gain nothing, and cycles are independent.
const Cycle = 1_000_000

// Peaks gives years their places. It is quickest for years of one cycle.
type Peaks struct {
	source            Source
	cycle, key, order uint64
}

// Peaks returns the source's stratified years.
func (s Source) Peaks() *Peaks { return &Peaks{source: s, cycle: math.MaxUint64} }

// Chance returns the chance of a smaller peak than a year's.
func (p *Peaks) Chance(year uint64) float64 {
	stratum, within := p.Place(year)
	return float64(int64(stratum)<<33|int64(within)<<1|1) / (Cycle << 33)
}

// Place returns which of Cycle equal strata holds a year's peak, from the smallest, and where in it.
func (p *Peaks) Place(year uint64) (stratum int, within uint32) {
	if year/Cycle != p.cycle {
		p.cycle = year / Cycle
		p.key, p.order = p.source.keys(p.cycle, PeakFlow, 0)
	}
	return scramble(reorder(year%Cycle, p.order), p.key)
}

// reorder shuffles each digit of a year's number by a hash of the digits above it, so every run has an order of its own.
func reorder(rest, key uint64) (place uint64) {
	for width := uint64(1); width < Cycle; width *= 10 {
		fifth, half := rest%5, rest%10/5
		rest /= 10
		shuffle := splitMix(key + rest + width*Cycle)
		place += width * (5*(half^shuffle&1) + shuffleFive(fifth, shuffle>>(1+31*half)))
	}
	return place
}

// shuffleFive takes the low 30 bits of a hash. x·step + start puts any two of five things on any two equally often.
func shuffleFive(x, hash uint64) uint64 { return (x*(1+hash&3) + hash>>2&(1<<28-1)*5>>28) % 5 }

func scramble(rest, shuffle uint64) (stratum int, within uint32) {
	for width := 1; width < Cycle; width *= 10 {
		digit := rest % 10
		fifth, half := digit%5, digit/5
		fifth = shuffleFive(fifth, shuffle>>32)
		half ^= shuffle >> fifth & 1
		stratum, shuffle, rest = 10*stratum+int(2*fifth+half), splitMix(shuffle+digit), rest/10
	}
	return stratum, uint32(shuffle)
}

// Runs cuts the first years into the fewest runs that are evenly stratified, and returns their lengths.
func Runs(years int) (lengths []int) {
	for length, base := Cycle, 2; years > 0; length, base = length/base, 7-base {
		for ; years >= length; years -= length {
			lengths = append(lengths, length)
		}
	}
	return lengths
}

// splitMix is the output function of SplitMix64 (Steele and others, 2014).
func splitMix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
