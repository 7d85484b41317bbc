package curvefile

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// In HEC-FDA's file, each row has a type's name, its description, its category, a parameter, and then that parameter's values:
//
//	Stage        the depths of the curves below it
//	S, C         the percent of the structure and of the contents that is lost at each; O and A are for other things and cars
//	SN, CN       their standard deviations
//	STL, STU, …  their triangular limits
//	Struct       errors, in groups of four cells: of the first floor, of the structure's value, and then of ratios to that
//
// A file of a whole study has other sections too, each under a header of its own.
const parameterColumn, cellsInGroup = 3, 4

// missing stands for an empty number.
const missing = -901

func isFDAHeader(line string) bool {
	const first = "occ_name"
	line = strings.TrimLeft(line, `" `)
	return strings.EqualFold(line[:min(len(line), len(first))], first) && strings.Contains(strings.ToLower(line), "parameter")
}

// An fdaRow is a parameter's values.
type fdaRow struct {
	line           int
	values, depths []string
}

// An fdaType has its rows by their parameter, in upper case.
type fdaType struct {
	name string
	rows map[string]fdaRow
}

// ReadFDA takes the unit of the file's depths, which it does not state.
func ReadFDA(name string, text []byte, unit string, wanted func(kind string) bool, withErrors bool) (Tables, error) {
	types, err := readFDATypes(string(text), wanted)
	t := Tables{Curves: newCurves(name, unit), IsForeign: true, Ratios: map[string]float64{}}
	if withErrors {
		t.Occupancy = table.Made(name, "occtype", "first_floor_sd_"+unit, "value_minus_pct", "value_plus_pct")
	}
	for _, kind := range types {
		if err = cmp.Or(err, kind.addCurve(t.Curves, "S", "structure", ""), kind.addContents(&t)); withErrors {
			err = cmp.Or(err, kind.addErrors(t.Occupancy))
		}
	}
	if err != nil {
		return Tables{}, fmt.Errorf("%s %w", name, err)
	}
	return t, nil
}

func readFDATypes(text string, wanted func(string) bool) (types []*fdaType, err error) {
	byName, separator := map[string]*fdaType{}, rune(0) // which is zero outside the section
	for i, line := range strings.Split(text, "\n") {
		if isFDAHeader(line) {
			separator = rune(line[max(strings.IndexAny(line, "\t,;"), 0)])
			continue
		}
		if separator == 0 || strings.Trim(line, "\t,; ") == "" {
			continue
		}
		cells, err := fdaCells(line, separator)
		switch {
		case err != nil:
			return nil, fmt.Errorf("row %d: %w", i+1, err)
		case strings.HasSuffix(strings.ToLower(cells[0]), "_name"):
			separator = 0
			continue
		case cells[0] == "" && len(cells) > parameterColumn:
			return nil, fmt.Errorf("row %d: Occ_Name is empty", i+1)
		case !wanted(cells[0]):
			continue
		}
		key := strings.ToUpper(cells[0])
		if byName[key] == nil {
			byName[key] = &fdaType{cells[0], map[string]fdaRow{}}
			types = append(types, byName[key])
		}
		if err := byName[key].take(i+1, cells); err != nil {
			return nil, fmt.Errorf("row %d: %w", i+1, err)
		}
	}
	return types, nil
}

// fdaCells returns at least one, and no empty ones at the end. No value reaches a thousand, so a comma in one is a decimal mark.
func fdaCells(line string, separator rune) ([]string, error) {
	r := csv.NewReader(strings.NewReader(line))
	r.Comma, r.LazyQuotes = separator, true
	cells, err := r.Read()
	for i := range cells {
		if cells[i] = strings.TrimSpace(cells[i]); i > parameterColumn {
			cells[i] = strings.Replace(cells[i], ",", ".", 1)
		}
	}
	for len(cells) > 1 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells, err
}

func (t *fdaType) take(line int, cells []string) error {
	if len(cells) <= parameterColumn {
		return errors.New("it has no Parameter")
	}
	parameter := strings.ToUpper(cells[parameterColumn])
	ofCurve := parameter != "" && strings.ContainsAny(parameter[:1], "SCOA") && slices.Contains([]string{"", "N", "TL", "TU"}, parameter[1:])
	if !ofCurve && parameter != "STAGE" && parameter != "STRUCT" {
		return fmt.Errorf("the parameter %q is not read; a curve must be in percent, and certain, normal or triangular", cells[parameterColumn])
	}
	if first, repeated := t.rows[parameter]; repeated && parameter != "STAGE" {
		return fmt.Errorf("%q already has the parameter %s, in row %d", t.name, cells[parameterColumn], first.line)
	}
	t.rows[parameter] = fdaRow{line, cells[parameterColumn+1:], t.rows["STAGE"].values}
	return nil
}

