package flood

import "github.com/tidepool-compute/tidepool/models/flood/sim"

// Where peaks are strongly correlated, two refits often part them by more than any year does, and the weights of [jointRefits]
// fall on a few odd years. But each gauge's own bands have a known chance under its refit. So the weights are raked towards
// those. They never depend on the losses, so a scenario that loses no more in any year loses no more under any refit.

// More rounds move the top of a range by only a few percent.
const rakings = 4

// byBand has a number for each band of each peak.
type byBand [sim.MostPeaks][sim.RecordMarks + 1]float64

func (b *byBand) sumFor(group [sim.MostPeaks]int) float64 {
	return b[0][group[0]] + b[1][group[1]] + b[2][group[2]]
}

// asShares makes each peak's numbers add up to 1.
func (b *byBand) asShares(peaks int) *byBand {
	for peak := range peaks {
		whole := total(b[peak][:])
		for band := range b[peak] {
			b[peak][band] /= whole
		}
	}
	return b
}

// sharesOf returns each band's share of the years, given each group's weight.
func (j *jointRefits) sharesOf(weights []float64) *byBand {
	var years byBand
	for i, group := range j.groups {
		for peak := range j.gauges {
			years[peak][group[peak]] += float64(weights[i] * j.counts[i])
		}
	}
	return years.asShares(len(j.gauges))
}

// sharesUnder returns what a refit of its own gauge makes of each band's share.
func (j *jointRefits) sharesUnder(refit int, shares byBand) *byBand {
	for peak, gauge := range j.gauges {
		for band := range j.top + 1 {
			from, to := stretch(gauge.chances[refit][:j.top], band)
			fittedFrom, fittedTo := stretch(gauge.marks[:j.top], band)
			shares[peak][band] *= (to - from) / (fittedTo - fittedFrom)
		}
	}
	return shares.asShares(len(j.gauges))
}

// rake moves the groups' weights towards those that give each band its share.
func (j *jointRefits) rake(weights []float64, wanted *byBand) {
	const leastShare = 1e-100
	for range rakings {
		factors := j.sharesOf(weights)
		for peak := range j.gauges {
			for band, share := range factors[peak] {
				factors[peak][band] = wanted[peak][band] / max(share, leastShare) / float64(len(j.gauges))
			}
		}
		for i, group := range j.groups {
			weights[i] *= factors.sumFor(group)
		}
	}
}
