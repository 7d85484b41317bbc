package jobfile

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/tidepool-compute/tidepool/internal/csvrow"
)

// A sheet is a table as a spreadsheet saves it. Its first row that is not blank is the header.
type sheet struct {
	*csv.Reader
	text   []byte
	header []string
	// commaRow is one with a decimal comma, and pointRow one with a number such as 1.250.
	commaRow, pointRow int
	// hasDecimalPoint is set by a number such as 0.5, whose point cannot mark thousands.
	hasDecimalPoint bool
}

var separatorLine = regexp.MustCompile(`^"?sep=([,;\t|])"?\n`)

// openSheet splits a table at the separator that gives it most of the wanted columns, since a heading may hold the others.
func openSheet(text []byte, wanted []string) (*sheet, error) {
	if bytes.HasPrefix(text, []byte("PK\x03\x04")) || bytes.HasPrefix(text, []byte("\xd0\xcf\x11\xe0")) {
		return nil, errors.New("it is a workbook: save its sheet as CSV")
	}
	// Only UTF-16 is decoded, so that a byte of another encoding can still be told.
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), bytes.TrimPrefix(text, []byte("\ufeff")))
	if err != nil || slices.Contains(text, 0) {
		return nil, errors.New("it is not plain text: save it as CSV in UTF-8")
	}
	if slices.Contains(text, '\r') {
		text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	}
	separators := "\t;," // in this order, since a name is more likely to hold a later one
	if stated := separatorLine.FindSubmatch(text); stated != nil {
		separators, text = string(stated[1]), text[len(stated[0])-1:]
	}
	best, bestFit := rune(separators[len(separators)-1]), []int(nil)
	for _, separator := range separators {
		if fit := fitOf(text, separator, wanted); slices.Compare(fit, bestFit) > 0 {
			best, bestFit = separator, fit
		}
	}
	return splitSheet(text, best)
}

// fitOf ranks a separator by the wanted columns that it gives, and then by the shape of the first two rows.
func fitOf(text []byte, separator rune, wanted []string) []int {
	s, err := splitSheet(text, separator)
	if err != nil || len(s.header) == 1 && separator != ',' {
		return nil
	}
	found := len(slices.DeleteFunc(slices.Clone(wanted), func(name string) bool { return s.find(name) == nil }))
	if len(s.header) == 1 {
		return []int{found, 0}
	}
	row, _ := s.next()
	if !csvrow.Fits(row, len(s.header)) {
		return []int{found, 1}
	}
	if separator != ',' && slices.ContainsFunc(row, isNumberWithComma) { // which commas would cut in two
		return []int{len(wanted), 3}
	}
	return []int{found, 2}
}

func isNumberWithComma(cell string) bool {
	_, kind := readCell(cell, true)
	return strings.Contains(cell, ",") && (kind == numberCell || kind == figureCell)
}

func splitSheet(text []byte, separator rune) (s *sheet, err error) {
	s = &sheet{Reader: csv.NewReader(bytes.NewReader(text)), text: text}
	s.Comma, s.FieldsPerRecord, s.TrimLeadingSpace = separator, -1, separator != '\t'
	if s.header, err = s.next(); errors.Is(err, io.EOF) {
		err = errors.New("it is empty")
	}
	for err == nil && s.header[len(s.header)-1] == "" {
		s.header = s.header[:len(s.header)-1]
	}
	for i, heading := range s.header {
		s.header[i] = norm.NFC.String(heading)
	}
	s.ReuseRecord = true
	return s, err
}

// next returns the next row that is not blank.
func (s *sheet) next() ([]string, error) {
	for {
		start := s.InputOffset()
		row, err := s.Read()
		if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("row %d: %w", broken.StartLine, broken.Err)
		} else if err != nil {
			return nil, err
		}
		if err := csvrow.CheckQuotes(row, s.text[start:s.InputOffset()], cmp.Or(len(s.header), len(row)), s.Comma); err != nil {
			return nil, fmt.Errorf("row %d: %w", s.line(), err)
		}
		for i := range row {
			row[i] = strings.TrimSpace(strings.TrimPrefix(row[i], "\ufeff")) // which files keep when they are joined
		}
		if !csvrow.IsBlank(row) {
			return row, nil
		}
	}
}

// line returns the number of the latest row.
func (s *sheet) line() int {
	line, _ := s.FieldPos(0)
	return line
}

// find returns the places of the columns with a name, or else of those that differ from it only in case.
func (s *sheet) find(name string) []int {
	var exact, alike []int
	name = norm.NFC.String(strings.TrimSpace(name))
	for i, column := range s.header {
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
	cells, sums, line := make([]string, len(columns)), totals{sums: make([]runningSum, len(columns))}, 0
	means := newAverages(len(columns))
	for {
		row, err := s.next()
		if errors.Is(err, io.EOF) {
			return cmp.Or(sums.checkLast(line), means.checkLast(), s.checkColumns(columns))
		} else if err != nil {
			return err
		}
		line = s.line()
		if err := s.readRow(row, columns, cells); err != nil {
			return err
		}
		means.add(line, row, cells)
		if err := sums.add(line, row, cells); err != nil {
			return err
		}
		if err := use(cells); err != nil {
			return fmt.Errorf("row %d: %w", line, err)
		}
	}
}

// readRow fills in cells with those that a model gets.
func (s *sheet) readRow(row []string, columns []*column, cells []string) error {
	line := s.line()
	if !csvrow.Fits(row, len(s.header)) {
		return fmt.Errorf("row %d has %d cells, but the header has %d. Put a cell that holds %q in quotes", line, len(row), len(s.header), s.Comma)
	}
	if slices.EqualFunc(row[:len(s.header)], s.header, func(cell, heading string) bool { return strings.EqualFold(norm.NFC.String(cell), heading) }) {
		return fmt.Errorf("row %d repeats the header: remove it", line)
	}
	for i, column := range columns {
		// Spreadsheets separate cells by semicolons just where they write a decimal comma.
		cell, kind := readCell(row[column.place], s.Comma == ';')
		if err := column.add(line, cell, kind); err != nil {
			return err
		}
		if err := column.noteCommas(line, row[column.place], cell); err != nil {
			return err
		}
		switch cells[i] = cell; {
		case s.Comma != ';' || !strings.Contains(cell, "."):
		case cell != row[column.place]:
			s.commaRow = line
		case mayBeThousands.MatchString(cell):
			s.pointRow = line
		case kind == numberCell:
			s.hasDecimalPoint = true
		}
	}
	return nil
}

func (s *sheet) checkColumns(columns []*column) (err error) {
	switch {
	case s.pointRow > 0 && s.commaRow > 0:
		return fmt.Errorf("row %d has a decimal comma, so the point in row %d may mark thousands: write numbers without such marks", s.commaRow, s.pointRow)
	case s.pointRow > 0 && !s.hasDecimalPoint:
		return fmt.Errorf("in a file with semicolons, the point in row %d may mark thousands: write numbers without such marks, or save the file with commas", s.pointRow)
	}
	for _, column := range columns {
		err = cmp.Or(err, column.check())
	}
	return err
}
