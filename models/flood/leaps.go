package flood

import (
	"encoding/json"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/ord"
)

// At the return period at which a levee begins to fail, the loss leaps. The cells move that period by a fifth or so, and so decide
// on which side of the leap a loss lies. No error around one figure says that well. See journal/bugs/period-error-misjudges-a-breach.md.

// Leap is what a study gives in place of a return period's loss that smaller cells could put anywhere between two far ends.
type Leap struct {
	Low  float64 `json:"low"`
	High float64 `json:"high"`
}

const (
	// The cells are taken to change the chance of a breach by a factor between these. Near a fit's end a few millimetres make any, which says nothing of a levee.
	leastBreachFactor, mostBreachFactor = 1.25, 2
	// A loss leaps if one end is over leapRatio times the other.
	leapRatio = 3
)

// failingLevees is the years' own losses. Those leap where the ladder's, whose levees hold, do not.
type failingLevees struct {
	ranking ord.WeightedRanking
	chance  float64 // at least that of any failing in a year
}

func failingLeveesOf(s *Scenario) *failingLevees {
	if len(s.Reaches) == 0 {
		return nil
	}
	f := &failingLevees{ranking: s.weighted.ranking}
	for _, reach := range s.Reaches {
		f.chance += reach.Chance
	}
	return f
}

// mayDecide reports whether levees could fail as often as a period's flood comes, if their chance may be off by a factor.
func (f *failingLevees) mayDecide(period int, factor float64) bool {
	const leeway = 1.2 // for that chance's own sampling
	return f.chance*factor*leeway*float64(period) >= 1
}

// around returns a period's loss if every chance is lower by a factor, and if it is higher.
func (f *failingLevees) around(period int, factor float64) Leap {
	chance := 1 / float64(period)
	return Leap{f.ranking.At(chance * factor), f.ranking.At(chance / factor)}
}

// widestFactor is that for the chance of a breach, which the water at one crest decides.
func (e *cellErrors) widestFactor(period int) float64 {
	return min(max(slices.Max(e.chanceFactors(period)), 1+e.wetChance.High, leastBreachFactor), mostBreachFactor)
}

// byFailures is byChance for the years' own losses.
func (e *cellErrors) byFailures(period int) float64 {
	if e.failing == nil {
		return 0
	}
	factor := e.widestFactor(period)
	if !e.failing.mayDecide(period, factor) {
		factor = min(slices.Max(e.chanceFactors(period)), 1+unevenWaves)
	}
	loss, ends := e.failing.ranking.Loss(float64(period)), e.failing.around(period, factor)
	return max(loss-ends.Low, ends.High-loss)
}

// leapAt returns nil if the study can tell a period's loss.
func (e *cellErrors) leapAt(period int) *Leap {
	if e.failing == nil {
		return nil
	}
	factor := e.widestFactor(period)
	if ends := e.failing.around(period, factor); e.failing.mayDecide(period, factor) && ends.High > leapRatio*ends.Low {
		return &ends
	}
	return nil
}

// MarshalJSON gives a loss that leaps no figure, so that no script takes one end of the leap for it. Its range stays, and may be far wider than the leap.
func (l PeriodLoss) MarshalJSON() ([]byte, error) {
	if l.Leap != nil {
		return json.Marshal(struct {
			ReturnPeriod int    `json:"return_period"`
			Leap         *Leap  `json:"leap"`
			Range        *Range `json:"range,omitempty"`
		}{l.ReturnPeriod, l.Leap, l.Range})
	}
	type plain PeriodLoss
	return json.Marshal(plain(l))
}
