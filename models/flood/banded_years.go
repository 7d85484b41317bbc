package flood

import (
	"slices"
	"sort"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// Fast mode has so many years that each stretch between two of a record's marks is cut into several bands.
const bandsPerMark, peakBands = 4, bandsPerMark*(sim.RecordMarks-1) + 2

// byBand has a number for each band of peaks, from the commonest.
type byBand [peakBands]float64

func (b *byBand) times(weights *byBand) (sum float64) {
	for band, weight := range weights {
		sum += float64(weight * b[band])
	}
	return sum
}

// bandedYears is a scenario's years in fast mode, by the bands of their peaks. A refit changes the chance of a peak, and not that
// of a low floor or a high flow_factor, so a year's rank by loss would not do. The rare years count too, since they fill the rarest bands.
type bandedYears struct {
	means  byBand
	losses ord.Ranking // some of the years', which lie close together in rank
	shares []byBand    // of each band's years that lose at least each of those
}

// finer returns the chances of passing each of some bands between two marks, from those of passing each mark. They fall by equal factors.
func finer(marks []float64, bands int) (chances []float64) {
	for i, rarer := range marks[1:] {
		factor := 0.0
		if rarer > 0 { // a refit may put a mark past its largest flood
			factor = portable.Pow(rarer/marks[i], 1/float64(bands))
		}
		for band, chance := 0, marks[i]; band < bands; band, chance = band+1, chance*factor {
			chances = append(chances, chance)
		}
	}
	return append(chances, marks[len(marks)-1])
}

// bandsOfYears returns that of each of a scenario's years, and then of each rare year. All scenarios have the same.
func bandsOfYears(s *Scenario, limits []float64) []uint8 {
	bandOf := func(above float64) uint8 {
		return uint8(sort.Search(len(limits), func(i int) bool { return limits[i] < above }))
	}
	bands, peaks := make([]uint8, len(s.yearLoss)+len(s.rare.values)), chance.NewSource(s.seed).Peaks()
	for year := range s.yearLoss {
		bands[year] = bandOf(1 - peaks.Chance(uint64(year)))
	}
	rarer := 0.0
	for year, own := range slices.Backward(s.rare.chances) { // whose peaks rise
		bands[len(s.yearLoss)+year], rarer = bandOf(rarer+float64(own/2)), rarer+own
	}
	return bands
}

func newBandedYears(s *Scenario, bands []uint8) *bandedYears {
	const closeness = 500 // two of the losses lie a five-hundredth of their rank apart
	kept := append(slices.Clone(s.rare.values), 0)
	for rank := 0; rank < len(s.Ranking); rank += 1 + rank/closeness {
		kept = append(kept, s.Ranking[rank])
	}
	b := &bandedYears{losses: slices.Compact(ord.Rank(kept))}
	b.shares = make([]byBand, len(b.losses))
	var counts byBand
	for _, band := range bands {
		counts[band]++
	}
	for year, loss := range slices.Concat(s.yearLoss, s.rare.values) {
		band := bands[year]
		b.means[band] += loss / counts[band]
		b.shares[sort.Search(len(b.losses)-1, func(i int) bool { return b.losses[i] <= loss })][band] += 1 / counts[band]
	}
	filled := slices.IndexFunc(counts[:], func(count float64) bool { return count > 0 })
	for i := 1; i < len(b.shares); i++ {
		for band, share := range b.shares[i-1] {
			b.shares[i][band] += share
		}
	}
	for band, count := range counts {
		if count > 0 {
			filled = band
		} else {
			b.lend(filled, band)
		}
	}
	return b
}

// lend gives a band that has no years those of another.
func (b *bandedYears) lend(from, to int) {
	b.means[to] = b.means[from]
	for i := range b.shares {
		b.shares[i][to] = b.shares[i][from]
	}
}

// periodLoss returns a return period's loss, if the bands have some chances.
func (b *bandedYears) periodLoss(chances *byBand, period int) float64 {
	return b.losses[sort.Search(len(b.losses)-1, func(i int) bool { return b.shares[i].times(chances) >= 1/float64(period) })]
}

// reweigh returns each scenario's losses under the refits, in fast mode.
func (r refits) reweigh(scenarios []Scenario) []refitted {
	chances := make([]byBand, len(r.chances))
	for refit := range chances {
		limits := finer(r.chances[refit], bandsPerMark)
		for band := range peakBands {
			from, to := stretch(limits, band)
			chances[refit][band] = to - from
		}
	}
	all, bands := make([]refitted, len(scenarios)), bandsOfYears(&scenarios[0], finer(r.marks, bandsPerMark))
	for i := range scenarios {
		years := newBandedYears(&scenarios[i], bands)
		all[i].pastMarks[0] = years.means[peakBands-1]
		all[i].periodLosses = make([][]float64, len(scenarios[i].Losses))
		for refit := range chances {
			all[i].averages = append(all[i].averages, years.means.times(&chances[refit]))
			for row, loss := range scenarios[i].Losses {
				all[i].periodLosses[row] = append(all[i].periodLosses[row], years.periodLoss(&chances[refit], loss.ReturnPeriod))
			}
		}
	}
	return all
}
