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
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A sheet is a table as a spreadsheet saves it. Its first row that is not blank is the header.
type sheet struct {
	*csv.Reader
	header []string
	// commaRow is one with a decimal comma, and pointRow one with a number such as 1.250.
	commaRow, pointRow int
	// hasDecimalPoint is set by a number such as 0.5, whose point cannot mark thousands.
	hasDecimalPoint bool
}

var (
	separatorLine = regexp.MustCompile(`^"?sep=([,;\t|])"?\n`)
	totalLabel    = regexp.MustCompile(`(?i)^(grand )?totals?:?$`)
	formulaError  = regexp.MustCompile(`^#(N/A|[A-Z/0]+[!?])$`)
	withPoint     = regexp.MustCompile(`^[-+]?\d*\.\d+$`)
	withComma     = regexp.MustCompile(`^[-+]?\d[\d.]*,[\d.,]*\d([eE][-+]?\d+)?$`)
	grouped       = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}((,\d{3})+(\.\d+)?|(\.\d{3})+(,\d+)?|([ '’\x{a0}\x{202f}]\d{3})+([.,]\d+)?)$`)
)

func openSheet(text []byte) (*sheet, error) {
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
	s := new(sheet)
	for _, separator := range separators {
		s.Reader = csv.NewReader(bytes.NewReader(text))
		s.Comma, s.FieldsPerRecord, s.TrimLeadingSpace = separator, -1, separator != '\t'
		if s.header, err = s.next(); len(s.header) > 1 {
			break
		}
	}
	if errors.Is(err, io.EOF) {
		err = errors.New("it is empty")
	}
	for err == nil && s.header[len(s.header)-1] == "" {
		s.header = s.header[:len(s.header)-1]
	}
	s.ReuseRecord = true
	return s, err
}

// next returns the next row that is not blank.
func (s *sheet) next() ([]string, error) {
	for {
		row, err := s.Read()
		if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("row %d: %w", broken.StartLine, broken.Err)
		}
		for i := range row {
			row[i] = strings.TrimSpace(row[i])
		}
		if err != nil || !isBlank(row) {
			return row, err
		}
	}
}

func isBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" })
}

// find returns the places of the columns with a name, or else of those that differ from it only in case.
func (s *sheet) find(name string) []int {
	var exact, alike []int
	for i, column := range s.header {
		if name = strings.TrimSpace(name); column == name && name != "" {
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

// eachRow calls use with the cells at some places of each row. It must not keep the slice.
func (s *sheet) eachRow(places []int, use func(cells []string) error) error {
	cells := make([]string, len(places))
	line, label := 0, "" // of the latest row
	for {
		row, err := s.next()
		switch ended := errors.Is(err, io.EOF); {
		case ended && s.pointRow > 0 && !s.hasDecimalPoint:
			return fmt.Errorf("in a file with semicolons, the point in row %d may mark thousands: write numbers without such marks, or save the file with commas", s.pointRow)
		case ended && totalLabel.MatchString(label):
			return fmt.Errorf("row %d looks like a row of totals: remove it, or if it is a case, move it up or rename it", line)
		case ended:
			return nil
		case err != nil:
			return err
		}
		line, _ = s.FieldPos(0)
		label = cmp.Or(row...)
		if len(row) < len(s.header) || !isBlank(row[len(s.header):]) {
			return fmt.Errorf("row %d has %d cells, but the header has %d. Put a cell that holds %q in quotes", line, len(row), len(s.header), s.Comma)
		}
		for i, place := range places {
			if cells[i], err = s.clean(row[place], line); err != nil {
				return fmt.Errorf("row %d, column %.40q: %w", line, s.header[place], err)
			}
		}
		if err := use(cells); err != nil {
			return fmt.Errorf("row %d: %w", line, err)
		}
	}
}

// clean gives a number its decimal point, or refuses it if that is unclear. Most models would read "1,5" as 1, and say nothing.
// Spreadsheets separate cells by semicolons just where they write a decimal comma.
func (s *sheet) clean(cell string, line int) (string, error) {
	if !utf8.ValidString(cell) {
		return "", fmt.Errorf("%.40q has letters of another encoding: save the file as UTF-8", cell)
	}
	if strings.HasPrefix(cell, "#") && formulaError.MatchString(cell) {
		return "", fmt.Errorf("%.40q is a spreadsheet's error, which a model could read as 0", cell)
	}
	if s.Comma != ';' && !strings.ContainsAny(cell, ",'’\u00a0\u202f") {
		return cell, nil
	}
	isDecimal := withComma.MatchString(cell) && strings.Count(cell, ",") == 1 && !strings.Contains(cell, ".")
	switch isGrouped := grouped.MatchString(cell); {
	case s.Comma == ';' && isDecimal:
		cell, s.commaRow = strings.Replace(cell, ",", ".", 1), line
	case isGrouped && strings.Trim(cell, "+-0123456789") == ".":
		s.pointRow = line
	case isDecimal || isGrouped:
		return "", fmt.Errorf("a model could misread %q: write numbers with a decimal point, and with no mark between thousands", cell)
	case withPoint.MatchString(cell):
		s.hasDecimalPoint = true
	}
	if s.commaRow > 0 && s.pointRow > 0 {
		return "", fmt.Errorf("row %d has a decimal comma, so the point in row %d may mark thousands: write numbers without such marks", s.commaRow, s.pointRow)
	}
	return cell, nil
}
