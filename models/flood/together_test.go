package flood

import (
	"maps"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestAPierThatTheSeaSeldomDamagesIsPricedBesideARiver(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	site := brook.Estuary().Replace("study.toml", "river_sea = 0.5", "river_sea = -0.5").Append("buildings.csv", "pier,1450,450,,HOME,2.3,200000,0\n")
	r := run(t, load(t, site, func(f *study.File) { f.Years = 32 }), t.TempDir(), nil)
	if chance := r.Scenarios[0].BuildingChance[12]; r.LeftOut != nil || chance < 0.1 || chance > 0.7 {
		t.Errorf("it is hit in %v of the years, and %+v is left out", chance, r.LeftOut)
	}
}

// The sea fills this land like a bath, so the cells' size cannot matter.
func TestTheCellsErrorFollowsTheSeaWhereTheRiverDoesNoDamage(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	site := brook.Estuary().Replace("study.toml", "river_sea = 0.5", "river_sea = 0").Replace("study.toml", "log_mean = 2", "log_mean = -0.5")
	r := run(t, load(t, site, func(f *study.File) { f.Years = 32 }), t.TempDir(), nil)
	if stated := *r.Cells.SplitError; stated > 0.1 || r.Scenarios[0].AverageAnnualLoss == 0 {
		t.Errorf("a loss of %v has an error of %v", r.Scenarios[0].AverageAnnualLoss, stated)
	}
}

// The numerical tests are too long for the race detector, so this small study starts all the goroutines that they do.
func TestEveryStepOfAStudyRunsBesideTheOthers(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := brook.New().Replace("study.toml", "years = 2000", "precision = 0.2").Replace("study.toml", "[flows]", "[flows]\nsizes = 4\nrecord_years = 30").
		Append("study.toml", scenarios).Append("buildings.csv", "barge,850,450,,HOME,0.3,300000,1000\n")
	for _, mode := range []string{"fast", "full"} {
		r := run(t, load(t, site, func(f *study.File) { f.Mode = mode }), t.TempDir(), nil)
		if r.LeftOut == nil || r.Precision == nil || r.Cells.SplitError == nil || r.Scenarios[1].Walls == nil || !r.Ranged() {
			t.Errorf("%s mode skipped a step: %+v", mode, r)
		}
	}
}

// Likewise, these are the kinds of site that the numerical tests run, at their smallest.
func TestASmallCaseOfEachNumericalTestRunsUnderTheRaceDetector(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const wall = "scenario = [{ name = 'wall', levee = [{ line = [[1, 190], [799, 190]], crest = 3 }] }]\n"
	sites := maps.Clone(coveredSites)
	for name, site := range map[string]brook.Site{
		"a wall that is topped":        banks(2.2, 3.2, gaugedRiver+openEnd+oneSeries+wall),
		"a wall and rain on a subgrid": onSmallerCells(banks(2.2, 3.2, gaugedRiver+openEnd+wall+"hydraulics = { series = 's.csv', subgrid = 2 }\nrain = { rate = 'rain_mm_h' }"), 2),
		"a flood that is cut":          banks(2.2, 9, gaugedRiver+openEnd+onStilts+"hydraulics = { series = 's.csv', duration_hours = 2.5 }"),
		"a calm day with a tide": banks(2.2, 3.2, gaugedRiver+oneSeries+onStilts+"sea = { edge = 'east', from = 200, to = 400, level = 'storm_m', calm_level = 1 }").
			Append("buildings.csv", "barge,300,300,RES,0,1000,0\n"),
	} {
		sites[name] = coveredSite{site, []int64{100}, []int64{100}}
	}
	for name, site := range sites {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, mode := range []string{sim.Full, sim.Fast}[:1+min(len(site.fast), 1)] {
				r := run(t, load(t, site.Site, func(f *study.File) { f.Mode, f.Years = mode, 32 }), t.TempDir(), nil)
				if len(r.Scenarios) != 2 || mode == sim.Full && !(r.Scenarios[0].AverageAnnualLoss > 0 && r.Scenarios[1].Errors.Total > 0) {
					t.Errorf("%s mode gives %+v", mode, r.Scenarios)
				}
			}
		})
	}
}
