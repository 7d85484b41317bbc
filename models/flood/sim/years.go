package sim

import (
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
)

// WorstYearsLength is the length of a row of WorstYearsOutput.
const WorstYearsLength = 3

// Water says how deep a flow stands at each building.
type Water interface {
	// At lists the buildings that the flow may reach. The list is good until the next call.
	At(flow float64) []Standing
}

// Standing is the water above one building's ground. It may be less than none.
type Standing struct {
	Building int
	Depth    float64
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
	for year := first; year < first+count; year++ {
		flow := peaks.Gauge.Unit * frequency.Quantile(source.Yearly(year, chance.PeakFlow)) *
			peaks.Factor.Quantile(source.Yearly(year, chance.FlowFactor))
		loss := t.price(source, year, portfolio, water.At(flow))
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

func (t *Tally) price(source chance.Source, year uint64, portfolio *damage.Portfolio, water []Standing) (total int64) {
	for _, w := range water {
		if w.Depth > wetDepth {
			loss := portfolio.Loss(source, year, &portfolio.Buildings[w.Building], w.Depth)
			t.BuildingLoss[w.Building] += loss
			t.BuildingYears[w.Building] += min(loss, 1)
			total += loss
		}
	}
	return total
}
