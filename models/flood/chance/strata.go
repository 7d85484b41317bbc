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

// Cycle is the longest run. Beyond it, more strata would gain nothing, and cycles are independent.
const Cycle = 1_000_000

// Peaks gives years their places. It is quickest for years of one cycle.
type Peaks struct {
	source     Source
	cycle, key uint64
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
		a, b, _, _ := p.source.Draw(year/Cycle, PeakFlow, 0)
		p.cycle, p.key = year/Cycle, uint64(a)<<32|uint64(b)
	}
	return scramble(year%Cycle, p.key)
}

func scramble(rest, shuffle uint64) (stratum int, within uint32) {
	for width := 1; width < Cycle; width *= 10 {
		digit := rest % 10
		fifth, half := digit%5, digit/5
		// x·step + start shuffles five things so that any two land on any two equally often.
		fifth = (fifth*(1+shuffle>>8&3) + shuffle>>32*5>>32) % 5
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
