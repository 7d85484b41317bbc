package study

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// columns reads several columns of a table and keeps the first error.
type columns struct {
	*table.Table
	err error
}

func (c *columns) fail(err error) { c.err = cmp.Or(c.err, err) }

func (c *columns) texts(column string) []string {
	cells, err := c.Texts(column)
	c.fail(err)
	return cells
}

// optionalTexts reads the first of the columns that the table has, or gives empty cells.
func (c *columns) optionalTexts(anyOf ...string) []string {
	if found := slices.IndexFunc(anyOf, c.Has); found >= 0 {
		if cells := c.texts(anyOf[found]); cells != nil {
			return cells
		}
	}
	return make([]string, c.Len())
}

// numbers reads a column with no gaps.
func (c *columns) numbers(column string, least, most float64) []float64 {
	values, err := c.Numbers(column)
	c.fail(err)
	c.checkRange(column, values, least, most)
	return values
}

// optional reads a column that may have gaps or be absent, as NaN.
func (c *columns) optional(column string, least, most float64) []float64 {
	if !c.Has(column) {
		return slices.Repeat([]float64{math.NaN()}, c.Len())
	}
	values, err := c.SparseNumbers(column)
	c.fail(err)
	c.checkRange(column, values, least, most)
	return values
}

func (c *columns) checkRange(column string, values []float64, least, most float64) {
	for row, value := range values {
		if value < least || value > most {
			c.fail(c.Errorf(row, "%w", checkBounds(bound{column, value, least, most})))
			return
		}
	}
}

// metres reads a column of lengths whose name declares its unit. Its limits are in metres.
func (c *columns) metres(stem string, least, most float64) []float64 {
	column, unit, ok := lengthColumn(c.Table, stem)
	if !ok {
		c.fail(fmt.Errorf("%s: no column %s_ft or %s_m; the name must say the unit", c.Name(), stem, stem))
		return nil
	}
	c.checkUnitsAgree(stem, heightRounding)
	return converted(c.numbers(column, unit.about(least), unit.about(most)), unit, metre)
}

// How far, in metres, rounding may part a column in feet from its twin in metres.
const heightRounding, placeRounding = 0.1, 25

// checkUnitsAgree refuses a table whose columns in two units give a row two lengths.
func (c *columns) checkUnitsAgree(stem string, slack float64) {
	first, firstUnit, _ := lengthColumn(c.Table, stem)
	for _, unit := range lengthUnits {
		other := stem + "_" + unit.Name
		if other == first || !c.Has(other) {
			continue
		}
		read, unread := c.optional(first, -maxCoordinate, maxCoordinate), c.optional(other, -maxCoordinate, maxCoordinate)
		for row := 0; c.err == nil && row < c.Len(); row++ {
			if math.Abs(firstUnit.toSI(read[row])-unit.toSI(unread[row])) > slack || math.IsNaN(read[row]) && !math.IsNaN(unread[row]) {
				c.fail(c.Errorf(row, "%s and %s disagree; keep one of the two columns", first, other))
			}
		}
	}
}

// isAllNines reports whether a value is 99…9, with at least so many digits.
func isAllNines(value float64, digits int) bool {
	text := strconv.FormatFloat(math.Floor(value), 'f', 0, 64)
	return len(text) >= digits && strings.Trim(text, "9") == ""
}

// points reads map coordinates in the terrain's unit.
func (c *columns) points(terrain Unit) (xs, ys []float64) {
	read := func(axis string) []float64 {
		column, unit, ok := lengthColumn(c.Table, axis)
		if !ok {
			column, unit = axis, terrain
		}
		c.checkUnitsAgree(axis, placeRounding)
		return converted(c.numbers(column, -maxCoordinate, maxCoordinate), unit, terrain)
	}
	return read("x"), read("y")
}

func converted(values []float64, from, to Unit) []float64 {
	for i, value := range values {
		values[i] = from.convert(value, to)
	}
	return values
}

// orElse replaces an empty cell's NaN.
func orElse(value, otherwise float64) float64 {
	if math.IsNaN(value) {
		return otherwise
	}
	return value
}
