package study

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/units"
)

const (
	firstYear, lastYear = 1900, 2500
	// maxDiscountRate refuses a share that was meant as a percentage.
	maxDiscountRate, maxEconomicPeriod = 0.3, 500
	maxCost                            = 1e15
)

type economicsFile struct {
	DiscountRate *float64 `toml:"discount_rate"`
	Period       int      `toml:"period"`
	Year         int      `toml:"year"`
}

// appraisalFile is the keys of a scenario that change no loss.
type appraisalFile struct {
	Year       int      `toml:"year"`
	Cost       *float64 `toml:"cost"`
	AnnualCost *float64 `toml:"annual_cost"`
	Built      int      `toml:"built"`
	Measure    string   `toml:"measure"`
}

// Economics is how a study weighs its measures' costs against their savings.
type Economics struct {
	DiscountRate float64 `json:"discount_rate"`
	// Period is how many years count, from the baseline's Year on.
	Period   int       `json:"period"`
	Year     int       `json:"year,omitempty"`
	Measures []Measure `json:"-"`
}

// Measure is a scenario with a cost.
type Measure struct {
	Name             string
	Cost, AnnualCost float64
	Built            int // the year at whose start it is paid for, and begins to save
	// Stages has that scenario, and any that show the same measure in other years, the earliest first.
	Stages []Stage
}

// Stage is the index of a scenario, and the year whose climate and buildings it has.
type Stage struct{ Scenario, Year int }

// economics must follow compareScenarios.
func (l *loader) economics() error {
	f := l.file.Economics
	if f == nil {
		if at := slices.IndexFunc(l.file.Scenarios, func(f scenarioFile) bool { return f.appraisalFile != appraisalFile{} }); at >= 0 {
			return fmt.Errorf("scenario %q has a year or a cost, which needs [economics], with a discount_rate and a period", l.file.Scenarios[at].Name)
		}
		return nil
	}
	if f.DiscountRate == nil {
		return errors.New("give economics.discount_rate, such as 0.03 for 3% a year")
	}
	if err := cmp.Or(
		units.Within("economics.discount_rate, which is 0.03 for 3%,", *f.DiscountRate, 0, maxDiscountRate),
		units.Within("economics.period", float64(f.Period), 1, maxEconomicPeriod),
		units.Within("economics.year", float64(cmp.Or(f.Year, firstYear)), firstYear, lastYear),
	); err != nil {
		return err
	}
	l.Economics, l.Scenarios[0].Year = &Economics{DiscountRate: *f.DiscountRate, Period: f.Period, Year: f.Year}, f.Year
	for i, f := range l.file.Scenarios {
		if err := cmp.Or(l.date(f.appraisalFile, &l.Scenarios[i+1]), l.addMeasure(f.appraisalFile, i+1)); err != nil {
			return fmt.Errorf("scenario %q: %w", f.Name, err)
		}
	}
	return nil
}

func (l *loader) date(f appraisalFile, s *Scenario) error {
	if l.Economics.Year == 0 && (f.Year != 0 || f.Built != 0) {
		return errors.New("it names a year, so give economics.year, which is that of the baseline")
	}
	if s.Year = cmp.Or(f.Year, l.Scenarios[s.Against].Year); s.Year != l.Economics.Year {
		s.Changes = append(s.Changes, fmt.Sprint("in the year ", s.Year))
	}
	return units.Within("year", float64(cmp.Or(f.Year, firstYear)), firstYear, lastYear)
}

