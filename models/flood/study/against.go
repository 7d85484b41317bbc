package study

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// The kinds of change in which two scenarios can differ. The sea and the flows are the climate, which nobody builds.
const (
	WorksChange     = "the works"
	MapsChange      = "the flood maps"
	FloorsChange    = "the floors"
	BuildingsChange = "the buildings"
	ValuesChange    = "the values"
	SeaChange       = "the sea"
	FlowsChange     = "the flows"
)

// changes returns only the keys that change a loss.
func (f scenarioFile) changes() scenarioFile {
	f.Name, f.Against, f.Cost, f.AnnualCost = "", "", nil, nil
	return f
}

func (f *File) allScenarios() []scenarioFile {
	return append([]scenarioFile{{Name: Baseline}}, f.Scenarios...)
}

// differencesFrom names the kinds of change in which one scenario differs from another.
func (f scenarioFile) differencesFrom(other scenarioFile) (kinds []string) {
	for _, kind := range []struct {
		name string
		keys func(f scenarioFile) any
	}{
		{WorksChange, func(f scenarioFile) any { // all but the other kinds, so that no new key goes unseen
			f.Maps, f.RaiseFloors, f.RaiseWhere, f.SeaRise, f.FlowFactor = nil, 0, nil, 0, nil
			f.DamageBegins, f.RemoveWhere, f.ValueFactor, f.ValueWhere = nil, nil, nil, nil
			return f.changes()
		}},
		{MapsChange, func(f scenarioFile) any { return []any{f.Maps, f.DamageBegins} }},
		{FloorsChange, func(f scenarioFile) any { return fmt.Sprint(f.RaiseFloors, f.RaiseWhere) }},
		{BuildingsChange, func(f scenarioFile) any { return fmt.Sprint(f.RemoveWhere) }},
		{ValuesChange, func(f scenarioFile) any { return []any{f.ValueFactor, fmt.Sprint(f.ValueWhere)} }},
		{SeaChange, func(f scenarioFile) any { return f.SeaRise }},
		{FlowsChange, func(f scenarioFile) any { return fmt.Sprint(f.FlowFactor) }}, // 2 and 2.0 are one factor
	} {
		if !reflect.DeepEqual(kind.keys(f), kind.keys(other)) {
			kinds = append(kinds, kind.name)
		}
	}
	return kinds
}

// compareScenarios finds what each scenario is compared with, and how it differs from that.
func (l *loader) compareScenarios() error {
	files := l.file.allScenarios()
	for i := 1; i < len(files); i++ {
		f, s := files[i], &l.Scenarios[i]
		if f.Against != "" {
			s.Against = slices.IndexFunc(files[:i], func(other scenarioFile) bool { return strings.EqualFold(other.Name, f.Against) })
		}
		if s.Against < 0 {
			return fmt.Errorf("scenario %q: against is %q, but must be %q or the name of a scenario that comes before it", f.Name, f.Against, Baseline)
		}
		s.Differences = f.differencesFrom(files[s.Against])
	}
	return nil
}
