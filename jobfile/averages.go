package jobfile

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

var (
	averageLabel   = regexp.MustCompile(`(?i)^(average( .*)?|avg|mean|mittel(wert)?|durchschnitt|moyenne|gemiddelde?|promedio):?$`)
	statisticLabel = regexp.MustCompile(`(?i)^((min|max)(imum)?|median|count|variance|sd|std\.?|st(andar)?d?\.? ?dev(iation)?)[.:]?$`)
)

// An averages finds a row that is labelled as the mean of the cases above it. In the last row, one cell that holds its column's mean is enough.
// Further up all must. A label that comes twice in a column names a kind of case, as in a table with an average year for each of several sites.
type averages struct {
	// all has a mean for each column that the job uses. cases lacks the latest rows if they are labelled as statistics, such as Max.
	all, cases []runningMean
	labels     map[placedLabel]bool
	// line and label are those of the row to refuse. isSettled says that it need not be the last.
	line      int
	label     placedLabel
	isSettled bool
}

type placedLabel struct {
	place int
	text  string
}

type runningMean struct {
	sum, first float64
	cases      int
	varies     bool
}

func newAverages(columns int) averages {
	return averages{all: make([]runningMean, columns), cases: make([]runningMean, columns), labels: map[placedLabel]bool{}}
}

// add takes the next row, and its cells that the job uses.
func (a *averages) add(line int, row, used []string) {
	if !a.isSettled || a.label.place < len(row) && row[a.label.place] == a.label.text {
		a.line, a.isSettled = 0, false
	}
	for place, cell := range row {
		if !a.isSettled && isAverageLabel(cell) && !a.labels[placedLabel{place, cell}] && len(a.labels) < maxKnownNames {
			a.label = placedLabel{place, strings.Clone(cell)}
			a.labels[a.label] = true
			a.judge(line, used)
		}
	}
	for i, cell := range used {
		if value, ok := finiteValue(cell); ok {
			a.all[i].add(value)
		}
	}
	if label := cmp.Or(row...); !hasNoDigit(label) || !statisticLabel.MatchString(label) {
		copy(a.cases, a.all)
	}
}

func (a *averages) judge(line int, used []string) {
	allAreMeans, varies := true, false
	for i, cell := range used {
		value, ok := finiteValue(cell)
		if ok && (a.all[i].isShownAs(value) || a.cases[i].isShownAs(value)) {
			if value != 0 { // which says little
				a.line, varies = line, varies || a.all[i].varies
			}
		} else if ok {
			allAreMeans = false
		}
	}
	a.isSettled = allAreMeans && varies
}

// hasNoDigit spares most cells the patterns.
func hasNoDigit(cell string) bool { return !strings.ContainsAny(cell, digits) }

func isAverageLabel(cell string) bool { return hasNoDigit(cell) && averageLabel.MatchString(cell) }

func (m *runningMean) add(value float64) {
	if m.cases == 0 {
		m.first = value
	}
	m.sum, m.cases, m.varies = m.sum+value, m.cases+1, m.varies || value != m.first
}

// isShownAs allows for a spreadsheet's rounding. It is false for two cases, since an average year may follow a dry and a wet one.
func (m *runningMean) isShownAs(value float64) bool {
	if m.cases <= fewestAddends {
		return false
	}
	gap := math.Abs(value - m.sum/float64(m.cases))
	_, decimals, _ := strings.Cut(strconv.FormatFloat(value, 'f', -1, 64), ".")
	return gap <= max(0.01*math.Abs(value), math.Pow10(-len(decimals))/2)
}

// checkLast comes once the table has ended.
func (a *averages) checkLast() error {
	if a.line == 0 {
		return nil
	}
	return fmt.Errorf("row %d looks like a row of averages: remove it and any other statistics, or if it is a case, move it to the top", a.line)
}
