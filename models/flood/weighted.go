package flood

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// weightedYears is full mode's tabled years: see [chance.Copula] for their weights, and [chance.Point] for their replicates.
type weightedYears struct {
	years   []weightedYear
	floods  []weightedFlood
	ranking ord.WeightedRanking
	all     float64 // the study's years, tabled or not
	// strata is nil unless a flood depends on one peak alone. The years are then far better together than any replicate is, and neighbours show how good.
	strata strata
}

type weightedYear struct {
	replicate int
	weight    float64
	loss      float64 // of the flood that came
	value     float64 // its weight, times the mean loss of all its floods
	scores    [sim.MostPeaks]float64
}

// A weightedFlood is one in which a year's levees hold, or some fail.
type weightedFlood struct {
	year         int
	weight, loss float64
}

func newWeightedYears(years, floods [][]float64, all float64) *weightedYears {
	w := &weightedYears{all: all}
	for _, row := range years {
		w.years = append(w.years, weightedYear{
			int(row[sim.YearReplicate]), row[sim.YearWeight], row[sim.YearCents] / cents, row[sim.YearWeightedMean] / cents, [sim.MostPeaks]float64(row[sim.YearScores:]),
		})
	}
	outcomes := make([]ord.Outcome, len(floods))
	for i, row := range floods {
		flood := weightedFlood{int(row[sim.FloodYear]), row[sim.FloodWeight], row[sim.FloodCents] / cents}
		w.floods, outcomes[i] = append(w.floods, flood), ord.Outcome{Loss: flood.loss, Chance: flood.weight / float64(len(years))}
	}
	w.ranking = ord.RankWeighted(outcomes)
	return w
}

// stratify cuts the years into runs of 2ᵏ, each of which has one peak in each of so many strata.
func (w *weightedYears) stratify() {
	for first := 0; first < len(w.years); {
		run := make([]int32, 1<<(bits.Len(uint(len(w.years)-first))-1))
		for i := range run {
			run[i] = int32(first + i)
		}
		slices.SortStableFunc(run, func(a, b int32) int { return cmp.Compare(w.years[a].scores[0], w.years[b].scores[0]) })
		w.strata, first = append(w.strata, run), first+len(run)
	}
}

// byReplicate has a sum over the years of each.
type byReplicate [chance.Replicates]float64

// studentOverNormal widens an error that rests on so few replicates, so that z95 of it is still a 95% interval: Student's t is 2.13145.
const studentOverNormal = 2.13145 / z95

// errorOfTotal returns the standard error of all the sums together, given what one of the years that matter adds to them.
//
// Where a loss jumps, as at a levee's top, all replicates may have as many years beyond the jump, and then agree however wrong
// they are. And where a few years make most of a total, too few of them give both a low total and a low scatter. Edgeworth's
// expansion of Student's t puts the second at twice the square of one such year, which covers the first too.
func (sums *byReplicate) errorOfTotal(oneYear float64) float64 {
	mean, squares := float64(total(sums[:])/chance.Replicates), 0.0
	for _, sum := range sums {
		squares += float64((sum - mean) * (sum - mean))
	}
	square := float64(oneYear * oneYear)
	return studentOverNormal * math.Sqrt(squares*chance.Replicates/(chance.Replicates-1)+square+square)
}

// mean takes a value of each year that has been weighted.
func (w *weightedYears) mean(value func(year int) float64) (mean float64) {
	for year := range w.years {
		mean += value(year)
	}
	return mean / float64(len(w.years))
}

// deviation returns that of a year's loss. The weights add up to the years only on average, so both moments are shares of their own sum.
func (w *weightedYears) deviation() float64 {
	var weight, sum, squares float64
	for _, flood := range w.floods {
		weight, sum = weight+flood.weight, sum+float64(flood.weight*flood.loss)
	}
	for _, flood := range w.floods {
		off := flood.loss - sum/weight
		squares += float64(flood.weight * float64(off*off))
	}
	return math.Sqrt(squares / weight)
}

// standardError returns that of a [weightedYears.mean] over all the study's years.
func (w *weightedYears) standardError(value func(year int) float64) float64 {
	values := make([]float64, len(w.years))
	for year := range values {
		values[year] = value(year)
	}
	if w.strata != nil {
		return studentOverNormal * w.strata.standardError(values, w.all)
	}
	var sums byReplicate
	for i, year := range w.years {
		sums[year.replicate] += values[i]
	}
	return sums.errorOfTotal(typicalOf(values)) / math.Sqrt(float64(len(values))*w.all)
}

// typicalOf returns the size of the values that make most of their sum's variance.
func typicalOf(values []float64) float64 {
	var squares, cubes float64
	for _, value := range values {
		squares, cubes = squares+float64(value*value), cubes+float64(value*value*math.Abs(value))
	}
	return cubes / cmp.Or(squares, 1)
}

// weightsByChance returns a function for the weight of a year whose flood is passed with some chance. The rarest years are the lightest.
func (w *weightedYears) weightsByChance() func(chance float64) float64 {
	outcomes := make([]ord.Outcome, len(w.years))
	for i, year := range w.years {
		outcomes[i] = ord.Outcome{Loss: -year.weight, Chance: year.weight / float64(len(w.years))}
	}
	lightestFirst := ord.RankWeighted(outcomes)
	return func(chance float64) float64 { return -lightestFirst.At(chance) }
}

// periodError returns the standard error of a return period's loss. The further side of its interval counts, since the curve may jump on one of them.
func (w *weightedYears) periodError(period float64) float64 {
	low, high := w.periodInterval(period)
	loss := w.ranking.Loss(period)
	return max(high-loss, loss-low) / z95
}

// periodInterval returns its 95% interval, by Woodruff's method: find that of the chance of passing the loss, and read the ranking at its ends.
func (w *weightedYears) periodInterval(period float64) (low, high float64) {
	years, loss, passed := float64(len(w.years)), w.ranking.Loss(period), make([]float64, len(w.years))
	for _, flood := range w.floods {
		if flood.loss >= loss && flood.loss > 0 {
			passed[flood.year] += flood.weight
		}
	}
	deviation := float64(w.standardError(func(year int) float64 { return passed[year] }) * math.Sqrt(w.all/years))
	if w.strata != nil { // too few neighbours lie on both sides of the loss to show their scatter alone
		deviation = together(deviation, typicalOf(passed)/years)
	}
	margin := float64(z95 * deviation)
	return w.ranking.At(1/period + margin), w.ranking.At(1/period - margin)
}

// yearsPastAPeriod is how many must pass a return period for its loss or its map to be more than noise.
const yearsPastAPeriod = 10

// WellMetPeriod returns the longest that enough of a study's ranked years pass.
func WellMetPeriod(s *study.Study) float64 {
	years := float64(rankedYears(s))
	if s.Mode != sim.Full {
		return years / yearsPastAPeriod
	}
	return periodPassedBy(yearsPastAPeriod, years, len(s.Origins))
}

// periodPassedBy returns the return period that each of some peaks passes in at least a few of full mode's years.
func periodPassedBy(few, years float64, peaks int) float64 {
	return max(years/few, 1/chance.TiltedChance(min(few/(years*chance.LeastTilted(peaks)), 1)))
}

// LongestPeriod returns the longest whose loss a study gives.
func LongestPeriod(s *study.Study) float64 { return max(float64(rankedYears(s)), WellMetPeriod(s)) }
