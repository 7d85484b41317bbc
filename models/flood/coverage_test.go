package flood

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// No estimator was chosen on these sites, and none may be. Add others for that.

var solvedSeeds = flag.Int("solved-seeds", 0, "over which the errors of weighted years are tested on sites whose floods are solved")

// delta returns a river that runs to the sea between a terrace of some height and a row of polders behind a dike.
func delta(terrace, dike float64, keys string) brook.Site {
	var houses string
	for i := range 5 {
		houses += fmt.Sprintf("t%[1]d,%[1]d,100,RES,%v,200000,0\np%[1]d,%[1]d,700,RES,0.2,%[3]d,0\n", 300+400*i, 0.15*float64(i), 500_000*(1+i*i%3))
	}
	return madeUp(11, 4, 200, func(x, y float64) float64 {
		heights := []float64{terrace, 0, dike, 1.5}
		if int(x/200)%4 == 2 {
			heights[3] = dike
		}
		return heights[int(y/200)] - x/4000
	}, houses, `
inflow = { edge = "west", from = 200, to = 400, hydrograph = "flow_m3s" }
flows = { unit = "m3/s", log_mean = 2.35, log_sd = 0.22, log_skew = 0.1 }
hydraulics = { series = "series.csv", manning_n = [0.025, 0.035, 0.05], hydrograph_length = [0.8, 1, 1.2] }
sea = { edge = "east", from = 200, to = 400, level = "storm_m", location = 1.3, scale = 0.22, shape = -0.05 }
`+keys).Append("series.csv", "hours,storm_m,flow_m3s,rain_mm_h\n0,0.5,10,0\n0.5,0.8,40,0\n1.2,1.5,100,30\n2.5,0.5,10,0\n")
}

// deltaReaches are spread along the dike. Each has some chance of having failed a metre above its foot.
func deltaReaches(count int, foot, chance float64) (keys string) {
	for i, column := range []int{5, 1, 9, 3, 7, 4, 8, 0}[:count] {
		level := foot + 0.11*float64(i*3%7) - float64(column)/20
		keys += fmt.Sprintf("[[reach]]\nname = 'r%d'\nends = [[%d, 300], [%[2]d, 700]]\nfragility = [[%.2f, 0], [%.2f, %v]]\nbreach_width = 60\nbreach_hours = 0.2\n", i, 100+200*column, level, level+1, chance)
	}
	return keys
}

const storms = `rain = { rate = "rain_mm_h", unit = "mm", location = 70, scale = 35, shape = -0.15, infiltration = [2, 5, 12] }
`

var solvedSites = map[string]struct {
	brook.Site
	precision float64 // which takes a round or two more than the first
}{
	"many reaches":         {delta(2.4, 4, "correlation = { river_sea = 0.3 }\n"+deltaReaches(8, 2.9, 0.3)), 0.1},
	"a rare breach":        {delta(3, 8, "correlation = { river_sea = 0.2 }\n"+deltaReaches(1, 3.3, 0.05)).Append("buildings.csv", "plant,900,700,RES,0,90000000,0\n"), 0.1},
	"three peaks":          {delta(2.2, 3.6, storms+"correlation = { river_sea = 0.25, river_rain = 0.5, sea_rain = -0.2 }\n"), 0.1},
	"a strong correlation": {delta(2.2, 3.6, "correlation = { river_sea = 0.93 }\n"+deltaReaches(1, 2.8, 0.5)), 0.1},
	"nearly always dry":    {delta(4.4, 4.5, "correlation = { river_sea = 0.5 }\n"), 0.2},
}

// solvedHeadlines runs a study, and returns its figures after its first few years, and after all of them.
func solvedHeadlines(t *testing.T, s study.Study, seed int, dir string) (few, all []estimate, years uint64, err error) {
	const fewYears = 256
	s.Seed = fmt.Sprint(seed)
	plan, err := Prepare(t.Context(), &s, dir, Local{})
	if err != nil {
		return nil, nil, 0, err
	}
	var first, whole []Scenario
	for _, jobs := range plan.Scenarios {
		if jobs.Years.Result.ID != client.LocalID {
			if err := (Local{}).Run(t.Context(), jobs.Years); err != nil {
				return nil, nil, 0, err
			}
		}
		floods := slices.DeleteFunc(jobs.allYears().rows(sim.WeightedFloodsOutput), func(row []float64) bool { return row[sim.FloodYear] >= fewYears })
		first, whole = append(first, ofRows(jobs.allYears().rows(sim.WeightedYearsOutput)[:fewYears], floods, false)), append(whole, readYears(plan.Study, jobs.allYears()))
	}
	addDifferences(&study.Study{Years: fewYears, Scenarios: s.Scenarios}, first)
	addDifferences(plan.Study, whole)
	return headlines(first), headlines(whole), plan.Study.Years, nil
}

func TestTheErrorsHoldOnSitesWhoseFloodsAreSolved(t *testing.T) {
	if *solvedSeeds == 0 {
		t.Skip("it needs -solved-seeds")
	}
	for _, name := range slices.Sorted(maps.Keys(solvedSites)) {
		t.Run(name, func(t *testing.T) {
			site := maps.Clone(solvedSites[name].Site).Append("study.toml", "[[scenario]]\nname = 'dam'\nflow_factor = 0.85\n")
			long := load(t, site, func(f *study.File) { f.Years = 1 << int(math.Log2(float64(1024**solvedSeeds))) })
			_, truth, _, err := solvedHeadlines(t, *long, -1, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			s := load(t, site, func(f *study.File) { f.Precision = solvedSites[name].precision })
			few, stopped, years := make([][]estimate, *solvedSeeds), make([][]estimate, *solvedSeeds), make([]uint64, *solvedSeeds)
			const atOnce = 4
			var group errgroup.Group
			for worker := range atOnce {
				dir := t.TempDir() // which keeps the floods that need no seed
				group.Go(func() (err error) {
					for seed := worker; seed < *solvedSeeds && err == nil; seed += atOnce {
						few[seed], stopped[seed], years[seed], err = solvedHeadlines(t, *s, seed, dir)
					}
					return err
				})
			}
			if err := group.Wait(); err != nil {
				t.Fatal(err)
			}
			checkCoverage(t, "256 years", truth, few)
			checkCoverage(t, fmt.Sprintf("a precision that took %d to %d years", slices.Min(years), slices.Max(years)), truth, stopped)
		})
	}
}
