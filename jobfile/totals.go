package jobfile

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

var (
	totalLabel = regexp.MustCompile(`(?i)^(grand )?totals?:?$`)
	// totalWord may be part of a case's name, so it counts only beside a sum.
	totalWord = regexp.MustCompile(`(?i)tota+l|s[uo]m+[ae]?\b|gesamt|ergebnis|\ball\b|overall|razem|celkem|i alt|yhteensä|összesen|toplam|итог|всего|合計|合计|总计|합계`)
)

// A totals finds a row that adds up the cases above it. A sum alone proves little, as in 1, 2, 3 and 6 hours.
// So the row must also be labelled as one. Or it is the last, and has many cases above it or is labelled unlike them.
type totals struct {
	sums []runningSum // for each column that the job uses
	// latest and before are the last two rows, and isNear and addends describe the latest.
	latest, before []string
	// isNear says that a cell is its column's sum, to within a spreadsheet's rounding.
	isNear bool
	// addends is the most numbers that one of its cells is just the sum of.
	addends int
}

type runningSum struct {
	sum, largest float64
	addends      int // those that are not zero
}

const (
	fewestAddends = 2
	// manyAddends are too many to add up to the next case by chance.
	manyAddends = 5
)

// add takes the next row, and its cells that the job uses.
func (t *totals) add(line int, row, used []string) error {
	t.before, t.latest = t.latest, t.before
	t.latest, t.isNear, t.addends = append(t.latest[:0], row...), false, 0
	for i, cell := range used {
		if value, err := strconv.ParseFloat(cell, 64); err == nil && value != 0 && !math.IsNaN(value) && !math.IsInf(value, 0) {
			t.addValue(&t.sums[i], value)
		}
	}
	if t.isNear && slices.ContainsFunc(row, totalWord.MatchString) && !slices.ContainsFunc(t.before, totalWord.MatchString) {
		return errTotals(line)
	}
	return nil
}

func (t *totals) addValue(above *runningSum, value float64) {
	size := math.Abs(value)
	if gap := math.Abs(value-above.sum) / size; above.addends >= fewestAddends && size > above.largest {
		if t.isNear = t.isNear || gap < 0.01; gap < 1e-9 {
			t.addends = max(t.addends, above.addends)
		}
	}
	*above = runningSum{above.sum + value, max(above.largest, size), above.addends + 1}
}

// checkLast judges the latest row, once that is known to be the last.
func (t *totals) checkLast(line int) error {
	if slices.ContainsFunc(t.latest, totalLabel.MatchString) || t.addends >= manyAddends || t.addends >= fewestAddends && t.standsOut() {
		return errTotals(line)
	}
	return nil
}

func (t *totals) standsOut() bool {
	return hasWord(t.latest[0]) != hasWord(t.before[0]) || t.latest[0] == "" && t.before[0] != "" ||
		slices.ContainsFunc(t.before, hasWord) && !slices.ContainsFunc(t.latest, hasWord)
}

func hasWord(cell string) bool { return strings.ContainsFunc(cell, unicode.IsLetter) }

func errTotals(line int) error {
	return fmt.Errorf("row %d looks like a row of totals: remove it, or if it is a case, move it up", line)
}
