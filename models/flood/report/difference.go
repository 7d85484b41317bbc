package report

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/models/flood"
)

// verdict puts a scenario's difference into words. Only one kind of change can be said to save or to add anything.
func (p page) verdict(d *flood.Difference) string {
	lower, higher := "Saves %s a year", "Adds %s a year"
	if len(d.DiffersIn) > 1 {
		lower, higher = "%s a year lower, all told", "%s a year higher, all told"
	}
	switch {
	case d.Mean+d.Errors.Total < 0:
		return fmt.Sprintf(lower, p.Money.Short(-d.Mean))
	case d.Mean-d.Errors.Total > 0:
		return fmt.Sprintf(higher, p.Money.Short(d.Mean))
	}
	return "No clear difference"
}

// Mixed says that a difference is of several kinds of change at once, or nothing if it is of one or is between rivals.
func Mixed(s flood.Scenario) string {
	d := s.Difference
	if len(d.DiffersIn) < 2 || s.Appraisal != nil && s.Appraisal.Rival != "" {
		return ""
	}
	return fmt.Sprintf("It differs from %s in %s at once, so this is the worth of none of them alone. For that, set its key against to a scenario that differs in only one.",
		d.Against, english.WordSeries(d.DiffersIn, "and"))
}
