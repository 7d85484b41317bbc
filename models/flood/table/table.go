// Package table reads tables as people save them.
package table

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/tidepool-compute/tidepool/internal/csvtable"
)

// Table is a header and the rows below it. Column names are compared without
// regard to case, spaces or punctuation.
type Table struct {
	name      string
	separator rune
	header    []string
	rows      [][]string
	lines     []int
	places    []string     // of the rows, if it is Made
	features  bool         // the rows are a GIS layer's
	numeric   map[int]bool // the columns in which the layer stores no text
}

// OfFeatures returns the table of a GIS layer. Its numbers have decimal points, but in the columns
// where it stores any text, they are as somebody typed them.
func OfFeatures(name string, header []string, rows [][]string, hasText map[int]bool) *Table {
	t := &Table{name: name, header: header, rows: rows, lines: make([]int, len(rows)), features: true, numeric: map[int]bool{}}
	for at := range header {
		t.numeric[at] = !hasText[at]
	}
	for i, row := range rows {
		t.lines[i] = i + 1
		for j := range row {
			row[j] = strings.TrimSpace(row[j])
		}
	}
	return t
}

// Parse reads text that is separated by commas, semicolons, tabs or bars. The
// header is the first line with any of the columns. Lines above it, empty rows and
// comments are skipped. Errors start with name.
func Parse(name string, text []byte, anyOf ...string) (*Table, error) {
	r, err := csvtable.Open(text, anyOf, plain)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	t := &Table{name: name, separator: r.Separator, header: r.Header}
	if !slices.ContainsFunc(anyOf, t.Has) {
		return nil, fmt.Errorf("%s: no header with a column %s", name, strings.Join(anyOf, " or "))
	}
	if err := t.readRows(r); err != nil {
		return t, err
	}
	return t, t.checkTitle(r.Title)
}

func (t *Table) readRows(r *csvtable.Reader) error {
	for {
		row, err := r.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("%s %w", t.name, err)
		case slices.Equal(row, t.header), strings.HasPrefix(row[0], "#") && csvtable.IsBlank(row[1:]):
		case len(row) > len(t.header) && !csvtable.IsBlank(row[len(t.header):]):
			return fmt.Errorf("%s row %d: %d cells under a header of %d; put a cell that holds %q in quotes",
				t.name, r.Line(), len(row), len(t.header), t.separator)
		default:
			t.rows, t.lines = append(t.rows, row), append(t.lines, r.Line())
		}
	}
}

func plain(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// Len returns the number of rows.
func (t *Table) Len() int { return len(t.rows) }

// Place names a row as an editor, a spreadsheet or a GIS counts it.
func (t *Table) Place(row int) string {
	if t.places != nil {
		return t.places[t.lines[row]-1]
	}
	if t.features {
		return fmt.Sprint("feature ", t.lines[row])
	}
	return fmt.Sprint("row ", t.lines[row])
}

// Errorf returns an error that names the file and the row.
func (t *Table) Errorf(row int, format string, args ...any) error {
	return fmt.Errorf("%s %s: %w", t.name, t.Place(row), fmt.Errorf(format, args...))
}

// Name returns what errors call the table.
func (t *Table) Name() string { return t.name }

// Columns returns the names in the header.
func (t *Table) Columns() []string { return t.header }

// Has reports whether there is such a column.
func (t *Table) Has(column string) bool { return t.index(column) >= 0 }

func (t *Table) index(column string) int {
	return slices.IndexFunc(t.header, func(name string) bool { return plain(name) == plain(column) })
}

// Alias gives columns a second name: names has each new name, and its column. Another column that had that name loses it.
func (t *Table) Alias(names map[string]string) error {
	before := slices.Clone(t.header)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		at := slices.Index(before, names[name])
		if at < 0 || slices.Contains(before[at+1:], names[name]) {
			var err error
			if at, err = t.onlyColumn(before, names[name]); err != nil {
				return err
			}
		}
		if old := slices.IndexFunc(before, func(column string) bool { return plain(column) == plain(name) }); old >= 0 {
			t.header[old] = ""
		}
		if t.numeric[at] {
			t.numeric[len(t.header)] = true
		}
		t.AddColumn(name, func(row []string) string { return row[at] })
	}
	return nil
}

