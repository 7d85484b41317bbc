package report

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/models/flood"
)

// Worth is an appraisal in words.
type Worth struct {
	Name, Verdict, Cost string
	Benefit, Net, Ratio Figure
}

// Figure is a value, its range from the record if it has one, its interval from sampling, and the span of both.
type Figure struct{ Value, Range, Interval, Span string }

// DescribeDiscounting says what a study's present values are.
func DescribeDiscounting(e *flood.Economics) string {
	text := fmt.Sprintf("Present values over %d years", e.Period)
	if e.Year != 0 {
		text += fmt.Sprint(" from ", e.Year)
	}
	return text + fmt.Sprintf(", at %.6g%% a year", 100*e.DiscountRate)
}

// Worths returns one for each of a study's measures.
func Worths(results *flood.Results) (worths []Worth) {
	money := Money(results.Currency)
	ratio := func(value float64) string { return fmt.Sprintf("%.2f", value) }
	for _, a := range results.Economics.Measures {
		worths = append(worths, Worth{a.Name, pays(a.NetPresentValue), money.Short(a.Cost),
			figureOf(a.Benefit, money.Short), figureOf(a.NetPresentValue, money.Short), figureOf(a.BenefitCostRatio, ratio)})
	}
	return worths
}

// Worths is for the template.
func (p page) Worths() []Worth { return Worths(p.Results) }

// Discounting is too.
func (p page) Discounting() string { return DescribeDiscounting(p.Economics) }

func figureOf(e *flood.Estimate, text func(float64) string) Figure {
	if e == nil {
		return Figure{Value: "unknown"}
	}
	low, high := spanOf(e)
	f := Figure{Value: text(e.Value), Span: text(low) + " to " + text(high), Interval: text(e.Low) + " to " + text(e.High)}
	if e.Range != nil {
		f.Range = text(e.Range.Low) + " to " + text(e.Range.High)
	}
	return f
}

func spanOf(e *flood.Estimate) (low, high float64) {
	if e.Range == nil {
		return e.Low, e.High
	}
	return min(e.Low, e.Range.Low), max(e.High, e.Range.High)
}

func pays(net *flood.Estimate) string {
	if net == nil {
		return "Cannot tell"
	}
	switch low, high := spanOf(net); {
	case low > 0:
		return "Pays"
	case high < 0:
		return "Does not pay"
	}
	return "May or may not pay"
}
