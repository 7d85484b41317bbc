package report

import (
	"fmt"
	"math"

	"github.com/tidepool-compute/tidepool/models/flood"
)

// The plot's corners, in the units of the chart's 960 × 420 view box.
const (
	plotLeft, plotRight = 72.0, 936.0
	plotTop, plotBottom = 16.0, 368.0
)

const (
	curvePoints = 200
	// A curve stops at the tenth worst year, beyond which it is mostly noise.
	fewestYearsBeyond = 10
	longestPeriod     = 10_000
)

// chart is the exceedance curves: loss against the logarithm of the return period.
type chart struct {
	Periods, Losses []tick
	Curves          []curve
}

type tick struct {
	At    string
	Label string
}

// curve is the points of a line, and of the outline of its 95% confidence band.
type curve struct{ Line, Band string }

func newChart(results *flood.Results) chart {
	years := float64(results.RankedYears)
	last := max(min(years/fewestYearsBeyond, longestPeriod), 2)
	x := func(period float64) float64 { return plotLeft + (plotRight-plotLeft)*math.Log(period)/math.Log(last) }

	// The rank of a quantile's loss is binomial, so its error needs no model.
	bounds := func(s *flood.Scenario, period float64) (low, high float64) {
		rank := years / period
		spread := 1.96 * math.Sqrt(rank*(1-1/period))
		return s.Ranking[int(min(math.Ceil(rank+spread), years))-1], s.Ranking[int(max(rank-spread, 1))-1]
	}
	largest := 1.0
	for i := range results.Scenarios {
		_, high := bounds(&results.Scenarios[i], last)
		largest = max(largest, high)
	}
	step := roundBelow(largest / 3.5)
	steps := math.Ceil(largest / step)
	y := func(loss float64) float64 { return plotBottom - (plotBottom-plotTop)*loss/(step*steps) }

	var c chart
	for i := range int(steps) + 1 {
		c.Losses = append(c.Losses, tick{fmt.Sprintf("%.1f", y(float64(i)*step)), Money(results.Currency).Short(float64(i) * step)})
	}
	for period := roundBelow(last * 1.001); period >= 1; period = roundBelow(period * 0.99) {
		c.Periods = append(c.Periods, tick{fmt.Sprintf("%.1f", x(period)), whole(period)})
	}
	for i := range results.Scenarios {
		s := &results.Scenarios[i]
		var drawn curve
		for point := range curvePoints + 1 {
			period := min(math.Pow(last, float64(point)/curvePoints), years)
			low, high := bounds(s, period)
			at := func(loss float64) string { return fmt.Sprintf("%.1f,%.1f ", x(period), y(loss)) }
			drawn.Line += at(s.Ranking.Loss(period))
			drawn.Band = at(low) + drawn.Band + at(high)
		}
		c.Curves = append(c.Curves, drawn)
	}
	return c
}
