package flood

import (
	"fmt"
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
)

// polderInAStorm has one storm, and fills the more the sooner its dike fails.
func polderInAStorm(storm string) brook.Site {
	return madeUp(8, 12, 25, func(_, y float64) float64 {
		return map[bool]float64{true: -2, false: 0.5}[y < 100] + map[bool]float64{true: 3}[y > 100 && y < 125]
	}, "house,100,200,RES,0,1000000,0\n", `years = 20_000
uncertainty = false
sea = { edge = "south", level = "sea_m" }
catalogue = { file = "storms.csv" }
reach = [{ name = "dike", ends = [[112, 87], [112, 137]], fragility = [[1, 0], [3, 1]], breach_width = 4, breach_hours = 0.1 }]
`).Append("storms.csv", "storm,rate,series\n"+storm+",0.03,high.csv").Append("high.csv", "hours,sea_m\n0,0\n1,3\n1.2,0")
}

func TestAReturnPeriodsErrorCoversTheFewStrengthsOfLevees(t *testing.T) {
	tier.Long(t)
	tier.Numerical(t)
	t.Parallel()
	var losses, errors [2][]float64
	for name := range 12 { // each of which draws other strengths
		s := runSite(t, polderInAStorm(fmt.Sprint(name))).Scenarios[0]
		for curve, periods := range [][]PeriodLoss{s.Losses, s.OccurrenceLosses} {
			const hundredYears = 3
			losses[curve], errors[curve] = append(losses[curve], periods[hundredYears].Loss), append(errors[curve], periods[hundredYears].StandardError)
		}
	}
	for curve := range losses {
		seen, stated := ord.MomentsOf(losses[curve]).SD, ord.MomentsOf(errors[curve]).Mean
		if t.Logf("the 100-year losses scatter by %.0f, and their errors are %.0f", seen, stated); !(stated > 0.8*seen && stated < 4*seen) {
			t.Fail()
		}
	}
}

func TestTownsWithOneCatalogueShareTheErrorOfItsStrengths(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := polderInAStorm("high")
	site["town.toml"], site["study.toml"] = site["study.toml"],
		"seed = 1\nyears = 20_000\ncatalogue.file = 'storms.csv'\ntown = [{ name = 'a', study = 'town.toml' }, { name = 'b', study = 'town.toml' }]"
	results := newRegionRun(t, site.Write(t), t.TempDir(), Local{}).mustRun(t)
	region, town := results.Scenarios[0], results.Region.Towns[0].Results.Scenarios[0]
	if math.Abs(region.StandardError/town.StandardError-2) > 0.01 || !(region.Losses[3].StandardError > town.StandardError/0.03) {
		t.Errorf("a town has the error %v, and two have %v, with the 100-year loss %+v", town.StandardError, region.StandardError, region.Losses[3])
	}
}
