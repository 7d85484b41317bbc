package study

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
)

// A scenario's changes to its buildings leave their places alone, so it needs no flood of its own.

// maxValueFactor refuses a factor that was meant as a percentage.
const maxValueFactor = 20

// ValueFactor returns what the scenario multiplies a building's values by. It is zero for one that is removed.
func (s *Scenario) ValueFactor(row int) float64 {
	if s.valueFactors == nil {
		return 1
	}
	return s.valueFactors[row]
}

// changeBuildings changes a scenario's own copy of those that a key chooses, and returns how many they are.
func (l *loader) changeBuildings(s *Scenario, key string, where choice, change func(row int, b *damage.Building)) (int, error) {
	chosen, err := l.choose(key, where)
	s.Portfolio.Buildings = slices.Clone(s.Portfolio.Buildings)
	for row, isChosen := range chosen {
		if isChosen {
			change(row, &s.Portfolio.Buildings[row])
		}
	}
	return countOf(chosen), err
}

func (l *loader) raiseFloors(f scenarioFile, s *Scenario) error {
	if f.RaiseFloors == 0 && f.RaiseWhere == nil {
		return nil
	}
	unit, err := lengthUnit("raise_floors", cmp.Or(l.file.Terrain.ElevationUnit, l.file.Terrain.Unit, l.file.Buildings.HeightUnit))
	if err != nil {
		return err
	}
	if err := checkBounds(bound{"raise_floors", f.RaiseFloors, 0.001, unit.widened(maxHeight)}); err != nil {
		return err
	}
	count, err := l.changeBuildings(s, "raise_where", f.RaiseWhere, func(_ int, b *damage.Building) { b.Floor += unit.toSI(f.RaiseFloors) })
	s.Changes = append(s.Changes, fmt.Sprintf("%s floors raised by %v %s", humanize.Comma(int64(count)), f.RaiseFloors, unit.Name))
	return err
}

// multiplyValues says how many buildings it has changed.
func (l *loader) multiplyValues(s *Scenario, key string, where choice, factor float64) (string, error) {
	if s.valueFactors == nil {
		s.valueFactors = slices.Repeat([]float64{1}, len(l.Buildings))
	}
	count, err := l.changeBuildings(s, key, where, func(row int, b *damage.Building) {
		b.Structure, b.Contents, s.valueFactors[row] = factor*b.Structure, factor*b.Contents, factor*s.valueFactors[row]
	})
	return english.Plural(count, "building", ""), err
}

func (l *loader) scaleValues(f scenarioFile, s *Scenario) error {
	if f.ValueFactor == nil && f.ValueWhere == nil {
		return nil
	}
	if f.ValueFactor == nil || *f.ValueFactor == 0 {
		return errors.New("give a value_factor above 0, such as 1.2 for a fifth more; to take buildings away, use remove_where")
	}
	if err := checkBounds(bound{"value_factor, which is 1.2 for a fifth more,", *f.ValueFactor, 0.001, maxValueFactor}); err != nil {
		return err
	}
	changed, err := l.multiplyValues(s, "value_where", f.ValueWhere, *f.ValueFactor)
	s.Changes = append(s.Changes, fmt.Sprintf("the values of %s × %v", changed, *f.ValueFactor))
	return err
}

func (l *loader) removeBuildings(f scenarioFile, s *Scenario) error {
	if f.RemoveWhere == nil {
		return nil
	}
	if len(f.RemoveWhere) == 0 {
		return errors.New("remove_where is empty, so it would remove every building")
	}
	removed, err := l.multiplyValues(s, "remove_where", f.RemoveWhere, 0)
	s.Changes = append(s.Changes, removed+" bought out and removed")
	return err
}

// mostValueFactor returns at least what any scenario multiplies the whole value by.
func (f *File) mostValueFactor() float64 {
	most := 1.0
	for _, s := range f.Scenarios {
		if s.ValueFactor != nil && *s.ValueFactor > most {
			most = min(*s.ValueFactor, maxValueFactor)
		}
	}
	return most
}
