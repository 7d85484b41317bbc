package flood

import (
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestStudyRunsAsManyYearsAsItsPrecisionTakes(t *testing.T) {
	t.Parallel()
	const precision = 0.0006
	site := brook.New().Replace("study.toml", "years = 2000", "precision = 0.0006").Append("study.toml", scenarios)
	results := run(t, load(t, site, nil), t.TempDir(), nil)
	baseline := results.Scenarios[0]
	if reached := z95 * baseline.StandardError / baseline.AverageAnnualLoss; reached > precision || reached < precision/2 {
		t.Errorf("%d years reach a precision of %v", results.Years, reached)
	}
	if pilot := baseline.Jobs[len(baseline.Jobs)-2]; pilot.Label != "baseline-years10000" || len(results.Scenarios[2].yearLoss) != int(results.Years) {
		t.Errorf("the round before the last is %s, and a scenario has %d years", pilot.Label, len(results.Scenarios[2].yearLoss))
	}
	shorter := run(t, load(t, site, study.WithYears(3000)), t.TempDir(), nil).Scenarios[0]
	if !slices.Equal(shorter.yearLoss, baseline.yearLoss[:3000]) {
		t.Error("a longer study does not start with the years of a shorter one")
	}
}
