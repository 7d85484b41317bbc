package flood

import (
	"math"
	"sort"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
)

// strata is fast mode's tabled years, cut into evenly stratified runs. Each run lists its years by rising peak.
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
		for i := range run {
			middle := min(max(i, 1), len(run)-2)
			add(values[run[middle+1]]-values[run[middle]]-(values[run[middle]]-values[run[middle-1]]), 1.0/6)
		}
	}
	return math.Sqrt(variance / float64(len(values)) / allYears)
}

// periodError returns the standard error of a return period's loss in fast mode, by Woodruff's method: find that of the number of years
// above the loss, and read the ranking at the ends of its 95% interval. The further side counts, since the curve may jump on one of them.
// It is read no further than the flooded years, which in a study of maps end with the least that a flooded year can lose.
func (s *Scenario) periodError(flooded ord.Ranking, period float64) float64 {
	years, loss := float64(len(s.Ranking)), s.Curve.Loss(period)
	margin := float64(z95 * s.strata.rankError(s.yearLoss, s.Ranking, period))
	standardError := 0.0
	for _, end := range []float64{years/period - margin, years/period + margin} {
		for _, rank := range []float64{end, math.Round(end)} { // a line between two ranks takes in only part of a jump
			standardError = max(standardError, math.Abs(lossAtChance(flooded, rank/float64(len(flooded)))-loss)/z95)
		}
	}
	return standardError
}

// rankError returns the standard error of the number of years above a return period's loss.
//
// That number is in doubt as far as the buildings' draws shuffle the years out of the order of their peaks. If
// they move a year by a normal error, its variance is the mean distance moved, in ranks, over √2.
func (s strata) rankError(losses []float64, ranking ord.Ranking, period float64) float64 {
	years := float64(len(losses))
	rank := years / period
	most, least := lossAtChance(ranking, 0.6/period), lossAtChance(ranking, 1.5/period)
	if most == least {
		return 0
	}
	var moved, near float64
	for _, run := range s {
		for stratum, year := range run {
			if loss := losses[year]; loss > least && loss <= most {
				byLoss := sort.Search(len(ranking), func(i int) bool { return ranking[i] <= loss })
				byPeak := float64((float64(len(run)-stratum)-0.5)*years) / float64(len(run))
				moved, near = moved+math.Abs(float64(byLoss)+0.5-byPeak), near+1
			}
		}
	}
	// A third is for the ranking's own steps, and independent years would have a variance of rank.
	return math.Sqrt(min(moved/max(near, 1)/math.Sqrt2+1.0/3, rank))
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