func (l *loader) addMeasure(f appraisalFile, index int) error {
	e, s := l.Economics, &l.Scenarios[index]
	hasCost, stage := f.Cost != nil || f.AnnualCost != nil, Stage{index, s.Year}
	switch {
	case hasCost && f.Measure != "":
		return fmt.Errorf("it shows the measure %q in another year, so give the costs only in that scenario", f.Measure)
	case !hasCost && f.Built != 0:
		return errors.New("built belongs in the scenario that has the measure's cost")
	case f.Measure != "":
		return cmp.Or(l.checkIsOnlyAMeasure(s), l.checkKeepsItsSetting(index), e.addStage(f.Measure, stage))
	case !hasCost:
		return nil
	}
	m := Measure{s.Name, *cmp.Or(f.Cost, new(0.0)), *cmp.Or(f.AnnualCost, new(0.0)), cmp.Or(f.Built, e.Year), []Stage{stage}}
	e.Measures = append(e.Measures, m)
	return cmp.Or(l.checkIsOnlyAMeasure(s), l.checkKeepsItsSetting(index), cmp.Or(
		units.Within("cost", m.Cost, 0, maxCost), units.Within("annual_cost", m.AnnualCost, 0, maxCost), units.Within("cost plus annual_cost", m.Cost+m.AnnualCost, 0.01, maxCost),
		units.Within("built", float64(m.Built), float64(e.Year), float64(e.Year+e.Period-1)),
	))
}

// checkIsOnlyAMeasure refuses a difference that would charge a measure with the climate's change, or credit it with that.
func (l *loader) checkIsOnlyAMeasure(s *Scenario) error {
	against := &l.Scenarios[s.Against]
	if s.Year != against.Year {
		return fmt.Errorf("it is a measure in %d, and is against %s, which is of %d; set it against a scenario of its own year without the measure, "+
			"or if you mean the year in which it is built, use the key built", s.Year, against.Name, against.Year)
	}
	for _, kind := range s.Differences {
		// Lower flows alone may be a reservoir upstream, and other grids may show the same wall in another model.
		isWeather := kind == RainChange || kind == FlowsChange || kind == StormsChange && len(s.Catalogue.Solved()) == len(s.Catalogue.Storms)
		if kind == SeaChange || isWeather && len(s.Differences) > 1 {
			return fmt.Errorf("it differs from %s in %s, which no measure buys; set it against a scenario with the same climate", against.Name, kind)
		}
	}
	return nil
}

// checkKeepsItsSetting refuses a measure that would be credited with undoing a change, such as a town's growth, only because it
// does not repeat it. It may be against another measure, whose own changes it replaces.
func (l *loader) checkKeepsItsSetting(index int) error {
	files, setting := l.file.Scenarios, l.Scenarios[index].Against
	for setting > 0 && files[setting-1].isMeasure() {
		setting = l.Scenarios[setting].Against
	}
	if setting == 0 {
		return nil
	}
	own, theirs := reflect.ValueOf(files[index-1]), files[setting-1]
	theirs.RaiseWhere, theirs.ValueWhere, theirs.appraisalFile = nil, nil, appraisalFile{}
	for field, value := range reflect.ValueOf(theirs).Fields() {
		if !value.IsZero() && own.FieldByIndex(field.Index).IsZero() {
			return fmt.Errorf("%s has the key %s, and a scenario takes no changes from the one that it is against; give this one that key too, or undoing it would count as the measure's work",
				theirs.Name, field.Tag.Get("toml"))
		}
	}
	return nil
}

func (f appraisalFile) isMeasure() bool {
	return f.Cost != nil || f.AnnualCost != nil || f.Measure != ""
}

func (e *Economics) addStage(measure string, stage Stage) error {
	at := slices.IndexFunc(e.Measures, func(m Measure) bool { return strings.EqualFold(m.Name, measure) })
	if at < 0 {
		return fmt.Errorf("measure is %q, but must name an earlier scenario that has a cost", measure)
	}
	m := &e.Measures[at]
	place, repeated := slices.BinarySearchFunc(m.Stages, stage, func(a, b Stage) int { return a.Year - b.Year })
	if repeated {
		return fmt.Errorf("another scenario shows the measure %q in the same year; set this one against a scenario with another year", measure)
	}
	m.Stages = slices.Insert(m.Stages, place, stage)
	return nil
}
