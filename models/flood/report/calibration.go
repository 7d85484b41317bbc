package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// IsCalibrated reports whether the model has water at any observed level.
func IsCalibrated(c *flood.Calibration) bool {
	return c != nil && slices.ContainsFunc(c.Floods, func(fit flood.Fit) bool {
		return slices.ContainsFunc(fit.Readings, func(r flood.Reading) bool { return r.Depth != 0 })
	})
}

// describeCalibration says how well the study fits facts from outside its terrain, or that it was compared with none.
func describeCalibration(c *flood.Calibration) Fact {
	c = cmp.Or(c, &flood.Calibration{})
	text := "This study is not calibrated: it was compared with no observed flood, and a foot of water can double a loss."
	if len(c.Floods) > 0 {
		text = describeObserved(c)
	}
	if c.Survey != nil {
		text += fmt.Sprintf(" Its terrain fits %s with an RMSE of %.2f %s.", english.Plural(c.Survey.Points, "surveyed height", ""), c.Survey.RMSE, c.Unit)
	}
	return Fact{"Calibration", text}
}

// describeObserved counts the dry points. The water that they are compared with may be far away.
func describeObserved(c *flood.Calibration) string {
	points, dry, ratings, squares := 0, 0, 0, 0.0
	for _, fit := range c.Floods {
		if fit.IsRating {
			ratings++
		}
		points, squares = points+fit.Points, squares+float64(float64(fit.RMSE*fit.RMSE)*float64(fit.Points))
		for _, reading := range fit.Readings {
			if reading.Depth == 0 {
				dry++
			}
		}
	}
	if !IsCalibrated(c) {
		return "This study is not calibrated: the model leaves every observed point dry. Add levels from the channel, or from deep water."
	}
	var sources []string
	if floods := len(c.Floods) - ratings; floods > 0 {
		sources = append(sources, english.Plural(floods, "observed flood", ""))
	}
	if ratings > 0 {
		sources = append(sources, english.Plural(ratings, "gauge's rating", "gauges' ratings"))
	}
	text := fmt.Sprintf("It fits %s of %s with an RMSE of %.2f %s.", english.Plural(points, "level", ""), english.WordSeries(sources, "and"), math.Sqrt(squares/float64(points)), c.Unit)
	if dry > 0 {
		text += fmt.Sprintf(" The model leaves %s of those points dry.", count(dry))
	}
	if c.NoBanks {
		text += " The study states that no bank or levee keeps water from any building, so no crest was checked."
	}
	return text
}

// describeEvidence says what was read, before anything is solved.
func describeEvidence(s *study.Study) (facts []Fact) {
	span := func(points []study.Point) string {
		byHeight := func(a, b study.Point) int { return cmp.Compare(a.Observed, b.Observed) }
		return fmt.Sprintf("%s, from %.2f to %.2f %s.", english.Plural(len(points), "point", ""), slices.MinFunc(points, byHeight).Observed, slices.MaxFunc(points, byHeight).Observed, s.Height.Name)
	}
	if len(s.Surveyed) > 0 {
		facts = append(facts, Fact{"Survey", span(s.Surveyed)})
	}
	for _, observed := range s.Observed {
		for _, flood := range observed.Floods {
			facts = append(facts, Fact{"Observed", fmt.Sprintf("Flood %s, of %s: %s", observed.Name, flowText(s, flood.Event.Size), span(flood.Points))})
		}
	}
	return append(facts, DescribeUnchecked(s.Unchecked)...)
}

// DescribeUnchecked says what a study file has let pass without a check.
func DescribeUnchecked(unchecked []string) (facts []Fact) {
	for _, what := range unchecked {
		facts = append(facts, Fact{"Unchecked", map[string]string{
			study.UncheckedHeights: "The terrain is unchecked: nothing from outside it confirms its heights. One that was smoothed, or is in the wrong unit, can give ten times the loss.",
			study.UncheckedBanks:   "The banks and levees are unchecked: no survey confirms their crests. A terrain whose crests were smoothed away can fit observed levels, and give ten times the loss.",
			study.UncheckedDatum:   "The vertical datum is unchecked: the study does not say that its water levels and its ground have the same one.",
		}[what]})
	}
	return facts
}

// A fitRow is one flood's fit, or the survey's, with the point that fits worst.
type fitRow struct {
	flood.Fit
	Worst    string
	WorstOff float64
}

// Fits is the rows of the page's table.
func (p page) Fits() (rows []fitRow) {
	fits := p.Calibration.Floods
	if survey := p.Calibration.Survey; survey != nil {
		fits = append(slices.Clip(fits), *survey)
	}
	for _, fit := range fits {
		worst := slices.MaxFunc(fit.Readings, func(a, b flood.Reading) int { return cmp.Compare(math.Abs(a.Miss()), math.Abs(b.Miss())) })
		rows = append(rows, fitRow{fit, worst.Name, worst.Miss()})
	}
	return rows
}
