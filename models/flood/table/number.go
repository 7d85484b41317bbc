package table

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A number written with a decimal point, and with a decimal comma.
var (
	pointNumber = regexp.MustCompile(`^[-+]?([1-9]\d{0,2}(,\d{3})+(\.\d*)?|\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)
	commaNumber = regexp.MustCompile(`^[-+]?([1-9]\d{0,2}(\.\d{3})+(,\d*)?|\d+,?\d*|,\d+)([eE][-+]?\d+)?$`)

	decoration = strings.NewReplacer("$", "", "€", "", "£", "", "\u00a0", " ", "\u202f", " ", "’", "'", "−", "-")
	// A space or an apostrophe marks thousands only before three digits. Elsewhere it may part feet from inches.
	thousandsMark = regexp.MustCompile(`[ '](\d{3})\b`)
	footMark      = regexp.MustCompile(`(\d) ?['’]$`)
	partedDigits  = regexp.MustCompile(`\d +\d`)

	fromPoint = strings.NewReplacer(",", "")
	fromComma = strings.NewReplacer(".", "", ",", ".")
)

// Numbers returns a column in which every cell must be a number.
func (t *Table) Numbers(column string) ([]float64, error) {
	numbers, err := t.SparseNumbers(column)
	if row := slices.IndexFunc(numbers, math.IsNaN); row >= 0 {
		return nil, t.Errorf(row, "%s is empty", column)
	}
	return numbers, err
}

// SparseNumbers is like Numbers, but gives NaN for an empty cell.
func (t *Table) SparseNumbers(column string) ([]float64, error) {
	if strings.HasSuffix(column, "_ft") {
		t.DropFootMarks(column)
	}
	cells, err := t.Texts(column)
	if err != nil {
		return nil, err
	}
	if strings.HasSuffix(column, "_pct") {
		for row, cell := range cells {
			cells[row] = strings.TrimSuffix(cell, "%")
		}
	}
	style, known := t.decimalStyle(column, cells)
	numbers := make([]float64, len(cells))
	for row, cell := range cells {
		if cell == "" {
			numbers[row] = math.NaN()
			continue
		}
		text := undecorated(cell)
		if !known && strings.ContainsAny(text, ".,") && pointNumber.MatchString(text) {
			return nil, t.Errorf(row, "%s %q may have decimals or thousands; save numbers without thousands marks, with a decimal point, and with commas between them", column, cell)
		}
		var ok bool
		if numbers[row], ok = style.parse(text); !ok {
			return nil, t.Errorf(row, "%s %q is not a number like %s", column, cell, style.example)
		}
	}
	return numbers, nil
}

// DropFootMarks turns 3' into 3 in a column that is known to hold feet, if there is such a column.
func (t *Table) DropFootMarks(column string) {
	at := t.index(column)
	for _, row := range t.rows {
		if at >= 0 && at < len(row) {
			row[at] = footMark.ReplaceAllString(row[at], "$1")
		}
	}
}

func undecorated(cell string) string {
	text := strings.TrimPrefix(decoration.Replace(cell), "'") // a spreadsheet's mark for text
	if strings.ContainsAny(text, " '") {
		if text = thousandsMark.ReplaceAllString(text, "$1"); !partedDigits.MatchString(text) {
			text = strings.ReplaceAll(text, " ", "")
		}
	}
	if inner, ok := strings.CutPrefix(text, "("); ok && strings.HasSuffix(inner, ")") {
		return "-" + strings.TrimSuffix(inner, ")") // an accountant's minus
	}
	return text
}

// style is one way to write numbers.
type style struct {
	pattern        *regexp.Regexp
	toGo           *strings.Replacer
	example        string
	decimalMark    string
	usualSeparator rune // of a spreadsheet that writes numbers so
}

var (
	pointStyle = style{pointNumber, fromPoint, "1234.5", ".", ','}
	commaStyle = style{commaNumber, fromComma, "1234,5", ",", ';'}
)

func (s style) parse(text string) (float64, bool) {
	if !s.pattern.MatchString(text) {
		return 0, false
	}
	number, err := strconv.ParseFloat(s.toGo.Replace(text), 64)
	return number + 0, err == nil // adding zero turns -0 into 0
}

// decimalStyle finds out what 1,234 and 1.234 mean: from the column's other
// cells, or else from the table's other columns of numbers.
func (t *Table) decimalStyle(column string, cells []string) (s style, known bool) {
	if s, known = evidentStyle(cells); known || t.numeric[t.index(column)] {
		return s, true
	}
	if !slices.ContainsFunc(cells, func(cell string) bool { return strings.ContainsAny(cell, ".,") }) {
		return pointStyle, true
	}
	styles := t.stylesOfColumns()
	if len(styles) == 0 {
		return pointStyle, t.separator == ','
	}
	// Money has no three decimals. A column of parcel numbers such as 7.1 must not make a thousandth of it.
	isMoney := strings.HasPrefix(column, "val_")
	for _, s := range styles {
		if s == commaStyle && t.separator == ',' && len(styles) == 1 {
			break // in such a file, "2,5" is more often a list
		}
		usual := t.separator == s.usualSeparator
		shrinks := slices.ContainsFunc(cells, func(cell string) bool { return strings.Contains(cell, s.decimalMark) })
		if len(styles) == 1 && (usual || !isMoney || !shrinks) || usual && isMoney && !shrinks {
			return s, true
		}
	}
	return pointStyle, false
}

// codeColumn matches the names of those that may hold lists such as 2,5.
var codeColumn = regexp.MustCompile(`(?:cd|codes?|flags?|qualifiers?)$`)

// stylesOfColumns returns each style that some column has in all its cells, and evidently in one.
func (t *Table) stylesOfColumns() (styles []style) {
	for at := range t.header {
		cells := t.cells(at)
		s, known := evidentStyle(cells)
		isOther := func(cell string) bool { return cell != "" && !s.pattern.MatchString(undecorated(cell)) }
		if known && !t.numeric[at] && !codeColumn.MatchString(plain(t.header[at])) && !slices.Contains(styles, s) && !slices.ContainsFunc(cells, isOther) {
			styles = append(styles, s)
		}
	}
	return styles
}

// evidentStyle returns the style of the first cell that fits only one.
func evidentStyle(cells []string) (s style, known bool) {
	for _, cell := range cells {
		if !strings.ContainsAny(cell, ".,") {
			continue
		}
		text := undecorated(cell)
		switch point, comma := pointNumber.MatchString(text), commaNumber.MatchString(text); {
		case point && !comma:
			return pointStyle, true
		case comma && !point:
			return commaStyle, true
		}
	}
	return pointStyle, false
}
