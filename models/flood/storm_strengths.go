package flood

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// A storm's levees are made to fail at only a few strengths, and more years do not lessen the error of that.
// The strengths follow the storm's name, so all of a region's towns have the same, and err together.

// strengthEffects is how much a storm's losses owe to those, by central curves.
type strengthEffects struct {
	// byStrength is what its breaches would add to the average annual loss, if each draw of the strengths were the only one.
	byStrength [sim.StormStrengths]float64
	// swaps is how each occurrence's loss would change, likewise. It may end once the rest is zero.
	swaps [][sim.StormStrengths]float32
}

func (s *floodedStorm) strengthEffects(portfolio *damage.Portfolio) (e strengthEffects) {
	type part struct{ from, loss float64 } // of the chance that a draw's failures have in all
	var (
		parts   [sim.StormStrengths][]part
		reached [sim.StormStrengths]float64
		own     []part
	)
	failures := s.floods[:len(s.floods)-1]
	held := roughWetLoss(s.floods[len(failures)].Wet, portfolio)
	for _, flood := range failures {
		p := part{reached[flood.strength], (roughWetLoss(flood.Wet, portfolio) - held) / cents}
		own, parts[flood.strength] = append(own, p), append(parts[flood.strength], p)
		reached[flood.strength] += flood.chance
		e.byStrength[flood.strength] += float64(s.Rate * flood.chance * sim.StormStrengths * p.loss)
	}
	for i, flood := range failures {
		for occurrence := range flood.years {
			at, swap := own[i].from+flood.chance*(float64(occurrence)+0.5)/float64(len(flood.years)), [sim.StormStrengths]float32{}
			for strength := range parts {
				instead := 0.0
				for _, p := range parts[strength] {
					if p.from <= at {
						instead = p.loss
					}
				}
				swap[strength] = float32(instead - own[i].loss)
			}
			e.swaps = append(e.swaps, swap)
		}
	}
	return e
}

// add takes another town's, and where each of its occurrences is among these.
func (e *strengthEffects) add(other strengthEffects, places []int) {
	for strength, loss := range other.byStrength {
		e.byStrength[strength] += loss
	}
	for i, swap := range other.swaps {
		for len(e.swaps) <= places[i] {
			e.swaps = append(e.swaps, [sim.StormStrengths]float32{})
		}
		for strength, change := range swap {
			e.swaps[places[i]][strength] += change
		}
	}
}

// strengthVariance is that of the difference between a storm's parts in two average annual losses.
func strengthVariance(pair [2]*stormLosses) float64 {
	changes := pair[0].byStrength
	for i, loss := range pair[1].byStrength {
		changes[i] -= loss
	}
	deviation := ord.MomentsOf(changes[:]).SD
	return float64(deviation * deviation / sim.StormStrengths)
}

// withOneStrength returns a sample in which each storm has only one of its draws. Successive samples go through them all, each storm in an order of its own.
func (o *occurrences) withOneStrength(sample int) *occurrences {
	part := &occurrences{storms: slices.Clone(o.storms), years: o.years}
	for i := range part.storms {
		storm := &part.storms[i]
		if storm.swaps == nil {
			continue
		}
		strength := (int(contract.HashOf([]byte("strengths " + storm.id))[sample/sim.StormStrengths]) + sample) % sim.StormStrengths
		storm.losses = slices.Clone(storm.losses)
		for at, swap := range storm.swaps {
			storm.losses[at] = max(storm.losses[at]+float64(swap[strength]), 0)
		}
	}
	return part
}

// addStrengthErrors widens the errors of the losses of a year's total and of its largest storm, by how far such samples stray from them.
// That takes the draws as independent, though they are stratified, so it errs on the wide side.
func (o *occurrences) addStrengthErrors(ofTotal, ofLargest []PeriodLoss) {
	if !slices.ContainsFunc(o.storms, func(s stormLosses) bool { return s.swaps != nil }) {
		return
	}
	const samples = 4 * sim.StormStrengths
	widen := func(losses []PeriodLoss, years []float64) {
		ranking := ord.Rank(years)
		for i, own := range losses {
			losses[i].StandardError = together(own.StandardError, (ranking.Loss(float64(own.ReturnPeriod))-own.Loss)/math.Sqrt(samples*(sim.StormStrengths-1)))
		}
	}
	for sample := range samples {
		totals, largest := o.withOneStrength(sample).byYear()
		widen(ofTotal, totals)
		widen(ofLargest, largest)
	}
}
