package flood

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/reduce"
)

var rareOutput = output{Type: contract.F64, Length: sim.RareLength, Reduce: contract.Concat}

// rareYears reach further into the tail than fast mode's own: see [sim.RareOutput]. Each stands for a chance.
type rareYears struct{ chances, values []float64 }

func readRare(table reduce.Table) (r rareYears) {
	for row := range table.Rows() {
		r.chances, r.values = append(r.chances, table.Float(row, 0)), append(r.values, table.Float(row, 1)/cents)
	}
	return r
}

// less returns the changes from another scenario's.
func (r rareYears) less(other rareYears) rareYears {
	r.values = slices.Clone(r.values)
	for i, value := range other.values {
		r.values[i] -= value
	}
	return r
}

// rangeOfMean is [widenedRange] for an average. Any rare years count in its range, so their error does if it is the smaller.
func (r rareYears) rangeOfMean(refitted []float64, mean, standardError float64, errors *Errors) *Range {
	parts, run := make([]float64, len(r.values)), make([]int32, len(r.values))
	for i, value := range r.values {
		parts[i], run[i] = float64(r.chances[i]*value), int32(i)
	}
	if count := float64(len(parts)); count > 0 {
		if own := count * (strata{run}).standardError(parts, count); own < standardError {
			mean, standardError = total(parts), own
		}
	}
	return widenedRange(refitted, mean, errors.withLadder(standardError))
}

// unseenError returns the standard error that a mean over allYears has from values beyond any that its years met.
func (r rareYears) unseenError(met []float64, allYears float64) float64 {
	least, most, variance := slices.Min(met), slices.Max(met), 0.0
	for i, value := range r.values {
		beyond := max(value-most, least-value, 0)
		variance += float64(r.chances[i] * float64(beyond*beyond))
	}
	return math.Sqrt(variance / allYears)
}

// chanceOfLoss returns that of a year having any.
func (r rareYears) chanceOfLoss() (chance float64) {
	for i, value := range r.values {
		if value > 0 {
			chance += r.chances[i]
		}
	}
	return chance
}

// periodLoss reads a return period's loss off the rare years, for one that too few of the others pass. The worst
// of T years lies anywhere beyond the T-year flood, and so is too high on average. Only a study of maps has a leap.
func (r rareYears) periodLoss(period int, leap *firstLeap) PeriodLoss {
	var years, floods [][]float64
	count, leastFlooded, rarer := float64(len(r.values)), slices.Max(r.values), total(r.chances)
	for i, value := range r.values {
		year, flood := make([]float64, sim.WeightedYearLength), make([]float64, sim.WeightedFloodLength)
		year[sim.YearScores], flood[sim.FloodYear] = float64(i), float64(i) // their peaks rise
		flood[sim.FloodWeight], flood[sim.FloodCents] = count*r.chances[i], cents*value
		years, floods = append(years, year), append(floods, flood)
		if leap != nil && rarer*leap.period <= 1 {
			leastFlooded = min(leastFlooded, value)
		}
		rarer -= r.chances[i]
	}
	weighted := newWeightedYears(years, floods, count)
	weighted.stratify()
	loss := weighted.ranking.Loss(float64(period))
	low, high := weighted.periodInterval(float64(period))
	if leap != nil {
		loss, low = max(loss, leastFlooded), max(low, min(leap.leastLoss, leastFlooded))
	}
	return PeriodLoss{ReturnPeriod: period, Loss: loss, StandardError: max(high-loss, loss-low) / z95}
}

// together returns the standard error of the sum of two that are independent.
func together(a, b float64) float64 { return math.Sqrt(float64(a*a) + float64(b*b)) }
