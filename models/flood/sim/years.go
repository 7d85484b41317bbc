package sim

import (
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
)

// WorstYearsLength is the length of a row of WorstYearsOutput.
const WorstYearsLength = 3

// Water says how deep a flow stands at each building.
type Water interface {
	// Fill sets the depth above each building's ground, which is zero or less if
	// it is dry. It may instead report false if all are.
	Fill(flow float64, depths []float64) bool
}

// Tally is a shard's outputs, but for those that its Water counts.
type Tally struct {
	BuildingLoss  []int64
	BuildingYears []int64
	YearLoss      []int64
	Squares       float64
	WorstYears    []float64
}

// Simulate runs count years, from the year numbered first.
func Simulate(source chance.Source, first, count uint64, peaks *Peaks, portfolio *damage.Portfolio, water Water) *Tally {
	buildings := len(portfolio.Buildings)
	t := &Tally{BuildingLoss: make([]int64, buildings), BuildingYears: make([]int64, buildings)}
	frequency := peaks.Gauge.Fitted()
	depths := make([]float64, buildings)
	for year := first; year < first+count; year++ {
		flow := peaks.Gauge.Unit * frequency.Quantile(source.Yearly(year, chance.PeakFlow)) *
			peaks.Factor.Quantile(source.Yearly(year, chance.FlowFactor))
		var loss int64
		if water.Fill(flow, depths) {
			loss = t.price(source, year, portfolio, depths)
		}
		if year < TabledYears {
			t.YearLoss = append(t.YearLoss, loss)
		}
		if loss > 0 {
			t.Squares += float64(loss) * float64(loss)
			t.WorstYears = append(t.WorstYears, float64(loss), float64(year), flow)
		}
	}
	return t
}

func (t *Tally) price(source chance.Source, year uint64, portfolio *damage.Portfolio, depths []float64) (total int64) {
	for i, depth := range depths {
		if depth <= 0 {
			continue
		}
		if loss := portfolio.Loss(source, year, &portfolio.Buildings[i], depth); loss > 0 {
			t.BuildingLoss[i] += loss
			t.BuildingYears[i]++
			total += loss
		}
	}
	return total
}
