package flood

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// Each flood draws the error that its buildings share, so the losses of the return periods have it already. In the average it
// would cancel over the years. But curves that are too high for this town are so in every year, so the average's range takes it too.

// withSharedDamage returns a scenario's average under each refit, if each also has its own shared score for all years.
// It takes a row of sim.SharedOutput. The refits come in no order, so the scores can rise evenly along them.
func withSharedDamage(averages, atScores []float64) []float64 {
	scores, factors := damage.SharedScores[:], make([]float64, len(averages))
	for refit := range factors {
		score := portable.Normal((float64(refit) + 0.5) / float64(len(factors)))
		above, _ := slices.BinarySearch(scores, score)
		above = min(max(above, 1), len(scores)-1)
		along := (score - scores[above-1]) / (scores[above] - scores[above-1])
		factors[refit] = max(atScores[above-1]+float64(along*(atScores[above]-atScores[above-1])), 0)
	}
	mean := total(factors) / float64(len(factors))
	if mean == 0 { // those floods did no damage
		return averages
	}
	for refit, average := range averages {
		factors[refit] *= average / mean
	}
	return factors
}

// unrefitted is what a study without a record has in place of its refits.
func unrefitted(scenarios []Scenario) (all []refitted) {
	for _, s := range scenarios {
		all = append(all, refitted{averages: slices.Repeat([]float64{s.AverageAnnualLoss}, sim.Refits)})
	}
	return all
}

// sharedAverages adds up those of towns that have no refits, and whose curves are taken to err together. It is nil if any town has none.
func sharedAverages(towns []*townYears) []float64 {
	averages := make([]float64, sim.Refits)
	for _, town := range towns {
		if town.refitAverages == nil {
			return nil
		}
		for i, average := range town.refitAverages {
			averages[i] += average
		}
	}
	return averages
}
