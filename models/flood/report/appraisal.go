package report

import (
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Verdict says whether a measure pays.
func Verdict(a *flood.Appraisal) string {
	switch {
	case a.Verdict == flood.Pays:
		return "Pays"
	case a.Verdict == flood.DoesNotPay:
		return "Does not pay"
	case a.Verdict == flood.Better:
		return "Better value than " + a.Rival
	case a.Verdict == flood.Worse:
		return "Worse value than " + a.Rival
	case a.Rival != "":
		return "Cannot tell if it is better value than " + a.Rival
	}
	return "Cannot tell if it pays"
}

// Appraisal gives the figures behind a scenario's [Verdict], for the page and the text alike.
func (m Money) Appraisal(s flood.Scenario) (sentences []string) {
	a := s.Appraisal
	costs, more := "It costs "+m.Short(a.Cost), ""
	if a.Rival != "" {
		costs, more = fmt.Sprintf("%s in place of the %s of %s", costs, m.Short(a.RivalCost), a.Rival), " more"
	}
	if a.Benefit == nil {
		return []string{costs + ", and the study cannot tell what it saves."}
	}
	saves := m.Short(a.Benefit.Value) + more
	if a.Benefit.Value < 0 && a.Rival != "" {
		saves = m.Short(-a.Benefit.Value) + " less"
	}
	net := fmt.Sprintf("The net present value is %s (%s)", m.Short(a.NetPresentValue.Value), m.Span(&a.NetPresentValue.Range))
	if r := a.BenefitCostRatio; r != nil {
		net += fmt.Sprintf(", and the benefit-cost ratio %s (%s to %s)", ratio(r.Value), ratio(r.Low), ratio(r.High))
	}
	if a.Rival != "" {
		net = "Over " + a.Rival + ", t" + net[1:]
	}
	spans := "Those spans take in the record's range and every measured error."
	if s.Difference.Range == nil {
		spans = "Those spans take in every measured error, but no doubt about how often the floods come."
	}
	if s.Difference.Errors.CellsUnmeasured {
		spans += " The size of the cells adds an error that was not measured."
	}
	return []string{fmt.Sprintf("%s, and saves %s.", costs, saves), net + ".", spans}
}

func ratio(value float64) string {
	if rounded := math.Round(100 * value); rounded < 0 {
		return fmt.Sprintf("−%.2f", -rounded/100)
	}
	return fmt.Sprintf("%.2f", math.Abs(value))
}

// DescribeEconomics says what present values rest on.
func DescribeEconomics(e *study.Economics) string {
	return fmt.Sprintf("Costs and savings are present values over %d years at %s a year. Only damage to structures and contents counts, and it is the same in every year.", e.Period, percent(e.DiscountRate))
}

func describeCosts(s *study.Study) (facts []Fact) {
	money := Money(s.Currency)
	for _, scenario := range s.Scenarios {
		if c := scenario.Cost; c != nil {
			facts = append(facts, Fact{"Cost", fmt.Sprintf("%s: %s at the start, and %s a year.", scenario.Name, money.Exact(c.First), money.Exact(c.Annual))})
		}
	}
	if facts != nil {
		facts = append(facts, Fact{"Economics", DescribeEconomics(s.Economics)})
	}
	return facts
}

// Appraised returns the scenarios that have a cost.
func Appraised(results *flood.Results) []flood.Scenario {
	return slices.DeleteFunc(slices.Clone(results.Scenarios), func(s flood.Scenario) bool { return s.Appraisal == nil })
}
