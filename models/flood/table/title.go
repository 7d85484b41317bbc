package table

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/csvtable"
)

// figure matches a number or a date.
var figure = regexp.MustCompile(`^[-+]?[.,]?\d[-+\d.,:/eETZ ]*$`)

func isFigure(cell string) bool { return figure.MatchString(undecorated(strings.TrimSpace(cell))) }

// checkTitle refuses records among the lines just above the header. A spreadsheet puts them there when it sorts the header with its rows.
func (t *Table) checkTitle(lines [][]byte) error {
	const compared = 20 // rows, since an id or an address may start with a digit in only some
	for i, line := range slices.Backward(lines) {
		cells := csvtable.FirstRow(line, t.separator)
		if csvtable.IsBlank(cells) {
			break
		}
		if i > 0 && t.namesEveryColumn(lines[i-1]) { // the title has a small table of its own
			continue
		}
		if len(cells) >= len(t.header) && slices.ContainsFunc(t.rows[:min(len(t.rows), compared)], func(row []string) bool { return isAlike(cells, row) }) {
			return fmt.Errorf("%s row %d: it looks like the rows below the header, but stands above it; move the header to the top", t.name, i+1)
		}
	}
	return nil
}

func (t *Table) namesEveryColumn(line []byte) bool {
	cells := csvtable.FirstRow(line, t.separator)
	return len(cells) >= len(t.header) && !slices.Contains(cells, "") && !slices.ContainsFunc(cells, isFigure)
}

// isAlike reports whether some cells have figures where a row has most of its own, and words only where it has words.
// If they share several figures, one column may differ, since sorting puts that column's figures above the header and its words below.
func isAlike(cells, row []string) bool {
	const several = 3
	figures, shared, differing := 0, 0, 0
	for i, own := range row[:min(len(row), len(cells))] {
		if isFigure(own) {
			figures++
		}
		switch {
		case strings.TrimSpace(cells[i]) == "" || own == "":
		case isFigure(cells[i]) != isFigure(own):
			differing++
		case isFigure(own):
			shared++
		}
	}
	return 2*shared > figures && (differing == 0 || differing == 1 && shared >= several)
}
