package flood

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Economics is what each measure is worth. All its money is in present values, at the start of the period.
type Economics struct {
	study.Economics
	Measures []Appraisal `json:"measures"`
}

// Appraisal has only its name and its cost if the study cannot tell what the measure saves.
type Appraisal struct {
	Name             string    `json:"name"`
	Cost             float64   `json:"cost"`
	Benefit          *Estimate `json:"benefit,omitempty"`
	NetPresentValue  *Estimate `json:"net_present_value,omitempty"`
	BenefitCostRatio *Estimate `json:"benefit_cost_ratio,omitempty"`
}

// Estimate is a figure that rests on scenarios' differences.
type Estimate struct {
	Value float64 `json:"value"`
	// Range is from the length of the gauges' records, and nil without that.
	Range *Range `json:"range,omitempty"`
	// Low and High are the 95% interval from the sampling of years, widened by any error of the cells' size.
	Low  float64 `json:"low"`
	High float64 `json:"high"`
}

// through takes a function that rises.
func (e *Estimate) through(f func(float64) float64) *Estimate {
	mapped := &Estimate{Value: f(e.Value), Low: f(e.Low), High: f(e.High)}
	if e.Range != nil {
		mapped.Range = &Range{f(e.Range.Low), f(e.Range.High)}
	}
	return mapped
}

// addEconomics must follow all that makes or withholds a Difference.
func (r *Results) addEconomics() {
	e := r.Study.Economics
	if e == nil || len(e.Measures) == 0 {
		return
	}
	r.Economics = &Economics{Economics: *e}
	for _, m := range e.Measures {
		cost, weights := discount(e, m)
		a := Appraisal{Name: m.Name, Cost: cost, Benefit: r.benefit(m.Stages, weights)}
		if a.Benefit != nil {
			a.NetPresentValue = a.Benefit.through(func(benefit float64) float64 { return benefit - cost })
			a.BenefitCostRatio = a.Benefit.through(func(benefit float64) float64 { return benefit / cost })
		}
		r.Economics.Measures = append(r.Economics.Measures, a)
	}
}

// discount returns the present value of a measure's costs, and that of saving 1 a year in each of its stages. Savings and upkeep
// fall at the end of each year. A year's saving is linear between those of the two nearest stages, and level beyond the first and the last.
func discount(e *study.Economics, m study.Measure) (cost float64, weights []float64) {
	weights, factor := make([]float64, len(m.Stages)), 1.0
	for year := e.Year; year < e.Year+e.Period; year++ {
		if year == m.Built {
			cost += float64(factor * m.Cost)
		}
		if factor /= 1 + e.DiscountRate; year < m.Built {
			continue
		}
		cost += float64(factor * m.AnnualCost)
		switch next := slices.IndexFunc(m.Stages, func(s study.Stage) bool { return s.Year > year }); next {
		case 0:
			weights[0] += factor
		case -1:
			weights[len(weights)-1] += factor
		default:
			along := float64(year-m.Stages[next-1].Year) / float64(m.Stages[next].Year-m.Stages[next-1].Year)
			weights[next-1] += float64(factor * (1 - along))
			weights[next] += float64(factor * along)
		}
	}
	return cost, weights
}

// benefit adds up the stages' errors as they are. They meet the same floods, so they err the same way.
func (r *Results) benefit(stages []study.Stage, weights []float64) *Estimate {
	var b Estimate
	var refits []float64
	for i, stage := range stages {
		d := r.Scenarios[stage.Scenario].Difference
		if d == nil {
			return nil
		}
		b.Value -= float64(weights[i] * d.Mean)
		b.Low -= float64(weights[i] * (d.High + d.CellError))
		b.High -= float64(weights[i] * (d.Low - d.CellError))
		if len(refits) == 0 {
			refits = make([]float64, len(d.refits))
		}
		for refit, change := range d.refits {
			refits[refit] -= float64(weights[i] * change)
		}
	}
	if len(refits) > 0 {
		b.Range = rangeOf(refits)
	}
	return &b
}
