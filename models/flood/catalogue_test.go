package flood

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

const ratedGrids = "storm,kind,rate,grid\nsmall,winter,0.5,1.asc\nlarge,winter,0.05,3.asc\nhuge,hurricane,0.003,5.asc"

func runSite(t *testing.T, site brook.Site) *Results {
	t.Helper()
	return run(t, load(t, site, nil), t.TempDir(), nil)
}

func TestACatalogueOfRatesMatchesACalculationByHand(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := runSite(t, brook.Gridded(ratedGrids)).Scenarios[0]
	// In hundred thousands, a year's largest storm costs at least 1, 3 and 5 with the chances 1 − exp(−0.553), 1 − exp(−0.053) and
	// 1 − exp(−0.003), which are 0.425, 0.0516 and 0.0030. Its total is 0 to 5 with exp(−0.553) times 1, 0.5, 0.125, 0.0708, 0.0276
	// and 0.0095, so it is at least 2, 3, 4, 5 and 6 with the chances 0.137, 0.0653, 0.0245, 0.0087 and 0.0032.
	checkFigures(t, 1e-6, map[string][2]float64{
		"the average":         {s.AverageAnnualLoss, 0.5*1e5 + 0.05*3e5 + 0.003*5e5},
		"the hurricanes'":     {s.Kinds[0].AverageAnnualLoss, 0.003 * 5e5},
		"the eastern house's": {s.BuildingLoss[1], 0.003 * 1e5},
		"the 10-year storm":   {s.Largest.Loss(10), 1e5}, "the 50-year storm": {s.Largest.Loss(50), 3e5}, "the 200-year storm": {s.Largest.Loss(200), 3e5}, "the 500-year storm": {s.Largest.Loss(500), 5e5},
		"the 10-year total": {s.Curve.Loss(10), 2e5}, "the 25-year total": {s.Curve.Loss(25), 3e5}, "the 50-year total": {s.Curve.Loss(50), 4e5}, "the 200-year total": {s.Curve.Loss(200), 5e5},
		"the western house's chance": {s.BuildingChance[0], 1 - math.Exp(-0.553)}, "the eastern cell's": {s.WetChance[3], 1 - math.Exp(-0.003)},
		"the 10-year depth": {float64(s.DepthMaps[0].Depths[2]), 1}, "the 25-year depth": {float64(s.DepthMaps[1].Depths[2]), 3}, "the 500-year depth": {float64(s.DepthMaps[5].Depths[2]), 4},
	})
	checkFigures(t, 0.01, map[string][2]float64{"the deviation": {s.StandardDeviation, 1e5 * math.Sqrt(0.5+0.05*9+0.003*25)}})
}

func TestACatalogueOfYearsMatchesACalculationByHand(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	// Of 20 years, 1991 costs 1 + 3 + 3, 1995 costs 5, and 2002 costs 1 + 1.
	const rows = "storm,year,grid\na,1991,1.asc\nb,1991,3.asc\nc,1991,3.asc\nd,1995,5.asc\na,2002,1.asc\ne,2002,1.asc"
	for _, years := range []string{"", "years = 200"} {
		results := runSite(t, brook.Gridded(rows).Replace("study.toml", "years = 100_000", years).Append("study.toml", "years = 20"))
		s := results.Scenarios[0]
		checkFigures(t, 1e-6, map[string][2]float64{
			"the average": {s.AverageAnnualLoss, 14e5 / 20}, "its error": {s.StandardError, 1e5 * math.Sqrt((49+25+4-14*14/20.0)/19/20)},
			"the 20-year total": {s.Curve.Loss(20), 7e5}, "the 10-year total": {s.Losses[0].Loss, 5e5}, "its tail": {s.Curve.TailMean(10), 6e5},
			"the 20-year storm": {s.Largest.Loss(20), 5e5}, "the 10-year storm": {s.OccurrenceLosses[0].Loss, 3e5},
			"the western house's chance": {s.BuildingChance[0], 3.0 / 20}, "its cell's": {s.WetChance[2], 3.0 / 20},
			"the 10-year depth": {float64(s.DepthMaps[0].Depths[2]), 3}, "the longest period": {results.LongestPeriod(), 20},
		})
		if worst := s.WorstYears; len(worst) != 3 || worst[0].Year != 1991 || !slices.Equal(worst[0].Storms, []string{"a", "b", "c"}) || len(s.Losses)+len(s.DepthMaps) != 2 {
			t.Errorf("the worst years are %+v, with the losses %+v", worst, s.Losses)
		}
	}
}

