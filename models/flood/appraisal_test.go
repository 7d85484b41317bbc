package flood

import (
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestAVerdictTakesInEveryErrorAndARivalsCost(t *testing.T) {
	const annuity = 1/1.1 + 1/1.21
	saving := func(amount, errors float64) Scenario {
		return Scenario{Difference: &Difference{Mean: -amount, Range: &Range{-amount - 30, -amount + 20}, Errors: &Errors{Total: errors}}}
	}
	r := &Results{Study: &study.Study{Economics: &study.Economics{DiscountRate: 0.1, Period: 2}}}
	cases := []struct {
		Scenario
		cost    *study.Cost
		against int
		want    Verdict
	}{
		{},
		{saving(100, 5), &study.Cost{First: 100, Annual: 10}, 0, Pays},
		{saving(100, 15), &study.Cost{First: 100, Annual: 10}, 0, Unclear}, // only the range and the errors together reach its cost
		{saving(100, 5), &study.Cost{First: 240}, 0, DoesNotPay},
		{saving(50, 5), &study.Cost{First: 260}, 3, Better},
		{saving(-10, 5), &study.Cost{First: 100}, 3, Better},
		{saving(-100, 5), &study.Cost{First: 200}, 3, Worse},
		{Scenario{}, &study.Cost{First: 1}, 0, Unclear},
	}
	for _, c := range cases {
		r.Scenarios, r.Study.Scenarios = append(r.Scenarios, c.Scenario), append(r.Study.Scenarios, study.Scenario{Name: "any", Cost: c.cost, Against: c.against})
	}
	r.addAppraisals()
	for i, c := range cases[1:] {
		if got := r.Scenarios[1+i].Appraisal; got.Verdict != c.want {
			t.Errorf("scenario %d is %+v, and not %s", 1+i, got, c.want)
		}
	}
	first, dearer, cheaper := r.Scenarios[1].Appraisal, r.Scenarios[4].Appraisal, r.Scenarios[5].Appraisal
	checkFigures(t, 1e-12, map[string][2]float64{
		"the cost": {first.Cost, 100 + 10*annuity}, "the benefit": {first.Benefit.Value, 100 * annuity},
		"the low net value": {first.NetPresentValue.Low, 65*annuity - 100}, "the high ratio": {first.BenefitCostRatio.High, 135 * annuity / (100 + 10*annuity)},
		"the further ratio": {dearer.BenefitCostRatio.Value, 50 * annuity / 20}, "the cheaper one's net value": {cheaper.NetPresentValue.Value, 140 - 10*annuity},
	})
	if cheaper.BenefitCostRatio != nil || r.Scenarios[7].Appraisal.Benefit != nil || r.Scenarios[0].Appraisal != nil {
		t.Error("a figure is given that has no meaning")
	}
}
