package flood

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/ord"
)

// A loss has changed if it has moved by over leastChange of itself, and by over one unit of money. Two scenarios' floods are solved at
// different sizes, so interpolating between them moves even the loss of a building that a measure does not touch.
const leastChange = 0.01

// Harm is whom a measure leaves worse off, which its average hides. A levee keeps water from one bank by sending it to the other.
type Harm struct {
	// Against is the town without the measure, and without any rival that it is compared with.
	Against string `json:"against"`
	// WorseOff counts the buildings whose average annual loss rises, and Added is by how much in all. The next two are for those whose loss falls.
	WorseOff  int     `json:"buildings_worse_off"`
	Added     float64 `json:"added_annual_loss"`
	BetterOff int     `json:"buildings_better_off"`
	Saved     float64 `json:"saved_annual_loss"`
	// Rises has each return period of the exceedance table whose loss does, as far as the scenario's Losses go.
	Rises []Rise `json:"rises,omitempty"`

	// Changes has that of each building, or zero if it is too small to count.
	Changes []float64 `json:"-"`
}

// Rise is a return period's loss without a measure, and with it.
type Rise struct {
	ReturnPeriod int     `json:"return_period"`
	From         float64 `json:"from"`
	To           float64 `json:"to"`
}

func changeThatCounts(from, to float64) float64 {
	if change := to - from; max(change, -change) > max(float64(leastChange*from), 1) {
		return change
	}
	return 0
}

// addHarms must follow all that withholds a Difference.
func (r *Results) addHarms() {
	for i, s := range r.Study.Scenarios {
		if s.IsMeasure && r.isComparable(i, s.Without) {
			r.Scenarios[i].Harm = harmOf(&r.Scenarios[s.Without], &r.Scenarios[i])
		}
	}
}

// isComparable reports whether two scenarios have no levees, or else every comparison from one back to the other has given a difference.
func (r *Results) isComparable(scenario, earlier int) bool {
	if !r.Study.Scenarios[scenario].HasLevees() && !r.Study.Scenarios[earlier].HasLevees() {
		return true
	}
	for scenario > earlier && r.Scenarios[scenario].Difference != nil {
		scenario = r.Study.Scenarios[scenario].Against
	}
	return scenario == earlier
}

func harmOf(without, with *Scenario) *Harm {
	h := &Harm{Against: without.Name, Changes: make([]float64, len(with.BuildingLoss))}
	for row, before := range without.BuildingLoss {
		change := changeThatCounts(before, with.BuildingLoss[row])
		if h.Changes[row] = change; change > 0 {
			h.WorseOff, h.Added = h.WorseOff+1, h.Added+change
		} else if change < 0 {
			h.BetterOff, h.Saved = h.BetterOff+1, h.Saved-change
		}
	}
	for _, period := range slices.Backward(ord.ReturnPeriods) {
		before, knownBefore := without.lossAt(period)
		after, knownAfter := with.lossAt(period)
		if knownBefore && knownAfter && changeThatCounts(before, after) > 0 {
			h.Rises = append(h.Rises, Rise{period, before, after})
		}
	}
	return h
}

// lossAt knows none beyond the scenario's Losses, or next to one that leaps.
func (s *Scenario) lossAt(period int) (loss float64, known bool) {
	next := slices.IndexFunc(s.Losses, func(stated PeriodLoss) bool { return stated.ReturnPeriod >= period })
	switch {
	case next < 0, s.Losses[next].Leap != nil:
		return 0, false
	case s.Losses[next].ReturnPeriod == period:
		return s.Losses[next].Loss, true
	}
	return s.Curve.Loss(float64(period)), next == 0 || s.Losses[next-1].Leap == nil
}
