package sim

import (
	"math"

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

// Solved is full mode: it floods the terrain for each year that could do damage.
type Solved struct {
	Tally
	Floods     int64
	BandYears  []int64
	DepthYears Counters
	ReachYears []int64
	ReachLoss  []int64
	YearDraws  []int64
	Balances   []float64 // rows of BalanceOutput

	hazard  *Hazard
	source  chance.Source
	pricer  *damage.Pricer
	marks   Marks
	guesser *guesser // nil if a year draws only its peak
}

// NewSolved prepares a shard of a job. It takes the rows of ControlOutput, if there are any.
func NewSolved(h *Hazard, source chance.Source, portfolio *damage.Portfolio, marks Marks, control [][]float64, perWord int) *Solved {
	reaches := max(len(h.site.Draws.Reaches), 1) // an output cannot be empty
	s := &Solved{
		Tally: newTally(portfolio), BandYears: make([]int64, HarmlessBands), DepthYears: NewCounters(len(marks)/2, perWord),
		ReachYears: make([]int64, reaches), ReachLoss: make([]int64, reaches),
		hazard: h, source: source, pricer: damage.NewPricer(portfolio, source), marks: marks,
	}
	if len(control) > 0 {
		s.guesser = h.newGuesser(control)
	}
	return s
}

// Simulate runs count years, from the year numbered first.
func (s *Solved) Simulate(first, count uint64) {
	peaks := s.source.Peaks()
	for year := first; year < first+count; year++ {
		d := s.hazard.draw(s.source, year, 0, chance.Normal(peaks.Chance(year)))
		event, cents := s.hazard.event(&d), int64(0)
		var surprises []float64
		if s.hazard.harmless(&d, event.Size) {
			s.BandYears[bandOf(event.Size, s.hazard.peaks.Harmless)]++
		} else {
			cents, surprises = s.solve(year, event)
		}
		s.addYear(year, cents, event.Size)
		if s.guesser != nil {
			control := s.guesser.control(s.hazard, s.source, year, &d, surprises)
			s.YearDraws = append(s.YearDraws, int64(math.Round(control)), packBands(d.scores))
		}
	}
}

// harmless reports whether each of a draw's peaks is smaller than in the references that showed no harm.
func (h *Hazard) harmless(d *draw, size float64) bool {
	sizes := h.peaks.Harmless
	if len(sizes) == 0 || size >= sizes[len(sizes)-1] {
		return false
	}
	for i := range h.site.Draws.Companions {
		if chance.NormalAbove(d.scores[1+i]) <= 1/referencePeriods[len(sizes)-1] {
			return false
		}
	}
	return true
}

// solve floods the site with its levees holding, and again if the water then passed the strength of any reach.
// The difference is the loss that came through them. It returns the year's loss and, for each reach,
// whether that happened less the chance that it would.
func (s *Solved) solve(year uint64, event Event) (cents int64, surprises []float64) {
	s.pricer.SetYears([]uint64{year})
	site := s.hazard.site
	flood, breaks := site.SolveEvent(event), false
	s.Floods++
	for reach, fragility := range site.Draws.Reaches {
		load, strength := flood.Breaches[reach].Load, fragility.Strength(s.source.Uniform(year, chance.Strength, uint64(reach)))
		event.Strengths, surprises = append(event.Strengths, strength), append(surprises, -fragility.Chance(load))
		if load > strength {
			surprises[reach], breaks = surprises[reach]+1, true
		}
	}
	var held int64
	if breaks {
		held = s.priceFlood(flood, func(int, int64) {})
		flood = site.SolveEvent(event)
		s.Floods++
	}
	cents = s.priceFlood(flood, func(building int, cents int64) {
		s.BuildingLoss[building] += cents
		s.BuildingYears[building]++
	})
	if breaks {
		s.blame(flood, cents-held)
	}
	s.DepthYears.count(flood, s.marks)
	s.Balances = append(s.Balances, flood.BalanceRow()...)
	return cents, surprises
}

// priceFlood returns a flood's loss in the pricer's year, and tells of each building that has a part in it.
func (s *Solved) priceFlood(flood Flood, lose func(building int, cents int64)) (total int64) {
	water := make([]float32, 1, vec.Lanes)
	for building, depth := range flood.Depths()[1:] {
		if depth == 0 {
			continue
		}
		water[0] = float32(depth)
		s.pricer.Price(building, water)
		if cents := int64(math.RoundToEven(float64(water[0]))); cents > 0 {
			total += cents
			lose(building, cents)
		}
	}
	return total
}

// blame shares what failures added to a year's loss among the reaches that failed, by the most that flowed through each.
func (s *Solved) blame(flood Flood, cents int64) {
	all := 0.0
	for _, breach := range flood.Breaches {
		all += breach.Peak
	}
	for reach, breach := range flood.Breaches {
		if breach.Failed {
			s.ReachYears[reach]++
		}
		if breach.Peak > 0 {
			s.ReachLoss[reach] += int64(math.Round(float64(cents) * breach.Peak / all))
		}
	}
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
