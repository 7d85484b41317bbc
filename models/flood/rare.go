package flood

import (
	"cmp"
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

// worstYearError returns the standard error of a period's loss that is read off the worst year. That year
// lies anywhere beyond the period, and only the rare years say how far the losses there are from the period's own.
func (r rareYears) worstYearError(period float64) float64 {
	order := make([]int, len(r.values))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(r.values[b], r.values[a]) })
	beyond := 0.0
	for rank, year := range order {
		if beyond += r.chances[year]; beyond < 1/period {
			continue
		}
		variance := 0.0
		for _, worse := range order[:rank] {
			off := r.values[worse] - r.values[year]
			variance += float64(r.chances[worse] * float64(off*off))
		}
		return math.Sqrt(variance * period)
	}
	return 0
}

// together returns the standard error of the sum of two that are independent.
func together(a, b float64) float64 { return math.Sqrt(float64(a*a) + float64(b*b)) }
