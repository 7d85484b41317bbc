package study

import (
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// Check reads one town after another, and lends each study to see. It returns the study of the whole region,
// which has what the towns share and the names of all their scenarios, but no terrain and no buildings.
func (r *Region) Check(see func(Town, *Study) error) (*Study, error) {
	whole := &Study{Name: r.Name, Seed: r.Seed, Mode: sim.Fast, Years: r.Years, YearsOverride: r.YearsOverride, Pool: r.Pool, Scenarios: []Scenario{{Name: Baseline}}}
	byTerms := map[bool]string{} // a town with tables, by whether it has any
	for i, town := range r.Towns {
		runtime.GC() // so that this terrain takes the last one's memory
		s, err := r.Load(town)
		if err != nil {
			return nil, err
		}
		if i == 0 {
			whole.Currency, whole.UncertaintyIncluded, whole.Length, whole.BuildingsSystem = s.Currency, s.UncertaintyIncluded, s.Length, s.BuildingsSystem
		}
		if s.Tables != nil {
			if byTerms[len(s.Tables.terms) > 0] = town.Name; len(byTerms) > 1 {
				return nil, fmt.Errorf("town %s: its buildings have no column deductible or limit, though those of %s have, so they would count as fully insured; "+
					"give them a column limit, with 0%% for no cover, or empty for no limit", byTerms[false], byTerms[true])
			}
		}
		if err = whole.takeIn(town, s); err == nil {
			err = see(town, s)
		}
		if err != nil {
			return nil, fmt.Errorf("town %s: %w", town.Name, err)
		}
	}
	whole.Sources = slices.Clone(r.Sources())
	return whole, nil
}

// takeIn adds a town to the study of its region.
func (s *Study) takeIn(town Town, part *Study) error {
	if !strings.EqualFold(part.Currency, s.Currency) {
		return fmt.Errorf("its currency is %s and the first town's is %s, so their losses cannot be added", part.Currency, s.Currency)
	}
	if part.UncertaintyIncluded != s.UncertaintyIncluded {
		return fmt.Errorf("it has uncertainty = %v, and the first town has not; a region's tables are of one kind, so give all towns the same", part.UncertaintyIncluded)
	}
	if part.Mode != sim.Fast {
		s.Mode = part.Mode
	}
	if part.Length.Name != s.Length.Name {
		s.Length = units.Unit{Name: "map"}
	}
	if a, b := s.BuildingsSystem, part.BuildingsSystem; a == nil || b == nil || a.Code != b.Code || a.Code == 0 && a.WKT != b.WKT {
		s.BuildingsSystem = nil
	}
	for _, scenario := range part.Scenarios[1:] {
		at, against := s.FindScenario(scenario.Name), s.FindScenario(part.Scenarios[scenario.Against].Name)
		if at < 0 {
			at, s.Scenarios = len(s.Scenarios), append(s.Scenarios, Scenario{Name: scenario.Name, Against: against})
		}
		joined := &s.Scenarios[at]
		if joined.Against != against {
			return fmt.Errorf("its scenario %q is against %s, and an earlier town's is against %s; make them agree, or rename one",
				scenario.Name, s.Scenarios[against].Name, s.Scenarios[joined.Against].Name)
		}
		joined.Changes = append(joined.Changes, "in "+town.Name+", "+strings.Join(scenario.Changes, ", "))
		joined.Differences = slices.Compact(slices.Sorted(slices.Values(append(joined.Differences, scenario.Differences...))))
	}
	if len(s.Scenarios) > 1+maxScenarios {
		return fmt.Errorf("with its scenarios, the region has more than the limit of %d", maxScenarios)
	}
	return nil
}

// FindScenario returns the index of the one with a name, or -1.
func (s *Study) FindScenario(name string) int {
	return slices.IndexFunc(s.Scenarios, func(scenario Scenario) bool { return strings.EqualFold(scenario.Name, name) })
}
