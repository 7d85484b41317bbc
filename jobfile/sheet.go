package jobfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/tidepool-compute/tidepool/internal/csvtable"
)

// A sheet is a job's table of cases, while it is being read.
type sheet struct {
	*csvtable.Reader
	textColumns []string
	// firstRow and lastRow let the analyst see a row of units or totals.
	firstRow, lastRow []string
	// commaRow is one with a decimal comma, and pointRow one with a number such as 1.250.
	commaRow, pointRow int
	// hasDecimalPoint is set by a number such as 0.5, whose point cannot mark thousands.
	hasDecimalPoint bool
}

func (s Spec) openSheet() (*sheet, error) {
	names, _ := s.placeholders()
	reader, err := csvtable.Open(s.Table, names, headingKey)
	if err != nil {
		return nil, err
	}
	reader.Header = reader.NamedColumns()
	for i, heading := range reader.Header {
		reader.Header[i] = norm.NFC.String(heading)
	}
	return &sheet{Reader: reader, textColumns: s.TextColumns}, nil
}

func headingKey(name string) string { return strings.ToLower(norm.NFC.String(strings.TrimSpace(name))) }

// find returns the places of the columns with a name, or else of those that differ from it only in case.
func (s *sheet) find(name string) []int {
	var exact, alike []int
	name = norm.NFC.String(strings.TrimSpace(name))
	for i, column := range s.Header {
		if column == name && name != "" {
			exact = append(exact, i)
		} else if strings.EqualFold(column, name) && name != "" {
			alike = append(alike, i)
		}
	}
	if exact == nil {
		return alike
	}
	return exact
}

// eachRow calls use with each row's cells in some columns. It must not keep the slice, and must drop all after an error.
func (s *sheet) eachRow(columns []*column, use func(cells []string) error) error {
	cells := make([]string, len(columns))
	for {
		row, err := s.Next()
		if errors.Is(err, io.EOF) {
			return s.checkPoints()
		} else if err != nil {
			return err
		}
		if err := s.readRow(row, columns, cells); err != nil {
			return cmp.Or(s.checkNotHeader(row, columns), err)
		}
		if err := use(cells); err != nil {
			return fmt.Errorf("row %d: %w", s.Line(), err)
		}
		if s.lastRow = row; s.firstRow == nil {
			s.firstRow = row
		}
	}
}

// checkNotHeader is for a row that cannot be read. If a title has passed for the header, the real one is such a row, and must not be removed.
func (s *sheet) checkNotHeader(row []string, columns []*column) error {
	for _, column := range columns {
		namesIt := func(cell string) bool { return headingKey(cell) == headingKey(column.heading) }
		if s.firstRow == nil && slices.ContainsFunc(row, namesIt) {
			return fmt.Errorf("row %d names the column %.40q, and so does a row above it: keep only one of them as the header", s.Line(), column.heading)
		}
	}
	return nil
}

// readRow fills in cells with those that a model gets.
func (s *sheet) readRow(row []string, columns []*column, cells []string) (err error) {
	if !csvtable.Fits(row, len(s.Header)) {
		return fmt.Errorf("row %d has %d cells, but the header has %d. Remove it if it is no case, and put a cell that holds %q in quotes", s.Line(), len(row), len(s.Header), s.Separator)
	}
	if slices.EqualFunc(row[:len(s.Header)], s.Header, func(cell, heading string) bool { return strings.EqualFold(norm.NFC.String(cell), heading) }) {
		return fmt.Errorf("row %d repeats the header: remove it", s.Line())
	}
	for i, column := range columns {
		if cells[i], err = s.readCell(column, row[column.place]); err != nil {
			return fmt.Errorf("row %d, column %.40q: %w", s.Line(), column.heading, err)
		}
	}
	return nil
}

// checkCount is all that tells a row of totals, units or notes from a case. See journal/declared-tables.md.
func (s *sheet) checkCount(rows, cases uint64, key string) error {
	if rows == 0 {
		return errors.New("it has no rows below its header")
	}
	if rows == cases {
		return nil
	}
	show := func(row []string) string { return strings.Join(row[:len(s.Header)], string(s.Separator)) }
	found := fmt.Sprintf("It has %d rows below its header, from %.60q to %.60q", rows, show(s.firstRow), show(s.lastRow))
	if cases == 0 {
		return fmt.Errorf("the job file must say how many cases it has. %s. Remove any row of totals, units or notes. If all are cases, put this line at the top of the job file: %s = %d", found, key, rows)
	}
	return fmt.Errorf("%s is %d, which the table does not match. %s. Remove any row of totals, units or notes, and look for missing rows. If the table is right, write: %[1]s = %[4]d", key, cases, found, rows)
}
