package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/study/works"
	"github.com/tidepool-compute/tidepool/models/flood/table"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// All scenarios have one list of buildings, so that their results line up. It has the baseline's first, and then those that
// only some scenario's table adds. Where a building does not stand, it is worth nothing.

const (
	maxValueFactor = 100
	// A building is the same in two tables if rounding explains how far apart they put it, and its ground. Both are in metres.
	samePlace, sameGround = 1, 0.01
)

// An exposure is a table of buildings with its curves.
type exposure struct {
	table     *table.Reader
	portfolio damage.Portfolio
	rows      []int // each building's among the study's
	off       *OffTerrain
	offMaps   int
}

// exposureFiles are a scenario's own buildings and curves. Both are empty for the baseline's.
type exposureFiles struct{ buildings, curves string }

// otherBuildings reads the buildings and curves that scenarios have of their own.
func (l *loader) otherBuildings() error {
	rows, baseline := make(map[uint64]int, len(l.Buildings)), &exposure{table: l.inventory, rows: make([]int, len(l.Buildings))}
	for row, b := range l.baseline.Portfolio.Buildings {
		rows[b.ID], baseline.rows[row] = row, row
	}
	l.exposures = map[exposureFiles]*exposure{{}: baseline}
	for _, f := range l.file.Scenarios[:min(len(l.file.Scenarios), maxScenarios)] {
		files := exposureFiles{f.Buildings, f.Curves}
		if l.exposures[files] != nil {
			continue
		}
		own := l.withFiles(files)
		err := own.buildings()
		if err == nil {
			l.exposures[files], err = l.join(own, rows)
		}
		if err != nil {
			return fmt.Errorf("scenario %q: %w", f.Name, err)
		}
	}
	return nil
}

// withFiles returns a loader that is ready to read other buildings onto the same ground.
func (l *loader) withFiles(files exposureFiles) *loader {
	own := l.clone()
	own.baseline.Portfolio, own.baseline.Maps, own.OffMaps, own.OffTerrain, own.Unread = damage.Portfolio{}, nil, 0, nil, nil
	f := &own.file.Buildings
	f.File, f.Curves, f.baselineCurves = cmp.Or(files.buildings, f.File), cmp.Or(files.curves, f.Curves), f.Curves
	return own
}

// join adds to the study's buildings those that only another loader has. rows has each one's place by its number.
func (l *loader) join(own *loader, rows map[uint64]int) (*exposure, error) {
	e := &exposure{table: own.inventory, portfolio: own.baseline.Portfolio, off: own.OffTerrain, offMaps: own.OffMaps}
	var added []int
	for i, b := range e.portfolio.Buildings {
		row, known := rows[b.ID]
		if !known {
			row, added = len(l.Buildings), append(added, i)
			rows[b.ID] = row
			l.addBuilding(own, i)
		} else if !l.standsAs(row, own, i) {
			return nil, own.inventory.Errorf(i, "building %q has another place or ground in %s %s; give a building that moves a new id",
				own.Buildings[i].ID, l.inventory.Name(), l.inventory.Place(row))
		}
		e.rows = append(e.rows, row)
	}
	l.inventory.AddFrom(own.inventory.Table, added)
	for _, column := range own.Unread {
		if !slices.Contains(l.Unread, column) {
			l.Unread = append(l.Unread, column)
		}
	}
	return e, nil
}

func (l *loader) standsAs(row int, own *loader, ownRow int) bool {
	a, b := l.Buildings[row], own.Buildings[ownRow]
	ground := func(l *loader, row int) float64 {
		if plots := l.baseline.Site.Plots; plots != nil {
			return plots[row].Ground
		} else if l.grounds.metres != nil {
			return table.OrElse(l.grounds.metres[row], units.MaxElevation)
		}
		return 0
	}
	return l.Length.ToSI(works.Point{X: a.X, Y: a.Y}.Distance(works.Point{X: b.X, Y: b.Y})) <= samePlace && math.Abs(ground(l, row)-ground(own, ownRow)) <= sameGround
}

func (l *loader) addBuilding(own *loader, row int) {
	b, baseline := own.Buildings[row], &l.baseline
	b.Value = 0
	l.Buildings, l.AddedBuildings = append(l.Buildings, b), l.AddedBuildings+1
	baseline.Portfolio.Buildings = append(baseline.Portfolio.Buildings, damage.Building{ID: own.baseline.Portfolio.Buildings[row].ID})
	if l.grounds.metres != nil {
		l.grounds.metres = append(l.grounds.metres, own.grounds.metres[row])
	}
	if baseline.Maps == nil {
		baseline.Site.Plots = append(baseline.Site.Plots, own.baseline.Site.Plots[row])
		return
	}
	for i, flood := range own.baseline.Maps.Floods {
		baseline.Maps.Floods[i].Depths = append(baseline.Maps.Floods[i].Depths, flood.Depths[row])
	}
}

