package report

import (
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
)

const (
	curvePoints   = 200
	longestPeriod = 10_000
	// usualLabel is the length of one such as $250k. A currency with no symbol takes more.
	usualLabel = 5
)

// chart is the exceedance curves: loss against the logarithm of the return period.
// Its coordinates are percentages, so that the plot stretches and its labels do not.
type chart struct {
	Periods, Losses []tick
	Curves          []curve
	Band            string // the outline of the baseline's range, if it has one
	// Margin is the room for the losses' labels, in widths of a digit, if the usual room is too little.
	Margin int
}

type tick struct {
	At, Label string
	Minor     bool // left out where there is little room
}

type curve struct{ Name, Line string }

func newChart(results *flood.Results) chart {
	last := max(min(flood.WellMetPeriod(results.Study), longestPeriod), 2)
	drawn := results.Scenarios[:min(len(results.Scenarios), drawnScenarios)]
	ranged := rangedLosses(&drawn[0], last)

	largest := 1.0
	for _, s := range drawn {
		largest = max(largest, s.Curve.Loss(last))
	}
	for _, loss := range ranged {
		largest = max(largest, loss.Range.High)
	}
	step := roundBelow(largest / 3.5)
	steps := math.Ceil(largest / step)
	x := func(period float64) string { return fmt.Sprintf("%.2f", 100*portable.Log(period)/portable.Log(last)) }
	y := func(loss float64) string { return fmt.Sprintf("%.2f", 100-100*loss/(step*steps)) }
	at := func(period, loss float64) string { return x(period) + "," + y(loss) + " " }

	var c chart
	for i := range int(steps) + 1 {
		c.Losses = append(c.Losses, tick{At: y(float64(i) * step), Label: Money(results.Currency).Short(float64(i) * step)})
	}
	for _, loss := range c.Losses {
		if length := utf8.RuneCountInString(loss.Label); length > usualLabel {
			c.Margin = max(c.Margin, length+1)
		}
	}
	for period := roundBelow(last); period >= 1; period = roundBelow(period * 0.99) {
		c.Periods = append(c.Periods, tick{x(period), whole(period), !strings.HasPrefix(whole(period), "1")})
	}
	for _, loss := range ranged {
		c.Band = at(float64(loss.ReturnPeriod), loss.Range.Low) + c.Band + at(float64(loss.ReturnPeriod), loss.Range.High)
	}
	for _, s := range drawn {
		line := curve{Name: s.Name}
		for point := range curvePoints + 1 {
			period := min(portable.Pow(last, float64(point)/curvePoints), last)
			line.Line += at(period, s.Curve.Loss(period))
		}
		c.Curves = append(c.Curves, line)
	}
	return c
}

// rangedLosses returns the losses up to a period, if the record's length gives them ranges.
func rangedLosses(s *flood.Scenario, last float64) (losses []flood.PeriodLoss) {
	for _, loss := range s.Losses {
		if loss.Range != nil && float64(loss.ReturnPeriod) <= last {
			losses = append(losses, loss)
		}
	}
	return losses
}
