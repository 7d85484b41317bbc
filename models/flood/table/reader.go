package table

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// Reader reads several columns of a table and keeps the first error.
type Reader struct {
	*Table
	Err error
}

// Fail keeps an error, unless there was an earlier one. It ignores nil.
func (c *Reader) Fail(err error) { c.Err = cmp.Or(c.Err, err) }

// Strings reads a column that the table must have.
func (c *Reader) Strings(column string) []string {
	cells, err := c.Texts(column)
	c.Fail(err)
	return cells
}

// OptionalStrings reads the first of the columns that the table has, or gives empty cells.
func (c *Reader) OptionalStrings(anyOf ...string) []string {
	if found := slices.IndexFunc(anyOf, c.Has); found >= 0 {
		if cells := c.Strings(anyOf[found]); cells != nil {
			return cells
		}
	}
	return make([]string, c.Len())
}

// Floats reads a column with no gaps.
func (c *Reader) Floats(column string, least, most float64) []float64 {
	values, err := c.Numbers(column)
	c.Fail(err)
	c.CheckRange(column, values, least, most)
	return values
}

// OptionalFloats reads a column that may have gaps or be absent, as NaN.
func (c *Reader) OptionalFloats(column string, least, most float64) []float64 {
	if !c.Has(column) {
		return slices.Repeat([]float64{math.NaN()}, c.Len())
	}
	values, err := c.SparseNumbers(column)
	c.Fail(err)
	c.CheckRange(column, values, least, most)
	return values
}

// CheckRange fails at the first value outside a range. Empty cells pass.
func (c *Reader) CheckRange(column string, values []float64, least, most float64) {
	for row, value := range values {
		if value < least || value > most {
			c.Fail(c.Errorf(row, "%w", units.Within(column, value, least, most)))
			return
		}
	}
}

// Metres reads a column of lengths whose name declares its unit. Its limits are in metres.
func (c *Reader) Metres(stem string, least, most float64) []float64 {
	column, unit, ok := LengthColumn(c.Table, stem)
	if !ok {
		c.Fail(fmt.Errorf("%s: no column %s_ft or %s_m; the name must say the unit", c.Name(), stem, stem))
		return nil
	}
	c.CheckUnitsAgree(stem, HeightRounding)
	return units.Converted(c.Floats(column, unit.About(least), unit.About(most)), unit, units.Metre)
}

// How far, in metres, rounding may part a column in feet from its twin in metres.
const (
	HeightRounding = 0.1
	placeRounding  = 25
)

// CheckUnitsAgree refuses a table whose columns in two units give a row two lengths.
func (c *Reader) CheckUnitsAgree(stem string, slack float64) {
	first, firstUnit, _ := LengthColumn(c.Table, stem)
	for _, unit := range units.Lengths {
		other := stem + "_" + unit.Name
		if other == first || !c.Has(other) {
			continue
		}
		read, unread := c.OptionalFloats(first, -units.MaxCoordinate, units.MaxCoordinate), c.OptionalFloats(other, -units.MaxCoordinate, units.MaxCoordinate)
		for row := 0; c.Err == nil && row < c.Len(); row++ {
			if math.Abs(firstUnit.ToSI(read[row])-unit.ToSI(unread[row])) > slack || math.IsNaN(read[row]) && !math.IsNaN(unread[row]) {
				c.Fail(c.Errorf(row, "%s and %s disagree; keep one of the two columns", first, other))
			}
		}
	}
}

// IsAllNines reports whether a value is 99…9, with at least so many digits.
func IsAllNines(value float64, digits int) bool {
	text := strconv.FormatFloat(math.Floor(value), 'f', 0, 64)
	return len(text) >= digits && strings.Trim(text, "9") == ""
}

// Points reads map coordinates in the terrain's unit.
func (c *Reader) Points(terrain units.Unit) (xs, ys []float64) {
	read := func(axis string) []float64 {
		column, unit, ok := LengthColumn(c.Table, axis)
		if !ok {
			column, unit = axis, terrain
		}
		c.CheckUnitsAgree(axis, placeRounding)
		return units.Converted(c.Floats(column, -units.MaxCoordinate, units.MaxCoordinate), unit, terrain)
	}
	return read("x"), read("y")
}

// OrElse replaces an empty cell's NaN.
func OrElse(value, otherwise float64) float64 {
	if math.IsNaN(value) {
		return otherwise
	}
	return value
}

// Median returns the middle of a column's values, or the upper of the middle two.
func Median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// Sum adds a column's values in their order.
func Sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}

// LengthColumn finds a column whose name is a stem and a unit of length, such as depth_ft.
func LengthColumn(t *Table, stem string) (column string, unit units.Unit, ok bool) {
	for _, unit := range units.Lengths {
		if column := stem + "_" + units.EndingOf(unit.Name); t.Has(column) {
			return column, unit, true
		}
	}
	return "", units.Unit{}, false
}