// replaceBuildings must come before any other change to them.
func (l *loader) replaceBuildings(f scenarioFile, s *Scenario) error {
	if f.Buildings == "" && f.Curves == "" {
		return nil
	}
	e, buildings := l.exposures[exposureFiles{f.Buildings, f.Curves}], make([]damage.Building, len(l.Buildings))
	for row := range buildings {
		buildings[row].ID = s.Portfolio.Buildings[row].ID
	}
	for i, row := range e.rows {
		buildings[row] = e.portfolio.Buildings[i]
	}
	s.Portfolio.Occupancies, s.Portfolio.Buildings = e.portfolio.Occupancies, buildings
	if f.Buildings != "" {
		change := fmt.Sprintf("%s buildings from %s", humanize.Comma(int64(len(e.rows))), f.Buildings)
		if e.off != nil {
			change += fmt.Sprintf(", without the %s that lie off the %s", humanize.Comma(int64(len(e.off.IDs))), l.gridKey())
		}
		if e.offMaps > 0 {
			change += fmt.Sprintf(", with %s beyond the maps and so always dry", humanize.Comma(int64(e.offMaps)))
		}
		s.Changes = append(s.Changes, change)
		s.noteValues()
	}
	if f.Curves != "" {
		s.Changes = append(s.Changes, "curves from "+f.Curves)
	}
	return nil
}

// StandingBuildings returns how many the baseline has.
func (s *Study) StandingBuildings() int { return len(s.Buildings) - s.AddedBuildings }

// FirstWith returns the baseline, or for a building that it lacks, the first scenario which puts that on the baseline's ground.
// So one that stands on new land is not taken to stand in the old water.
func (s *Study) FirstWith(row int) *Scenario {
	baseline := &s.Scenarios[0]
	for i := 1; i < len(s.Scenarios) && row >= s.StandingBuildings(); i++ {
		if other := &s.Scenarios[i]; other.Values != nil && other.Values[row] > 0 && other.Site.Plots[row].Ground <= baseline.Site.Plots[row].Ground {
			return other
		}
	}
	return baseline
}

func (s *Scenario) noteValues() {
	s.Values = make([]float64, len(s.Portfolio.Buildings))
	for row, b := range s.Portfolio.Buildings {
		s.Values[row] = (b.Structure + b.Contents) / 100
	}
}

// changeBuildings changes those of a scenario's that match a filter in its own table, and says how many they are.
func (l *loader) changeBuildings(f scenarioFile, s *Scenario, where map[string]any, change func(*damage.Building)) (count string, err error) {
	e := l.exposures[exposureFiles{f.Buildings, f.Curves}]
	chosen, err := e.table.Matches(asText(where))
	if err != nil {
		return "", err
	}
	buildings, changed := slices.Clone(s.Portfolio.Buildings), int64(0)
	for i, row := range e.rows {
		if chosen[i] {
			change(&buildings[row])
			changed++
		}
	}
	if s.Portfolio.Buildings = buildings; changed == 0 {
		return "", errors.New("only another scenario has the buildings that it chooses; give it the same key buildings")
	}
	return humanize.Comma(changed), nil
}

func (l *loader) scaleValues(f scenarioFile, s *Scenario) error {
	if f.ValueFactor == nil && f.ValueWhere == nil {
		return nil
	}
	factor := *cmp.Or(f.ValueFactor, new(0.0))
	count, err := l.changeBuildings(f, s, f.ValueWhere, func(b *damage.Building) { b.Structure, b.Contents = factor*b.Structure, factor*b.Contents })
	s.Changes = append(s.Changes, fmt.Sprintf("the values of %s buildings × %v", count, factor))
	s.noteValues()
	return cmp.Or(units.Within("value_factor", factor, 1.0/maxValueFactor, maxValueFactor), err)
}

func (l *loader) removeBuildings(f scenarioFile, s *Scenario) error {
	if f.RemoveWhere == nil {
		return nil
	}
	count, err := l.changeBuildings(f, s, f.RemoveWhere, func(b *damage.Building) { b.Structure, b.Contents = 0, 0 })
	s.Changes = append(s.Changes, count+" buildings removed")
	s.noteValues()
	return err
}

// mostCents returns at least what the buildings of any one scenario are worth.
func (l *loader) mostCents() (most float64) {
	for _, f := range append([]scenarioFile{{}}, l.file.Scenarios...) {
		buildings, cents := l.baseline.Portfolio.Buildings, 0.0
		if e := l.exposures[exposureFiles{f.Buildings, f.Curves}]; e != nil && f.Buildings != "" {
			buildings = e.portfolio.Buildings
		}
		for _, b := range buildings {
			cents += b.Structure + b.Contents
		}
		if factor := f.ValueFactor; factor != nil && *factor > 1 {
			cents *= min(*factor, maxValueFactor)
		}
		most = max(most, cents)
	}
	return most
}
