// Package csvrow checks the shape of a row that package csv has read from a user's table.
package csvrow

import (
	"errors"
	"slices"
	"strings"
)

// IsBlank reports whether the cells hold nothing but spaces.
func IsBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

// Fits reports whether a row has a cell for each of a header's columns, and nothing beyond them.
func Fits(row []string, columns int) bool { return len(row) >= columns && IsBlank(row[columns:]) }

// CheckQuotes refuses a row that may be several. A quote mark that starts a cell, as a ditto mark does, makes one cell
// of all up to the next mark. So a cell may span lines only if those would not be rows without the marks.
// The cells must not have been trimmed.
func CheckQuotes(row []string, columns int, separator rune) error {
	for _, cell := range row {
		if strings.Contains(cell, "\n") && (hasLoneMark(cell, string(separator)) || wholeLines(row, columns, string(separator)) > 1) {
			return errors.New("a quote mark joins it to the rows below: write ditto marks out in full, or take the line breaks out of the cell")
		}
	}
	return nil
}

// hasLoneMark reports whether the marks round a cell that spans lines could be cells by themselves.
func hasLoneMark(cell, separator string) bool {
	cell = strings.Trim(cell, " ")
	return strings.HasPrefix(cell, separator) || strings.HasSuffix(cell, separator) || cell[0] == '\n' && cell[len(cell)-1] == '\n'
}

// wholeLines counts those of a row that would be rows without its quote marks.
func wholeLines(row []string, columns int, separator string) (count int) {
	cells := slices.Clone(row)
	for i, cell := range cells {
		if cell == strings.TrimSpace(cell) { // both marks touch text, so a comma with a space after it is prose
			cells[i] = strings.ReplaceAll(cell, separator+" ", " ")
		}
	}
	for line := range strings.SplitSeq(strings.Join(cells, separator), "\n") {
		if Fits(strings.Split(line, separator), columns) {
			count++
		}
	}
	return count
}
