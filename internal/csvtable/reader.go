// Package csvtable splits a table into rows, however a spreadsheet or a person saved it.
// Jobs and flood studies both read with it. What a cell means is for them to say.
package csvtable

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// separators are in this order, since a heading is more likely to hold a later one.
	separators = "\t;,|"
	// headerSearchLines is far more than the title or the USGS's notes above a header.
	headerSearchLines = 1000
	// wrappedHeaderBytes may follow a header's first line, if its cells have line breaks.
	wrappedHeaderBytes = 64 << 10
)

var (
	separatorLine   = regexp.MustCompile(`^"?sep=([,;\t|])"?\n`)
	numberWithComma = regexp.MustCompile(`^[^\pL\d,]*[\d.\pZ'’]*,\d[^,]*$`)
)

// A Reader gives the rows below a header.
type Reader struct {
	Header    []string
	Separator rune
	// Title has the lines above the header.
	Title [][]byte

	rows *csv.Reader
	text []byte
}

// Open takes for the header the first row that has any of the wanted columns, or else the first that is not blank.
// Two names are the same if key makes them so.
func Open(text []byte, wanted []string, key func(name string) string) (*Reader, error) {
	text, err := decode(text)
	if err != nil {
		return nil, err
	}
	s := search{separators: separators, wanted: map[string]bool{}, key: key}
	for _, name := range wanted {
		s.wanted[key(name)] = true
	}
	if stated := separatorLine.FindSubmatch(text); stated != nil {
		s.separators, text = string(stated[1]), text[len(stated[0])-1:]
	}
	title, rest := s.skipTitle(text)
	return open(title, rest, s.bestSeparator(rest))
}

func decode(text []byte) ([]byte, error) {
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
	return text, nil
}

func open(title [][]byte, text []byte, separator rune) (r *Reader, err error) {
	r = &Reader{Separator: separator, Title: title, rows: split(text, separator), text: text}
	if r.Header, err = r.Next(); errors.Is(err, io.EOF) {
		return nil, errors.New("it is empty")
	} else if err != nil {
		return nil, err
	}
	return r, nil
}

func split(text []byte, separator rune) *csv.Reader {
	rows := csv.NewReader(bytes.NewReader(text))
	rows.Comma, rows.FieldsPerRecord, rows.TrimLeadingSpace = separator, -1, separator != '\t'
	return rows
}

// FirstRow returns the cells with which some text starts, as far as they are sound.
func FirstRow(text []byte, separator rune) []string {
	cells, _ := split(text, separator).Read()
	return cells
}

// Next returns the next row that is not blank, without spaces round its cells. An error is [io.EOF], or starts with "row".
func (r *Reader) Next() ([]string, error) {
	for {
		start := r.rows.InputOffset()
		row, err := r.rows.Read()
		if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("row %d: %w", len(r.Title)+broken.StartLine, broken.Err)
		} else if err != nil {
			return nil, err
		}
		if err := checkQuotes(row, r.text[start:r.rows.InputOffset()], len(r.Header), r.Separator); err != nil && r.Header != nil {
			return nil, fmt.Errorf("row %d: %w", r.Line(), err)
		}
		for i := range row {
			row[i] = strings.TrimSpace(strings.TrimPrefix(row[i], "\ufeff")) // which files keep when they are joined
		}
		if !IsBlank(row) {
			return row, nil
		}
	}
}

// Line returns that on which the latest row starts.
func (r *Reader) Line() int {
	line, _ := r.rows.FieldPos(0)
	return len(r.Title) + line
}

// NamedColumns returns the header without the empty cells at its end.
func (r *Reader) NamedColumns() []string {
	header := r.Header
	for header[len(header)-1] == "" {
		header = header[:len(header)-1]
	}
	return header
}

// A search looks for the header, and for the separator.
type search struct {
	separators string
	wanted     map[string]bool
	key        func(name string) string
}

// count returns how many of the wanted columns a header has, or -1 if it shows no sign of the separator.
func (s search) count(header []string, separator rune) int {
	if len(header) == 1 && separator != ',' && len(s.separators) > 1 {
		return -1
	}
	found := map[string]bool{}
	for _, heading := range header {
		if key := s.key(heading); key != "" && s.wanted[key] {
			found[key] = true
		}
	}
	return len(found)
}

func (s search) skipTitle(text []byte) (title [][]byte, rest []byte) {
	rest = text
	for line := range bytes.Lines(text) {
		start := rest[:min(len(rest), len(line)+wrappedHeaderBytes)]
		namesAColumn := func(separator rune) bool { return s.count(FirstRow(start, separator), separator) > 0 }
		if len(bytes.TrimSpace(line)) > 0 && strings.ContainsFunc(s.separators, namesAColumn) {
			return title, rest
		}
		if title, rest = append(title, line), rest[len(line):]; len(title) == headerSearchLines {
			break
		}
	}
	return nil, text
}

// bestSeparator cannot just count marks, since a heading may hold the others.
func (s search) bestSeparator(text []byte) rune {
	best, bestFit := rune(s.separators[0]), []int(nil)
	for _, separator := range s.separators {
		if fit := s.fit(text, separator); slices.Compare(fit, bestFit) > 0 {
			best, bestFit = separator, fit
		}
	}
	return best
}

// fit ranks a separator by the wanted columns that it gives, and then by the shape of the first two rows.
func (s search) fit(text []byte, separator rune) []int {
	r, err := open(nil, text, separator)
	if err != nil {
		return nil
	}
	found := s.count(r.Header, separator)
	row, _ := r.Next()
	switch {
	case len(r.Header) == 1:
		return []int{found, 0}
	case !Fits(row, len(r.NamedColumns())):
		return []int{found, 1}
	case separator != ',' && slices.ContainsFunc(row, numberWithComma.MatchString): // which commas would cut in two
		return []int{len(s.wanted), 3}
	}
	return []int{found, 2}
}
