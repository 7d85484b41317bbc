package report

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/models/flood"
)

const (
	damageFile, categoriesFile = "damage.csv", "categories.csv"
	// listedCategories are the costliest. The files have all.
	listedCategories = 12
)

// decimal writes a number with at most so many places.
func decimal(value float64, places int) string {
	scale := math.Pow10(places)
	return strconv.FormatFloat(math.Round(value*scale)/scale+0, 'f', -1, 64) // never -0
}

func periodCell(period float64) string {
	if period == 0 {
		return ""
	}
	return strconv.FormatFloat(period, 'f', -1, 64)
}

func writeDamageCSV(w io.Writer, results *flood.Results, scenario *flood.Scenario) error {
	s, out := results.Study, csv.NewWriter(w)
	_ = out.Write([]string{ // Error reports any failure
		"id", "occtype", "category", "x_" + s.Length.Name, "y_" + s.Length.Name, "return_period", "depth_" + s.Height.Name, "above_floor_" + s.Height.Name,
		"structure_value", "structure_pct", "structure_loss", "contents_basis", "contents_pct", "contents_loss",
	})
	for d := range scenario.Damages() {
		b := s.Buildings[d.Row]
		row := []string{
			client.TextCell(b.ID), client.TextCell(b.Occupancy), client.TextCell(s.Categories[b.Category]), strconv.FormatFloat(b.X, 'f', -1, 64), strconv.FormatFloat(b.Y, 'f', -1, 64),
			periodCell(d.Period), decimal(d.Depth/s.Height.SI, 4), decimal(d.AboveFloor/s.Height.SI, 4),
		}
		for _, part := range []flood.DamagedPart{d.Structure, d.Contents} {
			row = append(row, decimal(part.Value, 2), decimal(100*part.Share, 4), decimal(part.Loss(), 2))
		}
		_ = out.Write(row)
	}
	out.Flush()
	return out.Error()
}

func writeCategoriesCSV(w io.Writer, scenario *flood.Scenario) error {
	rows := [][]string{{"category", "buildings", "value", "average_annual_loss", "return_period", "buildings_damaged", "structure_loss", "contents_loss"}}
	for _, c := range scenario.Categories {
		average := ""
		if c.AverageAnnualLoss != nil {
			average = decimal(*c.AverageAnnualLoss, 2)
		}
		for _, f := range c.Floods {
			rows = append(rows, []string{
				client.TextCell(c.Name), strconv.Itoa(c.Buildings), decimal(c.Value, 2), average,
				periodCell(f.ReturnPeriod), strconv.Itoa(f.Damaged), decimal(f.Structure, 2), decimal(f.Contents, 2),
			})
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// CategoryTable is a scenario's costliest categories, and what one flood does to them.
type CategoryTable struct {
	Flood string // in words
	Rows  []CategoryRow
}

// CategoryRow has no average annual loss in a study of one map.
type CategoryRow struct {
	flood.Category
	flood.PeriodDamage
}

// Categories takes the 100-year flood, or else the nearest. Its last row is of all buildings.
func Categories(s *flood.Scenario) (t CategoryTable) {
	if len(s.Categories) == 0 || len(s.Categories[0].Floods) == 0 {
		return t
	}
	floods := s.Categories[0].Floods
	shown := slices.IndexFunc(floods, func(f flood.PeriodDamage) bool { return f.ReturnPeriod >= 100 })
	if t.Flood = "this flood"; shown < 0 {
		shown = len(floods) - 1
	}
	all := CategoryRow{Category: flood.Category{Name: "All"}}
	if s.OneMap == nil {
		t.Flood, all.AverageAnnualLoss = fmt.Sprintf("the %s-year flood", peak(floods[shown].ReturnPeriod)), &s.AverageAnnualLoss
	}
	for _, c := range s.Categories {
		f := c.Floods[shown]
		t.Rows = append(t.Rows, CategoryRow{c, f})
		all.Buildings, all.Value, all.Damaged = all.Buildings+c.Buildings, all.Value+c.Value, all.Damaged+f.Damaged
		all.Structure, all.Contents = all.Structure+f.Structure, all.Contents+f.Contents
	}
	cost := func(row CategoryRow) float64 { return *cmp.Or(row.AverageAnnualLoss, new(row.Structure+row.Contents)) }
	slices.SortStableFunc(t.Rows, func(a, b CategoryRow) int { return cmp.Compare(cost(b), cost(a)) })
	t.Rows = append(t.Rows[:min(len(t.Rows), listedCategories)], all)
	return t
}

// holdsPercent never rounds a doubt away.
func holdsPercent(chance float64) string {
	switch {
	case chance > 0.99 && chance < 1:
		return ">99%"
	case chance > 0 && chance < 0.01:
		return "<1%"
	}
	return decimal(100*chance, 0) + "%"
}

// Holding puts a levee's chances of holding on one line, over the record's doubt if that is known.
func Holding(results *flood.Results, levee flood.LeveeHolds) string {
	text, basis := "", "at its fitted size"
	if results.Study != nil && len(results.Study.Origins) > 1 {
		basis = "with every peak that rare at once"
	}
	for _, f := range levee.Floods {
		if text += fmt.Sprintf(", %s-year %s", count(f.ReturnPeriod), holdsPercent(*cmp.Or(f.Assurance, &f.Chance))); f.Assurance != nil {
			basis = "over the record's doubt"
		}
	}
	return fmt.Sprintf("the chance that %q holds each flood, %s:%s", levee.Name, basis, text[1:])
}

// LeveePeriods returns those of every levee's floods, or nil if no scenario has any.
func (p page) LeveePeriods() (periods []int) {
	if at := slices.IndexFunc(p.Scenarios, func(s flood.Scenario) bool { return s.Levees != nil }); at >= 0 {
		for _, f := range p.Scenarios[at].Levees[0].Floods {
			periods = append(periods, f.ReturnPeriod)
		}
	}
	return periods
}

// OneMap says what such a study's loss is.
func (m Money) OneMap(one *flood.OneMap) string {
	text := "The map is taken as exact, and nothing says how often this flood comes."
	if one.StandardDeviation <= one.MeanLoss/1e6 { // which is only rounding
		return text
	}
	return fmt.Sprintf("That is the mean over draws of floors, values and curves. Their standard deviation is %s, and the mean's standard error %s. %s", m.Short(one.StandardDeviation), m.Short(one.StandardError), text)
}
