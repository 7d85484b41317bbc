package csvtable

import (
	"errors"
	"slices"
	"strconv"
	"strings"
)

// IsBlank reports whether the cells hold nothing but spaces.
func IsBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

// Fits reports whether a row has a cell for each of a header's columns, and nothing beyond them.
func Fits(row []string, columns int) bool { return len(row) >= columns && IsBlank(row[columns:]) }

// checkQuotes refuses a row that may be several. A quote mark that starts a cell, as a ditto mark does, makes one cell
// of all up to the next mark. So a cell may span lines only if those would not be rows without the marks.
// The cells must not have been trimmed, and text is the row as it was written.
func checkQuotes(row []string, text []byte, columns int, separator rune) error {
	for _, cell := range row {
		if strings.Contains(cell, "\n") && (hasLoneMark(cell, string(separator)) || wholeLines(row, text, columns, string(separator)) > 1) {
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
func wholeLines(row []string, text []byte, columns int, separator string) (count int) {
	cells, spaced := slices.Clone(row), isSpaced(text, separator)
	for i, cell := range cells {
		if !spaced && cell == strings.TrimSpace(cell) { // both marks touch text, so a comma with a space after it is prose
			cells[i] = strings.ReplaceAll(cell, separator+" ", " ")
		}
	}
	typed := strings.Split(strings.Join(row, separator), "\n")
	for i, line := range strings.Split(strings.Join(cells, separator), "\n") {
		if Fits(strings.Split(line, separator), columns) || isLikeNext(typed, i, columns, separator) {
			count++
		}
	}
	return count
}

// isSpaced reports whether a space follows a separator outside the quote marks. Such a space is then no sign of prose.
func isSpaced(text []byte, separator string) bool {
	for i, piece := range strings.Split(string(text), `"`) {
		if i%2 == 0 && strings.Contains(piece, separator+" ") {
			return true
		}
	}
	return false
}

// isLikeNext reports whether a line is a row with numbers, and the next, or else the first, has numbers in the same cells.
func isLikeNext(lines []string, i, columns int, separator string) bool {
	cells, next := strings.Split(lines[i], separator), strings.Split(lines[(i+1)%len(lines)], separator)
	return Fits(cells, columns) && slices.ContainsFunc(cells, isNumber) &&
		slices.EqualFunc(cells, next, func(a, b string) bool { return isNumber(a) == isNumber(b) })
}

func isNumber(cell string) bool {
	_, err := strconv.ParseFloat(strings.TrimSpace(cell), 64)
	return err == nil
}
