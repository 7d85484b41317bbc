package flood

import (
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestBuildingsInCalmWaterAreLeftOutOfEveryScenario(t *testing.T) {
	t.Parallel()
	tier.Long(t)
	river := func() brook.Site { return brook.New().Replace("study.toml", "[flows]", "[flows]\nsizes = 6") }
	sea := func() brook.Site {
		return brook.Coast().Replace("study.toml", "flow = 5", "flow = 0").Append("study.toml", "sizes = 6\n")
	}
	const stilts = "[[scenario]]\nname = 'stilts'\nraise_floors = 0.5\n"
	for name, c := range map[string]struct {
		site func() brook.Site
		x    string
		mode string
	}{
		"river":     {river, "850", "fast"},
		"sea":       {sea, "1450", "fast"},
		"full mode": {river, "850", "full"},
	} {
		with := func(rows string) *Results {
			site := c.site().Append("study.toml", stilts).Append("buildings.csv", rows)
			return run(t, load(t, site, func(f *study.File) { f.Mode, f.Years = c.mode, 20 }), t.TempDir(), nil)
		}
		pier := "pier," + c.x + ",450,,HOME,9,200000,0\n" // whose floor no yearly flood reaches
		dry, wet := with(pier), with(pier+"barge,"+c.x+",450,,HOME,0.3,300000,1000\n")
		if dry.LeftOut != nil {
			t.Errorf("%s: without the barge, %+v", name, dry.LeftOut)
		}
		if out := wet.LeftOut; out == nil || !slices.Equal(out.IDs, []string{"barge"}) || out.Value != 301000 {
			t.Errorf("%s: %+v", name, out)
		}
		for i, s := range wet.Scenarios {
			if want := dry.Scenarios[i].AverageAnnualLoss; s.AverageAnnualLoss != want || want == 0 {
				t.Errorf("%s: %s loses %v, and %v without the barge", name, s.Name, s.AverageAnnualLoss, want)
			}
		}
	}
}

func TestABuildingThatOnlyTheYearlyFloodReachesIsPriced(t *testing.T) {
	t.Parallel()
	site := brook.New().Append("buildings.csv", "low,850,450,101.7,HOME,0,300000,0\n")
	r := run(t, load(t, site, func(f *study.File) { f.Flows.Sizes = 6 }), t.TempDir(), nil)
	if chance := r.Scenarios[0].BuildingChance[12]; r.LeftOut != nil || chance < 0.9 {
		t.Errorf("it is hit in %v of the years, and %+v is left out", chance, r.LeftOut)
	}
}

func TestACalmDayHasTheLowestRowOfAFixedFlow(t *testing.T) {
	t.Parallel()
	for rows, want := range map[string]float64{"0,1\n2,300\n8,200\n": 1, "0,3\n8,300\n": 3, "0,9\n2,300\n8,4\n": 4} {
		site := brook.New().Replace("study.toml", "duration_hours = 3", "series = 'series.csv'").Append("series.csv", "hours,creek_m3s\n"+rows).
			Append("study.toml", "[[tributary]]\npoint = [350, 450]\nflow = 'creek_m3s'\n[[tributary]]\npoint = [450, 450]\nflow = 7\n")
		inflows := calmSite(load(t, site, nil).Scenarios[0].Site).River.Inflows
		for i, want := range []float64{100 * calmShare, want, 7} {
			if flow := inflows[i].Flow.At(calmRampSeconds, 100); flow != want {
				t.Errorf("with the rows %q, inflow %d has %v on a calm day, want %v", rows, i, flow, want)
			}
		}
	}
}
