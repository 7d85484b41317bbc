package sim

import (
	"math"
	"math/bits"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
)

// WeightUnit is a weight of 1 in the outputs that add up weights as integers.
const WeightUnit = 1 << 12

// The columns of WeightedYearsOutput, and then the length of a row.
const (
	YearReplicate    = iota
	YearWeight       // how many ordinary years it stands for
	YearCents        // the loss in one of its floods, which is picked by their chances
	YearWeightedMean // its part of BuildingLossOutput
	YearScores       // the normal score of each of MostPeaks

	WeightedYearLength = YearScores + MostPeaks
)

// The columns of WeightedFloodsOutput, likewise.
const (
	FloodYear   = iota
	FloodWeight // its year's, times its chance in that year
	FloodCents

	WeightedFloodLength
)

// TabledSolvedYears returns how many years have rows in those two. That leaves room for five floods a year for each reach.
func TabledSolvedYears(reaches int) uint64 { return 1 << 19 >> bits.Len(uint(reaches)) }

// Flooded is the first half of full mode: it floods the terrain for each year, and knows no building. Every sum is weighted: see [chance.Copula].
type Flooded struct {
	ReachWeight               []int64
	Weight, Floods            int64
	DepthWeight, SampleWeight Counters
	Unrest                    Unrest
	Balances                  []float64 // rows of BalanceOutput

	hazard *Hazard
	source chance.Source
	marks  Marks
	sample Sample
}

// NewFlooded prepares a shard of a job.
func NewFlooded(h *Hazard, source chance.Source, marks Marks, perWord int) *Flooded {
	reaches, sample := len(h.site.Draws.Reaches), marks.Sample()
	return &Flooded{
		ReachWeight: make([]int64, max(reaches, 1)), // an output cannot be empty
		DepthWeight: NewCounters(marks.Counters(), perWord), SampleWeight: NewCounters(sample.Counters(), perWord),
		Unrest: Unrest{Breached: make([]WeightedSum, reaches)},
		hazard: h, source: source, marks: marks, sample: sample,
	}
}

// Solve runs count years, from the year numbered first, and returns their file of WaterOutput.
func (s *Flooded) Solve(first, count uint64) []byte {
	file := codec{data: []byte(header)}
	for number := first; number < first+count; number++ {
		s.addYear(&file, number)
	}
	return file.data
}

func (s *Flooded) addYear(file *codec, number uint64) {
	d := s.hazard.draw(s.source.Point(number))
	held, failures := s.hazard.solveYear(&d)
	y := newCountedYear(s.source, keptYear{number, d.point.Replicate(), d.weight, d.scores})
	file.keptYear(&y.keptYear)
	file.word(1)
	file.keptFlood(&keptFlood{Kept: held.Kept})
	s.Unrest.addHeld(&d, held)
	for failed := range failures {
		file.word(1)
		file.keptFlood(&keptFlood{failed.Kept, failed.chance, breachesOf(&s.hazard.site.River, held, failed.outcome)})
		s.Unrest.addFailure(failed, y.weight)
		s.count(&y, failed.outcome, min(y.counted+failed.chance, 1))
	}
	file.word(0)
	s.count(&y, held, 1)
}

// count adds one of a year's floods. With it, the year's floods so far have some chance.
func (s *Flooded) count(y *countedYear, flood outcome, soFar float64) {
	units := y.countUpTo(soFar)
	s.Floods++
	s.Weight += units
	for reach, breach := range flood.breaches {
		if breach.Failed {
			s.ReachWeight[reach] += units
		}
	}
	s.DepthWeight.count(0, flood.codes, s.marks, units)
	s.SampleWeight.count(y.replicate*s.sample.Marks.Counters(), s.sample.of(flood.codes), s.sample.Marks, units)
	s.Balances = append(s.Balances, balanceRow(flood.Size, flood.Balance)...)
}

// A countedYear is a year, as far as its floods have been counted.
type countedYear struct {
	keptYear
	rounding float64 // a uniform draw
	counted  float64 // the chance of those floods
}

func newCountedYear(source chance.Source, year keptYear) countedYear {
	return countedYear{keptYear: year, rounding: source.Uniform(year.number, chance.Rounding, 0)}
}

// weigh returns an amount times the year's weight, as an integer, so that sums are exact in any order. It rounds up as often as
// the fraction says. Rounding to the nearest would lose the rarest years of a cheap building, or of a chance, altogether.
func (y *countedYear) weigh(amount float64) int64 {
	return int64(math.Floor(y.weight*amount + y.rounding))
}

// countUpTo counts the flood with which the year's have some chance, and returns its weight, with WeightUnit for 1.
func (y *countedYear) countUpTo(soFar float64) (units int64) {
	units, y.counted = y.weigh(soFar*WeightUnit)-y.weigh(y.counted*WeightUnit), soFar
	return units
}

// Solved is both halves of full mode in one shard, which keeps no flood.
type Solved struct {
	*Flooded
	*Priced
}

// NewSolved prepares one, for the plots of the hazard's site.
func NewSolved(h *Hazard, source chance.Source, portfolio *damage.Portfolio, marks Marks, perWord int) *Solved {
	return &Solved{NewFlooded(h, source, marks, perWord), NewPriced(source, portfolio, h.site.Plots, len(h.site.Draws.Reaches))}
}

// Simulate runs count years, from the year numbered first.
func (s *Solved) Simulate(first, count uint64) {
	for number := first; number < first+count; number++ {
		if err := s.Price(s.Solve(number, 1)); err != nil {
			panic(err) // it has just been written
		}
	}
}
