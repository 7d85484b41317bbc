package chance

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

// Stratum returns which of Cycle equal strata holds a year's peak, from the smallest.
func (s Source) Stratum(year uint64) int {
	a, b, _, _ := s.Draw(year/Cycle, Strata, 0)
	shuffle, rest, stratum := uint64(a)<<32|uint64(b), year%Cycle, uint64(0)
	for width := 1; width < Cycle; width *= 10 {
		digit := rest % 10
		fifth, half := digit%5, digit/5
		// x·step + start shuffles five things so that any two land on any two equally often.
		fifth = (fifth*(1+shuffle>>8&3) + shuffle>>32*5>>32) % 5
		half ^= shuffle >> fifth & 1
		stratum, shuffle, rest = 10*stratum+2*fifth+half, splitMix(shuffle+digit), rest/10
	}
	return int(stratum)
}

// Peak returns the chance of a smaller peak than a year's.
func (s Source) Peak(year uint64) float64 {
	return (float64(s.Stratum(year)) + s.Uniform(year, PeakFlow, 0)) / Cycle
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
