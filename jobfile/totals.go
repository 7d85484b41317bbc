package jobfile

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

var (
	totalLabel = regexp.MustCompile(`(?i)^((grand )?totals?|sum):?$`)
	// totalWord may be part of a case's name, so it counts only beside a sum.
	totalWord = regexp.MustCompile(`(?i)tota+l|s[uo]m+[ae]?\b|gesamt|ergebnis|\b(all|whole|entire)\b|overall|aggregate|razem|celkem|i alt|yhteensä|összesen|toplam|итог|всего|合計|合计|总计|합계`)
)

// A totals finds a row that adds up the cases above it. A sum alone proves little, as in 1, 2, 3 and 6 hours.
// So the row must also be labelled as one. Or it is the last, and starts unlike the others or is too exact a sum for chance.
type totals struct {
	sums []runningSum // for each column that the job uses
	// latest and before are the last two rows, and the rest describes the latest.
	latest, before []string
	// isNear says that a cell is its column's sum, to within a spreadsheet's rounding.
	isNear bool
	// isSum says that a cell is just that sum, and isNoChance that a case would hardly be.
	isSum, isNoChance bool
	lacksACell        bool
	// headLine is the first row's, if that is labelled as a total.
	headLine int
}

type runningSum struct {
	first, sum, largest float64
	addends             int // those that are not zero
	hasFallen           bool
	// grain is the largest number of millionths of which each addend is a multiple.
	grain float64
}

const (
	fewestAddends = 2
	// manyAddends are too many to add up to the next case by chance, unless they rise in steps, as 1, 2, 3, 6 and 12 do.
	manyAddends = 5
	// Fewer addends are enough if their sum has manyGrains, as that of 41.3, 92.7 and 50.2 does, and that of 24, 48 and 72 does not.
	manyGrains = 100
	// Cells that were saved as they are shown may add up to mostRounding more or less than their total.
	mostRounding = 0.05
	// longestStep bounds a step of such a series, as a factor.
	longestStep = 4
)

// add takes the next row, and its cells that the job uses.
func (t *totals) add(line int, row, used []string) error {
	t.before, t.latest = t.latest, t.before
	t.latest = append(t.latest[:0], row...)
	t.isNear, t.isSum, t.isNoChance, t.lacksACell = false, false, false, slices.Contains(used, "")
	for i, cell := range used {
		if value, ok := finiteValue(cell); ok && value != 0 {
			t.addValue(&t.sums[i], value)
		}
	}
	if t.before == nil && slices.ContainsFunc(row, totalLabel.MatchString) {
		t.headLine = line
	}
	if t.isNear && hasOwnTotalWord(t.latest, t.before) {
		return errTotals(line)
	}
	return nil
}

// hasOwnTotalWord reports whether a row has one in a column where its neighbour has none, or another.
func hasOwnTotalWord(row, neighbour []string) bool {
	for i, cell := range row {
		if word := totalWord.FindString(cell); word != "" && (i >= len(neighbour) || !strings.EqualFold(word, totalWord.FindString(neighbour[i]))) {
			return true
		}
	}
	return false
}

func (t *totals) addValue(above *runningSum, value float64) {
	size := math.Abs(value)
	if gap := math.Abs(value-above.sum) / size; above.addends >= fewestAddends {
		t.isNear = t.isNear || gap < 0.01 || size > above.largest && gap <= above.rounding(size)
		if gap < 1e-9 && size > above.largest {
			isStep := !above.hasFallen && size <= longestStep*above.largest
			doubles := !above.hasFallen && millionths(size) == 2*millionths(above.largest)
			isExact := !doubles && above.addends > fewestAddends && above.grain > 0 && millionths(size) >= manyGrains*above.grain
			t.isSum, t.isNoChance = true, t.isNoChance || isExact || above.addends >= manyAddends && !isStep
		}
	}
	*above = runningSum{cmp.Or(above.first, value), above.sum + value, max(above.largest, size), above.addends + 1, above.hasFallen || size < above.largest, commonGrain(above.grain, millionths(size))}
}

// rounding is the share by which the addends, as a spreadsheet shows them, may miss a total of some size.
func (s runningSum) rounding(size float64) float64 {
	return min(float64(s.addends)/2*min(s.grain/1e6, 1)/size, mostRounding)
}

func finiteValue(cell string) (value float64, ok bool) {
	value, err := strconv.ParseFloat(cell, 64)
	return value, err == nil && !math.IsNaN(value) && !math.IsInf(value, 0)
}

// millionths stays finite, so that [commonGrain] ends.
func millionths(size float64) float64 { return math.Round(min(size, 1e300) * 1e6) }

func commonGrain(a, b float64) float64 {
	for b > 0 {
		a, b = b, math.Mod(a, b)
	}
	return a
}

// checkLast judges the latest row, once that is known to be the last.
func (t *totals) checkLast(line int) error {
	// In a later cell the label may be a case's, as in a breach that is none, partial or total.
	isLabelled := totalLabel.MatchString(cmp.Or(t.latest...)) || (t.isNear || t.lacksACell) && slices.ContainsFunc(t.latest, totalLabel.MatchString)
	if isLabelled || t.isNoChance || t.isSum && t.standsOut() {
		return errTotals(line)
	}
	if t.headLine > 0 && slices.ContainsFunc(t.sums, runningSum.startsWithItsTotal) {
		return fmt.Errorf("row %d looks like a row of totals: remove it, or if it is a case, move it down by one", t.headLine)
	}
	return nil
}

func (s runningSum) startsWithItsTotal() bool {
	size := math.Abs(s.first)
	return s.addends > fewestAddends && math.Abs(s.sum-2*s.first)/size <= max(0.01, s.rounding(size))
}

func (t *totals) standsOut() bool {
	return hasWord(t.latest[0]) != hasWord(t.before[0]) || t.latest[0] == "" && t.before[0] != ""
}

func hasWord(cell string) bool { return strings.ContainsFunc(cell, unicode.IsLetter) }

func errTotals(line int) error {
	return fmt.Errorf("row %d looks like a row of totals: remove it, or if it is a case, move it up", line)
}
