package study

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/layer"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

const (
	// maxValue keeps a building's cents exact as an f64.
	maxValue = 1e13
	// maxValueStep is the most that a building may be worth of the next dearest of its type, among many.
	maxValueStep, manyBuildings = 100, 10
	// In metres: a first floor lies between a basement's and a tall pier's, and damage begins within a building's height of it.
	minFloor, maxFloor = -2.5, 25
	minOnset, maxOnset = -25, 10
)

// Building is what reports say of a building.
type Building struct {
	ID, Occupancy       string
	X, Y                float64 // in the terrain's coordinates
	Longitude, Latitude float64 // in WGS 84; NaN if nothing gives them
	Value               float64 // structure and contents
	Category            int     // among the study's
}

func (l *loader) buildings() error {
	f := l.file.Buildings
	t, err := l.folder.layer("buildings.file", f.File, f.Layer, cmp.Or(f.Columns["val_struct"], "val_struct"))
	if err != nil {
		return err
	}
	if err := cmp.Or(l.nameColumns(t.Table), l.checkNamedColumns(t)); err != nil {
		return err
	}
	if t.Len() == 0 {
		return fmt.Errorf("%s: no buildings", t.Name())
	}
	l.inventory = &columns{Table: t.Table}
	l.noteUnread(t.Table)
	l.Buildings = make([]Building, t.Len())
	l.baseline.Portfolio.Buildings = make([]damage.Building, t.Len())
	locate := func(c *columns) error { return l.locate(c, t, l.Frame.Bounds()) }
	water := l.ground
	if l.file.Maps != nil {
		water = l.onMaps
	}
	for _, step := range []func(*columns) error{l.identify, locate, water, l.openCurves, l.appraise, l.classify, l.checkValues, l.priceContents, l.categorise} {
		if err := step(l.inventory); err != nil {
			return err
		}
	}
	return nil
}

// nameColumns gives the inventory the columns that the study file says it has.
func (l *loader) nameColumns(t *table.Table) error {
	f := l.file.Buildings
	known := []string{"id", "occtype", "category", "found_ht", "begDamDep", "val_struct", "val_cont", "ground_ft", "ground_m", "x", "y", "x_ft", "y_ft", "x_m", "y_m", "longitude", "latitude"}
	for _, name := range slices.Sorted(maps.Keys(f.Columns)) {
		if !slices.Contains(known, name) {
			return fmt.Errorf("buildings.columns has the key %q, but each must be one of %s", name, strings.Join(known, ", "))
		}
	}
	if err := t.Alias(f.Columns); err != nil {
		return err
	}
	if hideUnnamedPlaces(t, f.Columns); f.Occtype == "" {
		return nil
	}
	if t.Has("occtype") {
		return fmt.Errorf("buildings.occtype is for a table without that column, and %s has it", t.Name())
	}
	t.AddColumn("occtype", func([]string) string { return f.Occtype })
	return nil
}

func (l *loader) identify(c *columns) error {
	column := "id"
	for _, other := range []string{"fd_id", layer.IDColumn} {
		if !c.Has(column) && c.Has(other) {
			column = other
		}
	}
	ids, rows := c.texts(column), make(map[uint64]int, c.Len())
	// Programs that hold all numbers as floats save the whole column as 1.0, 2.0, and that must change no draw.
	decoration := ".0"
	if slices.ContainsFunc(ids, func(id string) bool { return !strings.HasSuffix(id, decoration) }) {
		decoration = ""
	}
	for row, id := range ids {
		if id == "" {
			return c.Errorf(row, "%s is empty", column)
		}
		number := idNumber(strings.TrimSuffix(id, decoration))
		if first, repeated := rows[number]; repeated {
			return c.Errorf(row, "%s %q repeats %q of %s; each building needs its own, in a column id", column, id, l.Buildings[first].ID, c.Place(first))
		}
		rows[number] = row
		l.Buildings[row].ID, l.baseline.Portfolio.Buildings[row].ID = id, number
	}
	return c.err
}

// idNumber returns the number that a building's draws follow. Ids are text: a whole number
// in its shortest spelling is itself, and any other id, such as 007 or 7.0, is hashed
// into the upper half of the range, where a million ids clash once in 70,000
// portfolios, and are then refused as repeats.
func idNumber(id string) uint64 {
	const half = chance.IDBits - 1
	if number, err := strconv.ParseUint(id, 10, half); err == nil && strconv.FormatUint(number, 10) == id {
		return number
	}
	hash := sha256.Sum256([]byte(id))
	return binary.BigEndian.Uint64(hash[:])>>(64-half) | 1<<half
}

