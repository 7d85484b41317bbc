package jobfile

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	averageLabel   = regexp.MustCompile(`(?i)^(average( .*)?|avg|mean|mittel(wert)?|durchschnitt|moyenne|gemiddelde?|promedio):?$`)
	statisticLabel = regexp.MustCompile(`(?i)^((min|max)(imum)?|median|count|variance|sd|std\.?|st(andar)?d?\.? ?dev(iation)?)[.:]?$`)
)

// An averages finds a row that is labelled as the mean of the cases above it, holds that, and has no case below it.
// Further up it is an ordinary case, as in a table that has a dry, an average and a wet year for each of several sites.
// It also finds two such rows, as Min and Max, that hold just the least and the greatest of a column.
type averages struct {
	means []runningMean // for each column that the job uses
	// line is that of the average, and rangeLine that of the later of the other two.
	line, rangeLine int
}

type runningMean struct {
	sum, least, greatest float64
	cases                int
	// These say that a statistic below the latest case has repeated that value.
	showsLeast, showsGreatest bool
}

// add takes the next row, and its cells that the job uses.
func (a *averages) add(line int, row, used []string) {
	if label := cmp.Or(row...); hasNoDigit(label) && statisticLabel.MatchString(label) {
		a.addStatistic(line, used)
		return
	}
	isLabelled, isNear := slices.ContainsFunc(row, isAverageLabel), false
	for i, cell := range used {
		if value, ok := finiteValue(cell); ok {
			above := a.means[i]
			isNear = isNear || isLabelled && value != 0 && above.isShownAs(value)
			a.means[i] = above.with(value)
		}
	}
	a.line, a.rangeLine = 0, 0
	if isNear {
		a.line = line
	}
}

// hasNoDigit spares most cells the patterns.
func hasNoDigit(cell string) bool { return !strings.ContainsAny(cell, digits) }

func isAverageLabel(cell string) bool { return hasNoDigit(cell) && averageLabel.MatchString(cell) }

func (a *averages) addStatistic(line int, used []string) {
	for i, cell := range used {
		m := &a.means[i]
		if value, ok := finiteValue(cell); ok && m.cases > fewestAddends && m.least < m.greatest {
			m.showsLeast, m.showsGreatest = m.showsLeast || value == m.least, m.showsGreatest || value == m.greatest
			if m.showsLeast && m.showsGreatest {
				a.rangeLine = cmp.Or(a.rangeLine, line)
			}
		}
	}
}

func (m runningMean) with(value float64) runningMean {
	if m.cases == 0 {
		m.least, m.greatest = value, value
	}
	return runningMean{sum: m.sum + value, least: min(m.least, value), greatest: max(m.greatest, value), cases: m.cases + 1}
}

// isShownAs allows for a spreadsheet's rounding. It is false for two cases, since an average year may follow a dry and a wet one.
func (m runningMean) isShownAs(value float64) bool {
	if m.cases <= fewestAddends {
		return false
	}
	gap := math.Abs(value - m.sum/float64(m.cases))
	_, decimals, _ := strings.Cut(strconv.FormatFloat(value, 'f', -1, 64), ".")
	return gap <= max(0.01*math.Abs(value), math.Pow10(-len(decimals))/2)
}

// checkLast comes once the table has ended.
func (a *averages) checkLast() error {
	switch {
	case a.line > 0:
		return fmt.Errorf("row %d looks like a row of averages: remove it and any below it, or if it is a case, move it to the top", a.line)
	case a.rangeLine > 0:
		return fmt.Errorf("row %d and one above it look like the least and the greatest of the cases: remove them, or if they are cases, move them to the top", a.rangeLine)
	}
	return nil
}