// byHand solves a storm as if it were a study's only series, and prices it by central curves.
func byHand(t *testing.T, site brook.Site, series string, strengths ...float64) float64 {
	t.Helper()
	alone := maps.Clone(site)
	alone["storms.csv"] = "storm,rate,series\nonly,1," + series
	s := &load(t, alone, nil).Scenarios[0]
	return roughLoss(s.Site.SolveEvent(sim.Event{Strengths: strengths}).WetCells().Depths(s.Site.Plots), &s.Portfolio) / cents
}

func certain(site brook.Site) brook.Site {
	return site.Replace("study.toml", "seed", "uncertainty = false\nseed")
}

func TestEachStormIsSolvedWithItsOwnSeries(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := certain(brook.Catalogued()).Append("double.csv", "hours,flow_m3s,rain_mm_h\n0,2,0\n1,500,36\n2,500,0\n3,2,0\n")
	thaw, front, cyclone, double := byHand(t, site, "thaw.csv"), byHand(t, site, "front.csv"), byHand(t, site, "cyclone.csv"), byHand(t, site, "double.csv")
	site.Append("later.csv", strings.Replace(site["storms.csv"], "0.015", "0.045", 1)).
		Append("study.toml", "[[scenario]]\nname = 'later'\ncatalogue = 'later.csv'\n[[scenario]]\nname = 'wetter'\nflow_factor = 2\nrain_factor = 3\n")
	results := runSite(t, site)
	checkFigures(t, 1e-4, map[string][2]float64{
		"the average":    {results.Scenarios[0].AverageAnnualLoss, 1.5*thaw + 0.25*front + 0.015*cyclone},
		"more cyclones":  {results.Scenarios[1].Difference.Mean, 0.03 * cyclone},
		"a doubled thaw": {results.Scenarios[2].Storms[0].MeanLoss, double},
	})
	if jobs := results.Scenarios[1].Jobs; !(0 < thaw && thaw < front && front < cyclone) || !slices.ContainsFunc(jobs, func(j JobRecord) bool { return j.Label == "baseline-storms" }) {
		t.Errorf("the storms cost %v, %v and %v, and other rates take the jobs %+v", thaw, front, cyclone, jobs)
	}
}

func TestACatalogueMayHaveGridsBesideItsSeries(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site, mapped := certain(brook.Catalogued()), &load(t, brook.Mapped("level"), nil).Scenarios[0]
	thaw := byHand(t, site, "thaw.csv")
	site["storms.csv"], site["100.asc"] = "storm,rate,series,grid\nthaw,0.5,thaw.csv,\ndam,0.02,,100.asc", brook.Mapped("level")["100.asc"]
	s := runSite(t, site.Append("study.toml", "holds = 'level'\nunit = 'm'")).Scenarios[0]
	const outlet = 4*16 + 15
	checkFigures(t, 1e-3, map[string][2]float64{
		"the average":        {s.AverageAnnualLoss, 0.5*thaw + 0.02*roughLoss(mapped.Maps.Floods[1].Depths, &mapped.Portfolio)/cents},
		"the 100-year depth": {float64(s.DepthMaps[3].Depths[outlet]), 103.5 - 100.5},
	})
}

func TestALeveeFailsInAStormAsOftenAsItsFragilitySays(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := madeUp(8, 12, 25, func(_, y float64) float64 {
		return map[bool]float64{true: -2, false: 0.5}[y < 100] + map[bool]float64{true: 3}[y > 100 && y < 125]
	}, "house,100,200,RES,0,1000000,0\npier,100,50,RES,0,1000000,0\n", `years = 100_000
uncertainty = false
sea = { edge = "south", level = "sea_m" }
catalogue = { file = "storms.csv" }
reach = [{ name = "dike", ends = [[112, 87], [112, 137]], fragility = [[1.5, 0], [1.51, 0.25], [3, 0.25], [3.5, 1]], breach_width = 25, breach_hours = 0.1 }]
`).Append("storms.csv", "storm,rate,series\nhigh,0.2,high.csv\nlow,1,low.csv").
		Append("high.csv", "hours,sea_m\n0,0\n0.5,2\n1.5,2\n2,0").Append("low.csv", "hours,sea_m\n0,0.1\n0.5,1\n1,0.1")
	results := runSite(t, site)
	s := results.Scenarios[0]
	breached := byHand(t, site.Replace("buildings.csv", "pier,100,50,RES,0,1000000,0\n", ""), "high.csv", 1.505)
	checkFigures(t, 0.01, map[string][2]float64{
		"the average": {s.AverageAnnualLoss, 0.2 * 0.25 * breached}, "the dike's part": {s.Reaches[0].Loss, s.AverageAnnualLoss},
		"its chance": {s.Reaches[0].Chance, 1 - math.Exp(-0.05)}, "the polder's": {s.WetChance[0], 1 - math.Exp(-0.05)},
	})
	if breached < 140_000 || results.LeftOut == nil || !slices.Equal(results.LeftOut.IDs, []string{"pier"}) {
		t.Errorf("a breach costs %v, and it leaves out %+v", breached, results.LeftOut)
	}
}

