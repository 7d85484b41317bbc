package flood

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// This file is for studies whose years draw more than one peak: see [sim.Draws].

// Simulated is the plain average of a scenario's years, in each of which a reach either fails or holds.
type Simulated struct {
	AverageAnnualLoss float64 `json:"average_annual_loss"`
	StandardError     float64 `json:"standard_error"`
}

// Reach is what became of a reach of levee.
type Reach struct {
	Name string `json:"name"`
	// Chance is that of its failing in a year, and Loss what its failures add to the average annual loss.
	Chance float64 `json:"annual_chance_of_failing"`
	Loss   float64 `json:"average_annual_loss"`
}

// jointRefits is [refits] for years whose loss does not follow one peak. Each year is weighted by how much
// likelier its peaks are under a refit of every gauge. Years whose peaks lie between the same marks share a weight.
type jointRefits struct {
	gauges     []refits // the leading one first
	companions []sim.Companion

	groups  [][sim.MostPeaks]int // how many marks each peak has passed
	groupOf []int32              // each year's
	counts  []float64            // of each group's years
	top     int                  // the last band, which takes in all that are too rare to have years of their own
}

func newJointRefits(gauges []refits, companions []sim.Companion, bands []int64) *jointRefits {
	const fewestYears = 3
	j := &jointRefits{gauges: gauges, companions: companions, top: 1}
	for marks := gauges[0].marks; j.top < len(marks) && marks[j.top]*float64(len(bands)) >= fewestYears; {
		j.top++
	}
	numbers := map[[sim.MostPeaks]int]int32{}
	for _, word := range bands {
		var group [sim.MostPeaks]int
		for peak := range gauges {
			group[peak] = min(sim.Band(word, peak), j.top)
		}
		if _, known := numbers[group]; !known {
			numbers[group], j.groups, j.counts = int32(len(j.groups)), append(j.groups, group), append(j.counts, 0)
		}
		j.groupOf = append(j.groupOf, numbers[group])
		j.counts[numbers[group]]++
	}
	return j
}

// densities returns a number for each group that goes with its chance, given each gauge's chance of passing its marks.
// A refit leaves the correlations as they are, so that is the product of the bands' chances and the copula's density.
func (j *jointRefits) densities(chances func(gauge *refits) []float64) []float64 {
	var widths, scores [sim.MostPeaks][sim.RecordMarks + 1]float64
	for peak := range j.gauges {
		for band := range j.top + 1 {
			from, to := stretch(chances(&j.gauges[peak])[:j.top], band)
			widths[peak][band], scores[peak][band] = to-from, -portable.Normal((from+to)/2)
		}
	}
	densities := make([]float64, len(j.groups))
	for i, group := range j.groups {
		independent, width, squares := [sim.MostPeaks]float64{scores[0][group[0]]}, widths[0][group[0]], 0.0
		for c, companion := range j.companions {
			score, weights := scores[1+c][group[1+c]], companion.Weights
			own := (score - float64(weights[0]*independent[0]) - float64(weights[1]*independent[1])) / weights[1+c]
			independent[1+c], width, squares = own, width*widths[1+c][group[1+c]], squares+float64(score*score)-float64(own*own)
		}
		densities[i] = width * portable.Exp(squares/2)
	}
	return densities
}

// reweigh returns the average annual loss under each refit, and each of the scenario's return periods' losses.
func (j *jointRefits) reweigh(s *Scenario) (averages []float64, periodLosses [][]float64) {
	sums, byLoss := make([]float64, len(j.groups)), make([]int32, len(s.yearLoss))
	for year, loss := range s.yearValue {
		sums[j.groupOf[year]] += loss
		byLoss[year] = int32(year)
	}
	slices.SortStableFunc(byLoss, func(a, b int32) int { return cmp.Compare(s.yearLoss[b], s.yearLoss[a]) })
	fitted := j.densities(func(gauge *refits) []float64 { return gauge.marks })
	simulated := j.sharesOf(slices.Repeat([]float64{1}, len(j.groups)))
	periodLosses = make([][]float64, len(s.Losses))
	for refit := range j.gauges[0].chances {
		weights := j.densities(func(gauge *refits) []float64 { return gauge.chances[refit] })
		for group := range weights {
			weights[group] /= fitted[group]
		}
		j.rake(weights, j.sharesUnder(refit, *simulated))
		var total, loss float64
		for group := range weights {
			total, loss = total+float64(weights[group]*j.counts[group]), loss+float64(weights[group]*sums[group])
		}
		averages = append(averages, loss/total)
		rank, passed := 0, 0.0
		for i, period := range slices.Backward(s.Losses) {
			for ; rank < len(byLoss) && passed < total/float64(period.ReturnPeriod); rank++ {
				passed += weights[j.groupOf[byLoss[rank]]]
			}
			periodLosses[i] = append(periodLosses[i], s.yearLoss[byLoss[max(rank-1, 0)]])
		}
	}
	return averages, periodLosses
}
