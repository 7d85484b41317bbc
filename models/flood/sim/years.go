package sim

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// The rows of WorstYearsOutput, which are enough to see what drives the tail, and their length.
const (
	WorstYears       = 10
	WorstYearsLength = 3
)

// batchYears are priced together. So many years' numbers fit the processor's nearest cache.
const batchYears = 2000

// Water says how deep the floods of a batch of years stand at each building.
type Water interface {
	// Arrange takes the sizes of a batch's floods. It returns the indexes of those
	// that may wet a building, roughly from the largest down.
	Arrange(sizes []float64) []int
	// Losses returns a building's cents in the first of the arranged years, as far as
	// it may be wet. It is lent a slice with room for them all and one more vector.
	Losses(pricer *damage.Pricer, building int, room []float32) []float32
}

// Tally is a shard's outputs, but for those that its Water counts.
type Tally struct {
	BuildingLoss  []int64
	BuildingYears []int64
	YearLoss      []int64
	Squares       float64
	WorstYears    worstYears
}

// Simulate is fast mode. It runs count years, from the year numbered first.
func Simulate(source chance.Source, first, count uint64, peaks *Peaks, portfolio *damage.Portfolio, water Water) *Tally {
	return simulate(source, first, count, peaks.sizes(source, source.Peaks().Chance), portfolio, water)
}

func simulate(source chance.Source, first, count uint64, size func(year uint64) float64, portfolio *damage.Portfolio, water Water) *Tally {
	t := &Tally{BuildingLoss: make([]int64, len(portfolio.Buildings)), BuildingYears: make([]int64, len(portfolio.Buildings)), YearLoss: make([]int64, 0, count)}
	pricer := damage.NewPricer(portfolio, source)
	for end := first + count; first < end; first += batchYears {
		sizes := make([]float64, min(end-first, batchYears))
		for i := range sizes {
			sizes[i] = size(first + uint64(i))
		}
		order := water.Arrange(sizes)
		years := make([]uint64, len(order))
		for place, i := range order {
			years[place] = first + uint64(i)
		}
		pricer.SetYears(years)
		losses := make([]int64, len(sizes))
		for place, loss := range t.price(pricer, water, len(order)) {
			losses[order[place]] = loss
		}
		for i, loss := range losses {
			t.addYear(first+uint64(i), loss, sizes[i])
		}
	}
	if mapped, ok := water.(*Mapped); ok {
		mapped.recount(t)
	}
	return t
}

// sizes returns the function that gives a year's flood its size, from one that gives the chance of a smaller peak.
func (p *Peaks) sizes(source chance.Source, below func(year uint64) float64) func(year uint64) float64 {
	if p.Mapped {
		return func(year uint64) float64 { return 1 / (1 - below(year)) }
	}
	quantile := p.Gauge.Fitted().Quantiles()
	return func(year uint64) float64 {
		factor := p.Factor.Mode
		if p.Factor.Min != p.Factor.Max {
			factor = p.Factor.Quantile(source.Uniform(year, chance.FlowFactor, 0))
		}
		return p.Gauge.Unit * quantile(below(year)) * factor
	}
}

// price adds up each building's losses, and returns each arranged year's. A loss is
// rounded once, so that totals are exact in any order.
func (t *Tally) price(pricer *damage.Pricer, water Water, years int) []int64 {
	totals, room := make([]int64, years), make([]float32, years+vec.Lanes)
	for building := range t.BuildingLoss {
		if cents := water.Losses(pricer, building, room); len(cents) > 0 {
			sum, damaged := addCents(totals, cents)
			t.BuildingLoss[building] += sum
			t.BuildingYears[building] += damaged
		}
	}
	return totals
}

//go:noinline
func addCents(totals []int64, cents []float32) (sum, damaged int64) {
	// Adding 2⁵² rounds to a whole number, and leaves it in the low bits.
	const shift = 1 << 52
	for place := 0; place < len(cents) && place < len(totals); place++ {
		loss := int64(math.Float64bits(float64(cents[place])+shift) & (shift - 1))
		totals[place] += loss
		sum, damaged = sum+loss, damaged+int64(uint64(-loss)>>63)
	}
	return sum, damaged
}

func (t *Tally) addYear(year uint64, loss int64, size float64) {
	if year < TabledYears {
		t.YearLoss = append(t.YearLoss, loss)
	}
	t.Squares += float64(loss) * float64(loss)
	t.WorstYears.add(year, loss, size)
}

// worstYears is the rows of WorstYearsOutput.
type worstYears []float64

func (w *worstYears) add(year uint64, loss int64, size float64) {
	if loss == 0 {
		return
	}
	const full = WorstYears * WorstYearsLength
	rows, cents := *w, float64(loss)
	at := len(rows)
	for at > 0 && rows[at-WorstYearsLength] < cents {
		at -= WorstYearsLength
	}
	if at < full {
		rows = slices.Insert(rows, at, cents, float64(year), size)
		*w = rows[:min(len(rows), full)]
	}
}