func TestTheErrorCoversTheFewStrengthsOfAStormsLevees(t *testing.T) {
	storm := stormLosses{trials: make([]float64, trialPricings), strengthEffects: strengthEffects{byStrength: [...]float64{10, 10, 16, 16}}}
	o := &occurrences{years: 1_000_000, storms: []stormLosses{storm}}
	checkFigures(t, 1e-12, map[string][2]float64{"the error": {o.changeError(new(occurrences)), math.Sqrt(3)}, "that of no change": {o.changeError(o), 0}})
}

func TestAWallIsCheckedOnACataloguesStorms(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const wall = "[[scenario]]\nname = 'wall'\nlevee = [{ line = [[150, 900], [150, 500], [1550, 500], [1550, 900]], crest = 107 }]\n"
	site := certain(brook.Catalogued()).Replace("study.toml", "[rain]\nrate = 'rain_mm_h'", "").Append("study.toml", wall)
	s := runSite(t, site).Scenarios
	if walls := s[1].Walls; !walls.Holds || len(walls.Floods) != 1 || s[1].Difference.Mean != -s[0].AverageAnnualLoss {
		t.Fatalf("%+v, with the difference %+v", walls, s[1].Difference)
	}
	checkFigures(t, 1e-3, map[string][2]float64{"the change that was checked": {s[1].Walls.Floods[0].Whole, s[1].Difference.Mean}})
}

func TestACataloguesErrorsHold(t *testing.T) {
	tier.Long(t)
	tier.Numerical(t)
	t.Parallel()
	const seeds, storms = 400, 60
	var held [2]float64
	for seed := range seeds {
		s := &study.Study{Years: 1000, Seed: fmt.Sprint(seed)}
		sides, truths := [2]*occurrences{{years: 1000}, {years: 1000}}, [2]float64{}
		for i := range storms {
			for side, o := range sides { // in the second, storms are commoner and cost less
				rate, mean := (1+0.3*float64(side))*0.3*math.Pow(0.87, float64(i)), math.Pow(1.12, float64(i))*(1-0.4*float64(side))
				random := rand.New(rand.NewPCG(uint64(seed), uint64(i)))
				draw := func(count int) (losses []float64) {
					for range count {
						losses = append(losses, mean*(1+0.4*random.NormFloat64()))
					}
					return losses
				}
				years := yearsOfStorm(&study.Catalogue{Seed: s.Seed}, &study.Storm{Key: uint64(i), Rate: rate}, s)
				o.storms, truths[side] = append(o.storms, stormLosses{id: fmt.Sprint(i), rate: rate, years: years, trials: draw(trialPricings), losses: draw(len(years))}), truths[side]+rate*mean
			}
		}
		var before, after Scenario
		before.setOccurrences(sides[0])
		after.setOccurrences(sides[1])
		d := difference(&before, &after, 1000)
		for i, within := range []bool{math.Abs(before.AverageAnnualLoss-truths[0]) < z95*before.StandardError, d.Low < truths[1]-truths[0] && truths[1]-truths[0] < d.High} {
			if within {
				held[i] += 1.0 / seeds
			}
		}
	}
	t.Logf("the intervals of the average and of a difference hold in %.3f of the seeds", held)
	if min(held[0], held[1]) < 0.92 || max(held[0], held[1]) > 0.985 {
		t.Fail()
	}
}