// appraise reads each building's floor and values.
func (l *loader) appraise(c *columns) error {
	unit, err := lengthUnit("buildings.height_unit", l.file.Buildings.HeightUnit)
	if err != nil {
		return err
	}
	if unit.Name == "ft" {
		c.DropFootMarks("found_ht")
		c.DropFootMarks("begDamDep")
	}
	floors := converted(c.numbers("found_ht", unit.about(minFloor), unit.about(maxFloor)), unit, metre)
	onsets := converted(c.optional("begDamDep", unit.about(minOnset), unit.about(maxOnset)), unit, metre)
	structures := c.numbers("val_struct", 0, maxValue)
	contents := l.readContents(c, structures)
	if c.err != nil {
		return c.err
	}
	for row := range l.Buildings {
		b := &l.baseline.Portfolio.Buildings[row]
		b.Floor, b.Onset = floors[row], orElse(onsets[row], -maxHeight)
		b.Structure, b.Contents = 100*structures[row], 100*contents[row]
		l.Buildings[row].Value = structures[row] + contents[row]
	}
	return nil
}

// classify gives each building its occupancy. Only those in use enter the portfolio.
func (l *loader) classify(c *columns) error {
	curves, err := l.readCurves()
	if err != nil {
		return err
	}
	kinds, err := l.readErrors(curves)
	if err != nil {
		return err
	}
	portfolio, used := &l.baseline.Portfolio, map[string]int{}
	for row, written := range c.texts("occtype") {
		name, b := strings.ToUpper(written), &portfolio.Buildings[row]
		switch kind := curves[name]; {
		case kind == nil || b.Structure > 0 && len(kind.Structure.Points) == 0:
			return c.Errorf(row, "occtype %q has no structure curve in %s", written, l.file.Buildings.Curves)
		case b.Contents > 0 && len(kind.Contents.Points) == 0:
			return c.Errorf(row, "occtype %q has no contents curve in %s", written, l.file.Buildings.Curves)
		case kinds[name] == nil:
			return c.Errorf(row, "occtype %q has no row in %s", written, l.file.Buildings.Occupancy)
		}
		if _, ok := used[name]; !ok {
			used[name], portfolio.Occupancies = len(used), append(portfolio.Occupancies, *kinds[name])
		}
		b.Occupancy, l.Buildings[row].Occupancy = used[name], name
	}
	return c.err
}

// categorise groups the buildings for their totals. No loss depends on that, so it passes over a column that cannot serve.
func (l *loader) categorise(c *columns) error {
	const mostCategories = 200
	for _, column := range []string{"category", "st_damcat", "occtype"} {
		names, err := c.Texts(column)
		numbers := map[string]int{}
		l.Categories = nil
		for row, name := range names {
			key := strings.ToUpper(name)
			if _, known := numbers[key]; !known {
				numbers[key], l.Categories = len(numbers), append(l.Categories, cmp.Or(name, "(none)"))
			}
			l.Buildings[row].Category = numbers[key]
		}
		if err == nil && len(numbers) <= mostCategories {
			break
		}
	}
	return nil
}

// checkValues refuses a value that is a marker, or out of all proportion to those of its type.
func (l *loader) checkValues(c *columns) error {
	buildings := l.baseline.Portfolio.Buildings
	for _, column := range []string{"val_struct", "val_cont"} {
		values, byType := c.optional(column, 0, maxValue), make([][]int, len(l.baseline.Portfolio.Occupancies))
		for row, value := range values {
			if isAllNines(value, 7) {
				return c.Errorf(row, "%s %.0f looks like a marker for missing data", column, value)
			}
			if kind := buildings[row].Occupancy; value > 0 {
				byType[kind] = append(byType[kind], row)
			}
		}
		for _, rows := range byType {
			slices.SortStableFunc(rows, func(a, b int) int { return cmp.Compare(values[a], values[b]) })
			for i := max(len(rows)/2+1, manyBuildings); i < len(rows); i++ {
				if value, next := values[rows[i]], values[rows[i-1]]; value > maxValueStep*next {
					return c.Errorf(rows[i], "%s %.0f is more than %d times the next highest of its type, %.0f; if it is right, give the building an occtype of its own",
						column, value, maxValueStep, next)
				}
			}
		}
	}
	return nil
}
