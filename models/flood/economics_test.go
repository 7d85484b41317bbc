package flood

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func checkFigures(t *testing.T, slack float64, figures map[string][2]float64) {
	t.Helper()
	for name, pair := range figures {
		if !(math.Abs(pair[0]-pair[1]) <= slack*math.Abs(pair[1])) {
			t.Errorf("%s is %v, and by hand %v", name, pair[0], pair[1])
		}
	}
}

func TestAnAppraisalMatchesOneByHand(t *testing.T) {
	saving := func(amount float64) Scenario {
		d := &Difference{Mean: -amount, Low: -1.1 * amount, High: -0.9 * amount, CellError: 0.05 * amount}
		for refit := range 1001 {
			d.refits = append(d.refits, -amount*(0.5+float64(refit)/1000))
		}
		return Scenario{Difference: d}
	}
	r := &Results{Scenarios: []Scenario{{}, saving(100), saving(300), {}}, Study: &study.Study{Economics: &study.Economics{
		DiscountRate: 0.1, Period: 5, Year: 2030, Measures: []study.Measure{
			{Name: "wall", Cost: 440, AnnualCost: 10, Built: 2031, Stages: []study.Stage{{Scenario: 1, Year: 2031}, {Scenario: 2, Year: 2033}}},
			{Name: "unsure", Cost: 7, Built: 2030, Stages: []study.Stage{{Scenario: 3, Year: 2030}}},
		},
	}}}
	r.addEconomics()
	// It saves nothing in 2030, and then 100, 200, 300 and 300.
	const (
		benefit = 100/1.21 + 200/1.331 + 300/1.4641 + 300/1.61051
		cost    = 440/1.1 + 10/1.21 + 10/1.331 + 10/1.4641 + 10/1.61051
	)
	wall, unsure := r.Economics.Measures[0], r.Economics.Measures[1]
	net, ratio := wall.NetPresentValue, wall.BenefitCostRatio
	checkFigures(t, 1e-12, map[string][2]float64{
		"the cost": {wall.Cost, cost}, "the benefit": {wall.Benefit.Value, benefit}, "the net value": {net.Value, benefit - cost}, "the ratio": {ratio.Value, benefit / cost},
		"the low net value": {net.Low, 0.85*benefit - cost}, "the high ratio": {ratio.High, 1.15 * benefit / cost},
	})
	checkFigures(t, 0.002, map[string][2]float64{"the ratio's range": {ratio.Range.Low, 0.55 * benefit / cost}, "the net value's range": {net.Range.High, 1.45*benefit - cost}})
	if unsure != (Appraisal{Name: "unsure", Cost: 7}) {
		t.Errorf("a measure with no difference is worth %+v", unsure)
	}
}

func TestAMeasureIsWorthAnAnnuityOfItsSaving(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := brook.New().Replace("study.toml", "[flows]", "[flows]\nrecord_years = 40\nsizes = 8").
		Append("study.toml", "[economics]\ndiscount_rate = 0.03\nperiod = 50\n[[scenario]]\nname = 'buyout'\nremove_where = { occtype = 'SHOP' }\ncost = 400_000\n")
	results := run(t, load(t, site, nil), t.TempDir(), nil)
	const annuity = 25.729764 // from the tables
	d, ratio := results.Scenarios[1].Difference, results.Economics.Measures[0].BenefitCostRatio
	shops := 0.0
	for row := 2; row < 12; row += 3 {
		shops += results.Scenarios[0].BuildingLoss[row]
	}
	checkFigures(t, 1e-6, map[string][2]float64{"the ratio": {ratio.Value, annuity * shops / 400_000}})
	checkFigures(t, 0.002, map[string][2]float64{
		"its low end": {ratio.Range.Low, -annuity * d.Range.High / 400_000}, "its high end": {ratio.Range.High, -annuity * d.Range.Low / 400_000},
	})
}
