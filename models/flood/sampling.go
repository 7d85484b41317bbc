package flood

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
)

// strata is a study's tabled years, cut into evenly stratified runs. Each run lists its years by rising peak.
//
// Stratified years are far more precise than their standard deviation suggests, so their error must be
// measured another way. A run has one year in each stratum, and its error is what each year might have been
// within its own. Neighbours show that: the loss changes smoothly from one stratum to the next, so what is left
// of a year, beyond the line through the two beside it, is chance. That is the method of second differences
// (Wolter, Introduction to Variance Estimation). Runs count as independent, which errs toward a wider interval.
type strata [][]int32

// shortestRun is the fewest years whose neighbours are alike. Shorter runs count as independent years.
const shortestRun = 10

func stratify(seed [32]byte, years int) (s strata) {
	peaks, first := chance.NewSource(seed).Peaks(), 0
	for _, length := range chance.Runs(years) {
		run := make([]int32, length)
		for year := first; year < first+length; year++ {
			stratum, _ := peaks.Place(uint64(year))
			run[stratum/(chance.Cycle/length)] = int32(year)
		}
		s, first = append(s, run), first+length
	}
	return s
}

// standardError returns that of a mean over allYears, given the values of the tabled ones.
func (s strata) standardError(values []float64, allYears float64) float64 {
	variance, deviation := 0.0, ord.MomentsOf(values).SD
	add := func(difference, share float64) { variance += float64(float64(difference*difference) * share) }
	for _, run := range s {
		if len(run) < shortestRun {
			add(deviation, float64(len(run)))
			continue
		}
		before := values[run[1]] - values[run[0]]
		add(before, 1.0/2)
		for i := 2; i < len(run); i++ {
			rise := values[run[i]] - values[run[i-1]]
			add(rise-before, 1.0/6)
			before = rise
		}
		add(before, 1.0/2)
	}
	return math.Sqrt(variance / float64(len(values)) / allYears)
}

// periodError returns the standard error of a return period's loss, by Woodruff's method: find that of the
// share of years above the loss, and read the ranking so far to each side.
func (s strata) periodError(losses []float64, ranking ord.Ranking, period float64) float64 {
	loss, years := ranking.Loss(period), float64(len(losses))
	above := make([]float64, len(losses))
	for year := range above {
		if losses[year] >= loss {
			above[year] = 1
		}
	}
	doubt := float64(z95 * s.standardError(above, years))
	return (lossAtChance(ranking, 1/period-doubt) - lossAtChance(ranking, 1/period+doubt)) / (2 * z95)
}

// lossAtChance returns the loss that a year passes with a chance, as far as the ranking reaches.
func lossAtChance(ranking ord.Ranking, chance float64) float64 {
	switch {
	case chance*float64(len(ranking)) <= 1.000001:
		return ranking[0]
	case chance >= 0.999999:
		return ranking[len(ranking)-1]
	}
	return ranking.Loss(1 / chance)
}
