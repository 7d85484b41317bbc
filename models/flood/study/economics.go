package study

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
)

const (
	// maxDiscountRate refuses a share that was meant as a percentage, and maxEconomicPeriod a date.
	maxDiscountRate, maxEconomicPeriod = 0.3, 500
	maxCost                            = 1e15
)

type economicsFile struct {
	DiscountRate *float64 `toml:"discount_rate"`
	Period       int      `toml:"period"`
}

// Economics is how a study weighs its measures' costs against their savings.
type Economics struct {
	DiscountRate float64 `json:"discount_rate"`
	Period       int     `json:"period"` // years
}

// Annuity returns the present value of 1 at the end of each year of the period.
func (e *Economics) Annuity() (sum float64) {
	factor := 1.0
	for range e.Period {
		factor /= 1 + e.DiscountRate
		sum += factor
	}
	return sum
}

// Cost is that of all a scenario's changes: at the start, and in each year.
type Cost struct{ First, Annual float64 }

// PresentValue returns that of a cost, which may be nil.
func (e *Economics) PresentValue(c *Cost) float64 {
	if c == nil {
		return 0
	}
	return c.First + float64(c.Annual*e.Annuity())
}

// economics must follow compareScenarios.
func (l *loader) economics() error {
	if f := l.file.Economics; f != nil {
		if f.DiscountRate == nil || f.Period == 0 {
			return errors.New("give economics.discount_rate, such as 0.03 for 3% a year, and economics.period, such as 50 years")
		}
		l.Economics = &Economics{*f.DiscountRate, f.Period}
		if err := checkBounds(
			bound{"economics.discount_rate, which is 0.03 for 3%,", *f.DiscountRate, 0, maxDiscountRate},
			bound{"economics.period", float64(f.Period), 1, maxEconomicPeriod},
		); err != nil {
			return err
		}
	}
	files := l.file.allScenarios()
	for i := 1; i < len(files); i++ {
		s := &l.Scenarios[i]
		s.Without = s.Against
		if f := files[i]; f.Cost != nil || f.AnnualCost != nil {
			if err := l.addCost(files, i); err != nil {
				return fmt.Errorf("scenario %q: %w", f.Name, err)
			}
		}
		s.IsMeasure = s.Cost != nil || !slices.ContainsFunc(s.Differences, func(kind string) bool { return kind == SeaChange || kind == FlowsChange || kind == ValuesChange })
	}
	return nil
}

func (l *loader) addCost(files []scenarioFile, index int) error {
	if l.Economics == nil {
		return errors.New("it has a cost, which needs [economics], with a discount_rate and a period")
	}
	f, s := files[index], &l.Scenarios[index]
	s.Cost = &Cost{*cmp.Or(f.Cost, new(0.0)), *cmp.Or(f.AnnualCost, new(0.0))}
	rival := &l.Scenarios[s.Against]
	if rival.Cost != nil {
		s.Without = rival.Without
	}
	if err := cmp.Or(
		checkBounds(bound{"cost", s.Cost.First, 0, maxCost}, bound{"annual_cost", s.Cost.Annual, 0, maxCost}, bound{"cost plus annual_cost", s.Cost.First + s.Cost.Annual, 0.01, 2 * maxCost}),
		f.checkUndoesNothing(files[s.Without]), f.checkKeepsTheClimate(files[s.Without]),
	); err != nil {
		return err
	}
	if l.Economics.PresentValue(s.Cost) <= l.Economics.PresentValue(rival.Cost) && len(s.Differences) > 0 && f.includes(files[s.Against]) {
		return fmt.Errorf("it has all the changes of %s and more, yet costs no more; give the whole cost of its changes, since that of %[1]s is taken off it", rival.Name)
	}
	return nil
}

// checkUndoesNothing refuses a measure that would be credited with undoing a change, such as a town's growth, only because it does not repeat it.
func (f scenarioFile) checkUndoesNothing(without scenarioFile) error {
	own := reflect.ValueOf(f)
	without.RaiseWhere, without.ValueWhere = nil, nil // all buildings take in those
	for field, value := range reflect.ValueOf(without.changes()).Fields() {
		if !value.IsZero() && own.FieldByIndex(field.Index).IsZero() {
			return fmt.Errorf("%s has the key %s, and a scenario takes no changes from the one that it is against; give this one that key too, "+
				"or undoing it would count as the measure's work. If the two are rival measures, give %[1]s a cost", without.Name, field.Tag.Get("toml"))
		}
	}
	return nil
}

// checkKeepsTheClimate refuses a measure that would be charged with what nobody buys.
// It allows lower flows by themselves, as from a reservoir upstream, and lower values, as by moving goods upstairs.
func (f scenarioFile) checkKeepsTheClimate(without scenarioFile) error {
	kinds := f.differencesFrom(without)
	for _, kind := range kinds {
		isGrowth := kind == ValuesChange && f.ValueFactor != nil && *f.ValueFactor > 1
		if kind == SeaChange || kind == FlowsChange && len(kinds) > 1 || isGrowth {
			return fmt.Errorf("it has a cost, and differs from %s in %s, which no measure buys; set it against a scenario that has that change without the measure", without.Name, kind)
		}
	}
	return nil
}

// includes reports whether a scenario makes every change that another does.
func (f scenarioFile) includes(other scenarioFile) bool {
	if other.RaiseFloors != 0 && other.RaiseWhere == nil && f.RaiseWhere != nil || other.ValueFactor != nil && other.ValueWhere == nil && f.ValueWhere != nil {
		return false
	}
	own := reflect.ValueOf(f)
	for field, theirs := range reflect.ValueOf(other.changes()).Fields() {
		mine := own.FieldByIndex(field.Index)
		if mine.Kind() == reflect.Slice && mine.Len() > theirs.Len() { // further levees or culverts
			mine = mine.Slice(0, theirs.Len())
		}
		if !theirs.IsZero() && !reflect.DeepEqual(mine.Interface(), theirs.Interface()) {
			return false
		}
	}
	return true
}
