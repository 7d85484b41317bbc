package report

import (
	"cmp"
	"fmt"
	"html/template"
	"math"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/models/flood"
)

func countBuildings(n int) string { return count(n) + " " + english.PluralWord(n, "building", "") }

// Harm says whom a measure leaves worse off, for the page and the text alike.
func (m Money) Harm(h *flood.Harm) string {
	text := fmt.Sprintf("No building is worse off than in %s", h.Against)
	if h.WorseOff > 0 {
		text = fmt.Sprintf("It leaves %s worse off than in %s, by %s a year in all", countBuildings(h.WorseOff), h.Against, m.Short(h.Added))
	}
	if h.BetterOff > 0 {
		text += fmt.Sprintf(". It spares %s a loss of %s a year", countBuildings(h.BetterOff), m.Short(h.Saved))
	}
	if len(h.Rises) == 0 {
		return text + "."
	}
	most := slices.MaxFunc(h.Rises, func(a, b flood.Rise) int { return cmp.Compare(a.To-a.From, b.To-b.From) })
	text += fmt.Sprintf(". It raises the %s-year loss from %s to %s", count(most.ReturnPeriod), m.Short(most.From), m.Short(most.To))
	var others []string
	for _, rise := range h.Rises {
		if rise != most {
			others = append(others, count(rise.ReturnPeriod))
		}
	}
	if others != nil {
		text += ", and the loss at " + english.OxfordWordSeries(others, "and") + " years by less"
	}
	return text + "."
}

// harmBeside is what stands beside a measure's verdict, if it harms anyone.
func harmBeside(h *flood.Harm) string {
	if h == nil || h.WorseOff == 0 {
		return ""
	}
	return countBuildings(h.WorseOff) + " worse off"
}

// A harmMap shows the buildings whose loss a measure changes.
type harmMap struct {
	Name, Text    string
	Works         template.URL
	Worse, Better []dot
	Pins          []pin
	Worst         []harmedBuilding
}

type harmedBuilding struct {
	ID            string
	Before, After float64
}

// addHarms draws each measure that harms any building.
func (m *maps) addHarms(results *flood.Results, before []float64) {
	money := Money(results.Currency)
	for i, s := range results.Scenarios {
		if harmBeside(s.Harm) == "" || len(m.Harms) == drawnScenarios {
			continue
		}
		drawn, changes := harmMap{Name: s.Name, Text: money.Harm(s.Harm), Works: paintWorks(results, i, before)}, s.Harm.Changes
		savings := make([]float64, len(changes))
		for row, change := range changes {
			savings[row] = -change
		}
		dots := func(amounts []float64, word string) (all []dot) {
			largest := slices.Max(amounts) // on one scale, a levee's savings would hide all its harm
			for _, row := range byLoss(amounts, mappedBuildings) {
				if b := results.Study.Buildings[row]; amounts[row] > 0 {
					title := fmt.Sprintf("%s (%s): %s a year %s", b.ID, b.Occupancy, money.Exact(amounts[row]), word)
					all = append(all, m.dotAt(b, 3+float64(11*math.Sqrt(amounts[row]/largest)), title))
				}
			}
			return all
		}
		drawn.Worse, drawn.Better = dots(changes, "more"), dots(savings, "less")
		for _, row := range byLoss(changes, min(listedBuildings, s.Harm.WorseOff)) {
			drawn.Worst = append(drawn.Worst, harmedBuilding{results.Study.Buildings[row].ID, s.BuildingLoss[row] - changes[row], s.BuildingLoss[row]})
		}
		drawn.Pins = m.pinFirst(drawn.Worse)
		m.Harms = append(m.Harms, drawn)
	}
}
