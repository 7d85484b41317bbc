package flood

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Towns that share a catalogue meet the same storms in the same years, so their losses are simply added.

// joinOccurrences adds up one scenario of each town. A scenario's own catalogue may give some of them other storms or rates.
func joinOccurrences(towns []*townYears) *occurrences {
	storms, joined := map[string]stormLosses{}, *towns[0].occurrences
	for _, town := range towns {
		joined.towns = append(joined.towns, town.occurrences)
		for _, storm := range town.occurrences.storms {
			storms[storm.id] = storm.plus(storms[storm.id])
		}
	}
	joined.storms = slices.SortedFunc(maps.Values(storms), func(a, b stormLosses) int { return study.CompareStorms(a.id, b.id) })
	return &joined
}

// plus returns a storm's losses added to a sum of them, whose memory it takes.
func (s stormLosses) plus(sum stormLosses) stormLosses {
	if sum.id, sum.kind, sum.rate = s.id, s.kind, max(s.rate, sum.rate); sum.trials == nil {
		sum.trials = make([]float64, trialPricings)
	}
	for i, loss := range s.trials {
		sum.trials[i] += loss
	}
	free, places := inOrderOfYear(sum.years), slices.Repeat([]int{-1}, len(s.years))
	for _, i := range inOrderOfYear(s.years) {
		for len(free) > 0 && sum.years[free[0]] < s.years[i] {
			free = free[1:]
		}
		if len(free) > 0 && sum.years[free[0]] == s.years[i] {
			places[i], free = free[0], free[1:]
		}
	}
	for i, year := range s.years {
		if places[i] < 0 {
			places[i], sum.years, sum.losses = len(sum.years), append(sum.years, year), append(sum.losses, 0)
		}
		sum.losses[places[i]] += s.losses[i]
	}
	sum.add(s.strengthEffects, places)
	return sum
}

func inOrderOfYear(years []int32) []int {
	order := make([]int, len(years))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(years[a], years[b]), a-b) })
	return order
}

// joinStorms is joinLosses for such towns.
func joinStorms(towns []*townYears) (s Scenario, shareOfTail func(town, period int) float64) {
	s.setOccurrences(joinOccurrences(towns))
	return s, func(town, period int) float64 {
		own, _ := towns[town].occurrences.byYear()
		least, part, whole := s.Ranking[max(len(own)/period, 1)-1], 0.0, 0.0
		for year, loss := range s.yearLoss {
			if loss >= least {
				part, whole = part+own[year], whole+loss
			}
		}
		return part / cmp.Or(whole, 1)
	}
}
