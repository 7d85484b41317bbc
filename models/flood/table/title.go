package table

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/csvrow"
)

// figure matches the start of a number or a date.
var figure = regexp.MustCompile(`^[-+]?[.,]?\d`)

// checkTitle refuses records among the lines just above the header. A spreadsheet puts them there when it sorts the header with its rows.
func (t *Table) checkTitle(lines [][]byte) error {
	const compared = 20 // rows, since an id or an address may start with a digit in only some
	for i, line := range slices.Backward(lines) {
		cells, _ := t.reader(line).Read() // a title need not be sound
		if csvrow.IsBlank(cells) {
			break
		}
		if len(cells) >= len(t.header) && slices.ContainsFunc(t.rows[:min(len(t.rows), compared)], func(row []string) bool { return isAlike(cells, row) }) {
			return fmt.Errorf("%s row %d: it looks like the rows below the header, but stands above it; move the header to the top", t.name, i+1)
		}
	}
	return nil
}

// isAlike reports whether some cells have figures where a row has most of its own, and words only where it has words.
func isAlike(cells, row []string) bool {
	figures, shared := 0, 0
	for i, own := range row[:min(len(row), len(cells))] {
		cell, isFigure := strings.TrimSpace(cells[i]), figure.MatchString(undecorated(own))
		if isFigure {
			figures++
		}
		switch {
		case cell == "" || own == "":
		case figure.MatchString(undecorated(cell)) != isFigure:
			return false
		case isFigure:
			shared++
		}
	}
	return 2*shared > figures
}