// addContents adds that curve, and its ratio. A ratio of 100% is how the USACE enters a curve that is a percentage of the structure's value.
func (t *fdaType) addContents(to *Tables) error {
	const ratioCell, mostPercent = 2*cellsInGroup + 1, 900
	name, row, percent := strings.ToUpper(t.name), t.rows["STRUCT"], float64(missing)
	if len(row.values) > ratioCell && row.values[ratioCell] != "" {
		var err error
		if percent, err = strconv.ParseFloat(row.values[ratioCell], 64); err != nil || percent != missing && percent != 0 && !(percent > 1 && percent <= mostPercent) {
			return fmt.Errorf("row %d: %q is not a ratio of contents to structure, which is 50 for a half", row.line, row.values[ratioCell])
		}
	}
	_, hasCurve := t.rows["C"]
	if percent != missing {
		to.Ratios[name] = percent / 100
	} else if !hasCurve {
		to.Ratios[name] = 0
	}
	switch isHouse := strings.HasPrefix(name, "RES1"); {
	case isHouse && percent == 100:
		to.Houses = append(to.Houses, name)
	case percent != 100 && (percent != missing || !isHouse):
		return t.addCurve(to.Curves, "C", "contents", "contents")
	}
	return t.addCurve(to.Curves, "C", "contents", "")
}

func (t *fdaType) addCurve(curves *table.Table, letter, part, percentOf string) error {
	damage := t.rows[letter]
	for _, spread := range []string{"", "N", "TL", "TU"} {
		if row, given := t.rows[letter+spread]; given && (len(row.values) != len(damage.depths) || slices.Contains(row.values, "")) {
			return fmt.Errorf("row %d: it must have a value for each of the %d depths in the Stage row above its %s row", row.line, len(damage.depths), letter)
		}
	}
	if lower, upper := t.rows[letter+"TL"], t.rows[letter+"TU"]; len(lower.values) != len(upper.values) {
		return fmt.Errorf("row %d: a triangular curve needs both %[2]sTL and %[2]sTU", max(lower.line, upper.line), letter)
	}
	for i, depth := range damage.depths {
		value := func(spread string) string {
			if row, given := t.rows[letter+spread]; given {
				return row.values[i]
			}
			return ""
		}
		point{depth, value(""), value("N"), value("TL"), value("TU"), percentOf}.addTo(curves, fmt.Sprintf("row %d, point %d", damage.line, i+1), t.name, part)
	}
	return nil
}

// addErrors gives an error that has another shape than a study's the same standard deviation.
func (t *fdaType) addErrors(occupancy *table.Table) error {
	row := t.rows["STRUCT"]
	floor, floorErr := row.errorOf(0)
	value, err := row.errorOf(1)
	if err = cmp.Or(floorErr, err); err == nil && value.above >= 100 {
		err = errors.New("the structure's value could be off by 100% or more")
	}
	if err != nil {
		return fmt.Errorf("row %d: %w; correct it, or give the errors in buildings.occupancy", row.line, err)
	}
	text := func(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }
	occupancy.Add(fmt.Sprint("row ", row.line), t.name, text(floor.sd), text(value.below), text(value.above))
	return nil
}

// An fdaError is both a triangle about zero and a standard deviation.
type fdaError struct{ below, above, sd float64 }

// errorOf reads a group of a Struct row: a shape, a central value, a deviation or a lower limit, and an upper limit.
func (r fdaRow) errorOf(group int) (fdaError, error) {
	var cells [cellsInGroup]string
	copy(cells[:], r.values[min(group*cellsInGroup, len(r.values)):])
	var sizes [2]float64
	for i, cell := range cells[2:] {
		size, err := strconv.ParseFloat(cmp.Or(cell, "0"), 64)
		if err != nil || size != missing && !(size >= 0 && size < -missing) {
			return fdaError{}, fmt.Errorf("%q is not the size of an error", cell)
		}
		sizes[i] = max(size, 0)
	}
	switch a, b := sizes[0], sizes[1]; strings.ToUpper(cells[0]) {
	case "":
		return fdaError{}, nil
	case "N":
		return fdaError{a * math.Sqrt(6), a * math.Sqrt(6), a}, nil
	case "T":
		return fdaError{a, b, math.Sqrt((float64(a*a) + float64(a*b) + float64(b*b)) / 18)}, nil
	}
	return fdaError{}, fmt.Errorf("an error has the shape %q, but only N and T are read", cells[0])
}