func TestTownsThatShareACatalogueFloodTogether(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := brook.Gridded(strings.Replace(ratedGrids, "3.asc", "{town}.asc", 1))
	site["a.asc"], site["b.asc"] = site["3.asc"], site["1.asc"] // so the storms cost the region 1 + 1, 3 + 1 and 5 + 5
	town, catalogue, _ := strings.Cut(site["study.toml"], "[catalogue]")
	site["a.toml"], site["b.toml"] = town, town+"[[scenario]]\nname = 'later'\ncatalogue = 'later.csv'\n"
	site["later.csv"] = strings.Replace(site["storms.csv"], "0.003", "0.004", 1)
	site["study.toml"] = "seed = 1\nyears = 100_000\ntown = [{ name = 'a', study = 'a.toml' }, { name = 'b', study = 'b.toml' }]\n[catalogue]" + catalogue
	results := newRegionRun(t, site.Write(t), t.TempDir(), Local{}).mustRun(t)

	whole := brook.Gridded(ratedGrids).Replace("1.asc", "1 0", "2 0").Replace("3.asc", "3 0", "4 0").Replace("5.asc", "4 1", "5 5")
	got, want := results.Scenarios[0], runSite(t, whole).Scenarios[0]
	for year, loss := range want.yearLoss {
		if math.Abs(got.yearLoss[year]-loss) > 1 || math.Abs(got.Largest[year]-want.Largest[year]) > 1 {
			t.Fatalf("year %d costs the region %v, and one town with all its losses %v", year, got.yearLoss[year], loss)
		}
	}
	checkFigures(t, 1e-6, map[string][2]float64{
		"a's share": {got.Towns[0].Share, 66_500 / 123_000.0}, "more hurricanes in b": {results.Scenarios[1].Difference.Mean, 500},
		"the later average": {results.Scenarios[1].AverageAnnualLoss, 123_500},
	})
}

func TestACatalogueOnASubgridHasNoPilots(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := certain(brook.Catalogued()).Replace("study.toml", "[hydraulics]", "[hydraulics]\nsubgrid = 1")
	site["terrain.asc"] = brook.Fine(2)["terrain.asc"]
	fine, coarse := runSite(t, site), runSite(t, site.Replace("study.toml", "subgrid = 1", "subgrid = 2"))
	if coarse.Cells.Subgrid.Against != 0 {
		t.Errorf("floods of no return period have given %+v", coarse.Cells.Subgrid)
	}
	var depths, chances [2]float64
	for cell := range fine.Study.Frame.Cells() {
		for i, r := range []*Results{coarse, fine} {
			depths[i], chances[i] = depths[i]+r.Depths(0, r.Scenarios[0].DepthMaps[3]).At(cell), chances[i]+r.WetChances(0).At(cell)
		}
	}
	checkFigures(t, 0.15, map[string][2]float64{"the average": {coarse.Scenarios[0].AverageAnnualLoss, fine.Scenarios[0].AverageAnnualLoss}, "the water": depths, "the wet land": chances})
}

func TestAnObservedStormCalibratesACatalogue(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := brook.Catalogued().Append("study.toml", "[[observed]]\nseries = 'cyclone.csv'\npoints = 'marks.csv'")
	cyclone, err := load(t, brook.Catalogued(), nil).Scenarios[0].InStorm("cyclone")
	if err != nil {
		t.Fatal(err)
	}
	site["marks.csv"] = fmt.Sprint("x_m,y_m,observed_m\n850,450,", 101.2+cyclone.Site.Solve(0).Depth(4*16+8)+0.1)
	checkFigures(t, 0.02, map[string][2]float64{"the bias": {runSite(t, site).Calibration.Floods[0].Bias, -0.1}})
}

func TestACatalogueOfSeveralJobsGivesEachStormItsOwnLoss(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site, files := certain(brook.Catalogued()), []string{"thaw.csv", "front.csv", "cyclone.csv"}
	few, table := runSite(t, site).Scenarios[0].Storms, []byte("storm,rate,series\n")
	for i := range stormsPerJob + 2 {
		table = fmt.Appendf(table, "%d,0.01,%s\n", i, files[i%3])
	}
	site["storms.csv"] = string(table)
	many := runSite(t, site).Scenarios[0]
	for i, storm := range many.Storms {
		checkFigures(t, 1e-9, map[string][2]float64{"storm " + storm.ID: {storm.MeanLoss, few[i%3].MeanLoss}})
	}
	if !slices.ContainsFunc(many.Jobs, func(j JobRecord) bool { return j.Label == "baseline-storms2" }) {
		t.Errorf("it has the jobs %+v", many.Jobs)
	}
}
