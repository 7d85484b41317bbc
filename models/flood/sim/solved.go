package sim

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

const (
	// YearDrawsLength is the length of a row of YearDrawsOutput.
	YearDrawsLength = 2
	// DrawnYears is the most rows that it can hold.
	DrawnYears = TabledYears / YearDrawsLength
)

// Solved is full mode: it floods the terrain for each year.
type Solved struct {
	Tally
	Floods     int64
	DepthYears Counters
	ReachYears []int64
	ReachLoss  []int64
	YearDraws  []int64
	Unrest     Unrest
	Balances   []float64 // rows of BalanceOutput

	hazard *Hazard
	source chance.Source
	pricer *damage.Pricer
	marks  Marks
}

// NewSolved prepares a shard of a job.
func NewSolved(h *Hazard, source chance.Source, portfolio *damage.Portfolio, marks Marks, perWord int) *Solved {
	reaches := max(len(h.site.Draws.Reaches), 1) // an output cannot be empty
	return &Solved{
		Tally: newTally(portfolio), DepthYears: NewCounters(len(marks)/2, perWord),
		ReachYears: make([]int64, reaches), ReachLoss: make([]int64, reaches),
		Unrest: Unrest{Breached: make([]WeightedSum, len(h.site.Draws.Reaches))},
		hazard: h, source: source, pricer: damage.NewPricer(portfolio, source), marks: marks,
	}
}

// Simulate runs count years, from the year numbered first.
func (s *Solved) Simulate(first, count uint64) {
	peaks := s.source.Peaks()
	for year := first; year < first+count; year++ {
		d := s.hazard.draw(s.source, year, chance.Normal(peaks.Chance(year)))
		held, failures := s.hazard.solveYear(s.source, year, &d, true)
		s.pricer.SetYears([]uint64{year})
		ifHeld := s.price(held.depths)
		own, losses, expected := held, ifHeld, slices.Clone(ifHeld)
		s.Floods++
		heldLoss := Losses{float64(total(ifHeld)), float64(total(s.price(held.later)))}
		yearLoss := heldLoss
		s.Unrest.addHeld(&d, held)
		for failed := range failures {
			s.Floods++
			ifFailed := s.price(failed.depths)
			s.blame(held, failed.outcome, addFailure(expected, ifHeld, ifFailed, failed.chance))
			s.Unrest.addFailure(failed)
			yearLoss.Add(Losses{float64(total(ifFailed)) - heldLoss.AtEnd, float64(total(s.price(failed.later))) - heldLoss.Later}, failed.chance)
			if failed.own {
				own, losses = failed.outcome, ifFailed
			} else {
				s.Balances = append(s.Balances, balanceRow(failed.size, failed.Balance)...)
			}
		}
		s.Unrest.addYear(yearLoss)
		for building, cents := range losses {
			s.BuildingLoss[building] += expected[building]
			s.BuildingYears[building] += min(cents, 1)
		}
		for reach, breach := range own.breaches {
			if breach.Failed {
				s.ReachYears[reach]++
			}
		}
		s.addYear(year, total(losses), own.size)
		s.DepthYears.count(own.codes, s.marks)
		s.Balances = append(s.Balances, balanceRow(own.size, own.Balance)...)
		if s.hazard.site.Draws.Any() {
			s.YearDraws = append(s.YearDraws, total(expected), packBands(d.scores))
		}
	}
}

// addFailure adds to each building's mean loss what a failure of some chance changes, and returns those changes.
func addFailure(means, held, failed []int64, chance float64) []int64 {
	added := make([]int64, len(held))
	for building, cents := range held {
		added[building] = int64(math.Round(chance * float64(failed[building]-cents)))
		means[building] += added[building]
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

// packBands says for each peak how many of the record's marks it passes, in a byte.
func packBands(scores [MostPeaks]float64) (word int64) {
	for i, score := range scores {
		word |= int64(min(max(math.Floor((score-lowestMark)*marksPerScore)+1, 0), RecordMarks)) << (8 * i)
	}
	return word
}

// Band returns how many of the record's marks a peak passes, from a row of YearDrawsOutput. The leading peak is number 0.
func Band(word int64, peak int) int { return int(uint8(word >> (8 * peak))) }
