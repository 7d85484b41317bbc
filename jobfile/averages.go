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
	averageLabel   = regexp.MustCompile(`(?i)^(average|avg|mean|mittel(wert)?|durchschnitt|moyenne|gemiddelde?|promedio):?$`)
	statisticLabel = regexp.MustCompile(`(?i)^((min|max)(imum)?|median|count|variance|sd|std\.?|st(andar)?d?\.? ?dev(iation)?)[.:]?$`)
)

// An averages finds a row that is labelled as the mean of the cases above it, holds that, and has no case below it.
// Further up it is an ordinary case, as in a table that has a dry, an average and a wet year for each of several sites.
type averages struct {
	means []runningMean // for each column that the job uses
	line  int
}

type runningMean struct {
	sum   float64
	cases int
}

// add takes the next row, and its cells that the job uses.
func (a *averages) add(line int, row, used []string) {
	if statisticLabel.MatchString(cmp.Or(row...)) {
		return
	}
	isNear := false
	for i, cell := range used {
		if value, ok := finiteValue(cell); ok {
			above := a.means[i]
			isNear = isNear || value != 0 && above.isShownAs(value)
			a.means[i] = runningMean{above.sum + value, above.cases + 1}
		}
	}
	a.line = 0
	if isNear && slices.ContainsFunc(row, averageLabel.MatchString) {
		a.line = line
	}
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
	if a.line == 0 {
		return nil
	}
	return fmt.Errorf("row %d looks like a row of averages: remove it and any below it, or if it is a case, move it to the top", a.line)
}
