package sim

import (
	"math"
	"math/bits"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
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

// Solved is full mode: it floods the terrain for each year. Every sum is weighted: see [chance.Copula].
type Solved struct {
	BuildingLoss, BuildingWeight []int64
	ReachLoss, ReachWeight       []int64
	Weight, Floods               int64
	DepthWeight, SampleWeight    Counters
	Squares                      float64
	WorstYears                   worstYears
	YearRows, FloodRows          []float64
	Unrest                       Unrest
	Balances                     []float64 // rows of BalanceOutput

	hazard *Hazard
	source chance.Source
	pricer *damage.Pricer
	marks  Marks
	sample Sample
}

// NewSolved prepares a shard of a job.
func NewSolved(h *Hazard, source chance.Source, portfolio *damage.Portfolio, marks Marks, perWord int) *Solved {
	buildings, reaches, sample := len(portfolio.Buildings), max(len(h.site.Draws.Reaches), 1), marks.Sample() // an output cannot be empty
	return &Solved{
		BuildingLoss: make([]int64, buildings), BuildingWeight: make([]int64, buildings), ReachLoss: make([]int64, reaches), ReachWeight: make([]int64, reaches),
		DepthWeight: NewCounters(marks.Counters(), perWord), SampleWeight: NewCounters(sample.Counters(), perWord),
		Unrest: Unrest{Breached: make([]WeightedSum, len(h.site.Draws.Reaches))},
		hazard: h, source: source, pricer: damage.NewPricer(portfolio, source), marks: marks, sample: sample,
	}
}

// Simulate runs count years, from the year numbered first.
func (s *Solved) Simulate(first, count uint64) {
	for number := first; number < first+count; number++ {
		s.simulate(&solvedYear{
			draw: s.hazard.draw(s.source.Point(number)), number: number, tabled: number < TabledSolvedYears(len(s.hazard.site.Draws.Reaches)),
			rounding: s.source.Uniform(number, chance.Rounding, 0), pick: s.source.Uniform(number, chance.OwnFlood, 0),
		})
	}
}

// A solvedYear is a year, as far as its floods have been counted.
type solvedYear struct {
	draw
	number         uint64
	tabled         bool
	rounding, pick float64 // uniform draws

	counted float64 // the chance of those floods
	// The year's own flood is the one whose chance takes in its pick.
	ownCents int64
	ownSize  float64
}

// weigh returns an amount times the year's weight, as an integer, so that sums are exact in any order. It rounds up as often as
// the fraction says. Rounding to the nearest would lose the rarest years of a cheap building, or of a chance, altogether.
func (y *solvedYear) weigh(amount float64) int64 {
	return int64(math.Floor(y.weight*amount + y.rounding))
}

func (s *Solved) simulate(y *solvedYear) {
	held, failures := s.hazard.solveYear(&y.draw)
	s.pricer.SetYears([]uint64{y.number})
	ifHeld := s.price(held.depths)
	means := make([]float64, len(ifHeld))
	for building, cents := range ifHeld {
		means[building] = float64(cents)
	}
	heldLoss := Losses{float64(total(ifHeld)), float64(total(s.price(held.later)))}
	yearLoss := heldLoss
	s.Unrest.addHeld(&y.draw, held)
	for failed := range failures {
		ifFailed := s.price(failed.depths)
		s.blame(held, failed.outcome, y.addFailure(means, ifHeld, ifFailed, failed.chance))
		s.Unrest.addFailure(failed, y.weight)
		yearLoss.Add(Losses{float64(total(ifFailed)) - heldLoss.AtEnd, float64(total(s.price(failed.later))) - heldLoss.Later}, failed.chance)
		s.count(y, failed.outcome, ifFailed, min(y.counted+failed.chance, 1))
	}
	s.count(y, held, ifHeld, 1)
	s.Unrest.addYear(yearLoss, y.weight)
	var weightedMean int64
	for building, mean := range means {
		cents := y.weigh(mean)
		s.BuildingLoss[building] += cents
		weightedMean += cents
	}
	s.WorstYears.add(y.number, y.ownCents, y.ownSize)
	if y.tabled {
		s.YearRows = append(append(s.YearRows, float64(y.point.Replicate()), y.weight, float64(y.ownCents), float64(weightedMean)), y.scores[:]...)
	}
}

// count adds one of a year's floods to all but the mean losses. With it, the year's floods so far have some chance.
func (s *Solved) count(y *solvedYear, flood outcome, losses []int64, soFar float64) {
	weight, units, cents := y.weight*(soFar-y.counted), y.weigh(soFar*WeightUnit)-y.weigh(y.counted*WeightUnit), total(losses)
	if y.counted <= y.pick {
		y.ownCents, y.ownSize = cents, flood.size
	}
	y.counted = soFar
	s.Floods++
	s.Weight += units
	s.Squares += weight * float64(cents) * float64(cents)
	for building, lost := range losses {
		s.BuildingWeight[building] += units * min(lost, 1)
	}
	for reach, breach := range flood.breaches {
		if breach.Failed {
			s.ReachWeight[reach] += units
		}
	}
	s.DepthWeight.count(0, flood.codes, s.marks, units)
	s.SampleWeight.count(y.point.Replicate()*s.sample.Marks.Counters(), s.sample.of(flood.codes), s.sample.Marks, units)
	s.Balances = append(s.Balances, balanceRow(flood.size, flood.Balance)...)
	if y.tabled && weight > 0 {
		s.FloodRows = append(s.FloodRows, float64(y.number), weight, float64(cents))
	}
}

// addFailure adds to each building's mean loss what a failure of some chance changes, and returns those changes, weighted.
func (y *solvedYear) addFailure(means []float64, held, failed []int64, chance float64) []int64 {
	added := make([]int64, len(held))
	for building, before := range means {
		means[building] += chance * float64(failed[building]-held[building])
		added[building] = y.weigh(means[building]) - y.weigh(before)
	}
	return added
}

func total(cents []int64) (sum int64) {
	for _, part := range cents {
		sum += part
	}
	return sum
}

// price returns each building's cents in a flood of the pricer's year.
func (s *Solved) price(depths []float64) []int64 {
	water, cents := make([]float32, 1, vec.Lanes), make([]int64, len(s.BuildingLoss))
	for building, depth := range depths {
		if depth > 0 {
			water[0] = float32(depth)
			s.pricer.Price(building, water)
			cents[building] = max(int64(math.RoundToEven(float64(water[0]))), 0)
		}
	}
	return cents
}