// Hide takes away a column's name, if there is such a column.
func (t *Table) Hide(column string) {
	for t.Has(column) {
		t.header[t.index(column)] = ""
	}
}

// AddColumn adds a column whose cells may be made from each row's others.
func (t *Table) AddColumn(name string, cell func(row []string) string) {
	t.header = append(t.header, name)
	for i, row := range t.rows {
		row = append(row, make([]string, max(len(t.header)-len(row), 0))...)
		row[len(t.header)-1] = cell(row)
		t.rows[i] = row
	}
}

// onlyColumn finds a column that a header must have once.
func (t *Table) onlyColumn(header []string, column string) (int, error) {
	matches := func(name string) bool { return plain(name) == plain(column) }
	at := slices.IndexFunc(header, matches)
	switch {
	case at < 0:
		return 0, fmt.Errorf("%s: no column %s", t.name, column)
	case slices.ContainsFunc(header[at+1:], matches):
		return 0, fmt.Errorf("%s: two columns are called %s", t.name, column)
	}
	return at, nil
}

// Texts returns a column's cells.
func (t *Table) Texts(column string) ([]string, error) {
	at, err := t.onlyColumn(t.header, column)
	if err != nil {
		return nil, err
	}
	cells := t.cells(at)
	for i := range cells {
		// Names that differ only in such letters would read alike.
		if strings.ContainsRune(cells[i], unicode.ReplacementChar) {
			return nil, t.Errorf(i, "%s %q has letters of another encoding; save the file as UTF-8", column, cells[i])
		}
	}
	return cells, nil
}

func (t *Table) cells(column int) []string {
	cells := make([]string, len(t.rows))
	for i, row := range t.rows {
		if column < len(row) {
			cells[i] = row[column]
		}
	}
	return cells
}

// RefuseNonRecords finds a row that would pass for one more record, though a spreadsheet's user has added it below the data, or struck it out.
func (t *Table) RefuseNonRecords() error {
	words := []string{"total", "totals", "subtotal", "grandtotal", "sum", "mean", "average", "median", "min", "minimum", "max", "maximum"}
	for i, row := range t.rows {
		if slices.Contains(words, plain(row[0])) {
			return t.Errorf(i, "%q looks like a summary of other rows; delete it", row[0])
		}
		if !t.features && strings.HasPrefix(row[0], "#") {
			return t.Errorf(i, "it starts with %q, so it may be meant as a comment; delete the row, or the #", row[0])
		}
	}
	return nil
}

// Keep drops the rows for which keep is false.
func (t *Table) Keep(keep func(row int) bool) {
	var rows [][]string
	var lines []int
	for i := range t.rows {
		if keep(i) {
			rows, lines = append(rows, t.rows[i]), append(lines, t.lines[i])
		}
	}
	t.rows, t.lines = rows, lines
}

// Matches reports which rows have all the given values, in any case. An id must match exactly.
func (t *Table) Matches(where map[string]string) ([]bool, error) {
	matches := slices.Repeat([]bool{true}, len(t.rows))
	for column, want := range where {
		cells, err := t.Texts(column)
		if err != nil {
			return nil, err
		}
		isID := plain(column) == "id" || plain(column) == "fdid"
		for i, cell := range cells {
			// Programs that hold all numbers as floats write 1 as 1.0.
			same := cell == want || !isID && (strings.EqualFold(cell, want) || cell == want+".0")
			if !same && !isID && want != "" && strings.EqualFold(strings.TrimRight(norm.NFKC.String(cell), ".,;:"), want) {
				return nil, t.Errorf(i, "%s %q is nearly %q; correct it, so that it is clear whether it is chosen", column, cell, want)
			}
			matches[i] = matches[i] && same
		}
	}
	if !slices.Contains(matches, true) {
		return nil, fmt.Errorf("%s: no row has %v", t.name, strings.TrimPrefix(fmt.Sprint(where), "map"))
	}
	return matches, nil
}
