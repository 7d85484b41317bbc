package flood

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestBuildingsInCalmWaterAreLeftOutOfEveryScenario(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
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

func TestACalmDayHasTheFlowThatAColumnShowsOrAShareOfTheFlood(t *testing.T) {
	t.Parallel()
	for rows, want := range map[string]float64{"0,1\n2,300\n8,200\n": 6, "0,30\n8,300\n": 30, "0,19\n2,300\n8,14\n": 14} {
		site := brook.New().Replace("study.toml", "duration_hours = 3", "series = 'series.csv'").Append("series.csv", "hours,creek_m3s\n"+rows).
			Append("study.toml", "[[tributary]]\npoint = [350, 450]\nflow = 'creek_m3s'\n[[tributary]]\npoint = [450, 450]\nflow = 50\n").
			Append("study.toml", "[[tributary]]\npoint = [550, 450]\nflow = 7\ncalm_flow = 7\n")
		s := load(t, site, nil)
		for day, flows := range map[*study.CalmDay][]float64{&s.Calm.Low: {2, want, 1, 7}, &s.Calm.High: {25, want, 12.5, 7}} {
			inflows := calmSite(s.Scenarios[0].Site, *day).River.Inflows
			for i, want := range flows {
				if flow := inflows[i].Flow.At(calmRampSeconds, 100); flow != want {
					t.Errorf("with the rows %q, inflow %d has %v on a calm day, want %v", rows, i, flow, want)
				}
			}
		}
	}
}

// estuary returns a channel that runs west to the sea. On its north side are a flat at 0.3 m, and then land at 2 m.
func estuary(buildings, keys, series string) brook.Site {
	return madeUp(8, 5, 100, func(x, y float64) float64 { return x/2000 + []float64{6, -3, 0.3, 2, 6}[int(y/100)] }, buildings, "years = 20\nhydraulics = { series = 's.csv' }\n"+keys).Append("s.csv", series)
}

const inTheChannel, onTheFlat, onTheLand = "channel,450,150,RES,0,100000,0\n", "flat,450,250,RES,0,100000,0\n", "land,450,350,RES,0,100000,0\n"

// whoIsLeftOut returns their ids, or why the study is refused.
func whoIsLeftOut(t *testing.T, site brook.Site, mode string) string {
	t.Helper()
	plan, err := Prepare(t.Context(), load(t, site, func(f *study.File) { f.Mode = mode }), t.TempDir(), Local{})
	switch {
	case err != nil:
		return err.Error()
	case plan.LeftOut == nil:
		return "nobody"
	case plan.LeftOut.Loss <= 0 || plan.LeftOut.Loss > plan.LeftOut.Value:
		t.Errorf("what is left out has no sound loss: %+v", plan.LeftOut)
	}
	return fmt.Sprint(plan.LeftOut.IDs)
}

func TestEveryKindOfInflowHasACalmDay(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	const sea = "flows = { unit = 'm3/s' }\nsea = { edge = 'west', below = -2, level = 'storm_m', calm_level = -3.5, location = -2, scale = 0.1, shape = 0, sizes = 3, extra_sizes = 0 }\n"
	const series = "hours,storm_m,from_nothing_m3s,from_base_m3s,top_m3s\n0,-3.5,0,2,1000\n2,-2,1200,5000,1200\n3,-2,1200,5000,1200\n5,-3.5,0,2,1000\n"
	for flow, want := range map[string]string{
		"300":                    "[channel]",
		"1200":                   "as its calm_flow", // all of it covers the flat
		"'from_nothing_m3s'":     "[channel]",
		"'from_base_m3s'":        "[channel]",
		"'top_m3s'":              "as its calm_flow",
		"5000":                   "give each inflow's usual flow as its calm_flow", // a quarter of it covers the flat
		"5000, calm_flow = 20":   "[channel]",
		"5000, calm_flow = 1250": "[channel flat]",
		"5000, calm_flow = 0":    "nobody",
	} {
		site := estuary(inTheChannel+onTheFlat, sea+"inflow = { edge = 'east', from = 100, to = 200, flow = "+flow+" }\n", series)
		if got := whoIsLeftOut(t, site, "fast"); !strings.HasSuffix(got, want) {
			t.Errorf("with flow = %s: got %s, want %s", flow, got, want)
		}
	}
}

func TestEveryKindOfSeaHasACalmDay(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	const river = "inflow = { edge = 'east', from = 100, to = 200 }\nflows = { unit = 'm3/s', log_mean = 1, log_sd = 0.1, log_skew = 0, sizes = 2, extra_sizes = 0 }\n"
	const drawn, unsure = ", location = 3, scale = 0.1, shape = 0, sizes = 2, extra_sizes = 0", "as sea.calm_level"
	const series = "hours,from_low_m,from_high_m,with_surge_m,one_hump_m,rising_surge_m\n0,-1,1,-1,-1,-1\n2,1,-1,1,1,1\n4,-1,1,-1,3,0\n6,1,-1,3,1,3\n8,-1,-1,-1,-1,-1\n"
	for level, want := range map[string]string{
		"'from_low_m'":                                "[flat]",
		"'from_high_m'":                               "[flat]",
		"'with_surge_m'":                              unsure,
		"'one_hump_m'":                                unsure,
		"'one_hump_m', calm_level = 1":                "[flat]",
		"'one_hump_m', calm_level = 0":                "nobody",
		"'one_hump_m'" + drawn:                        unsure,
		"'one_hump_m', calm_level = 1" + drawn:        "[flat]",
		"'rising_surge_m'" + drawn:                    unsure,
		"'with_surge_m'" + drawn:                      unsure,
		"'with_surge_m', tide = 'from_low_m'" + drawn: "[flat]",
	} {
		keys := "sea = { edge = 'west', below = -2, level = " + level + " }\n"
		if !strings.HasSuffix(level, drawn) {
			keys += river
		}
		if got := whoIsLeftOut(t, estuary(onTheFlat+onTheLand, keys, series), "fast"); !strings.HasSuffix(got, want) {
			t.Errorf("with level = %s: got %s, want %s", level, got, want)
		}
	}
}

func TestBothModesLeaveOutTheSameBuildings(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	site := brook.New().Replace("study.toml", "[flows]", "[flows]\nsizes = 8\nextra_sizes = 0\nlowest = 60")
	for i := range 100 {
		site.Append("buildings.csv", fmt.Sprintf("pier%d,850,450,,SHOP,%v,100000,0\n", i, 1+float64(i)/50))
	}
	fast, full := whoIsLeftOut(t, site, "fast"), whoIsLeftOut(t, site, "full")
	if fast != full || !strings.Contains(fast, "pier0") || strings.Contains(fast, "pier99") {
		t.Errorf("fast mode leaves out %s, and full mode %s", fast, full)
	}
}

func lakeAndRiver(x, y float64) float64 {
	if x > 200 && x < 1000 && y > 100 {
		return 4
	}
	return 10 - x/2000 + []float64{6, -1, 1, 2, 6}[int(y/100)]
}

func TestACalmFlowIsGivenTimeToFillALake(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	for flow, want := range map[string]string{"2": "[pier]", "0.1": "has not come through"} {
		site := madeUp(14, 5, 100, lakeAndRiver, "pier,1150,150,RES,0,500000,0\n", `years = 20
flows = { unit = "m3/s", log_mean = 1.8, log_sd = 0.16, log_skew = 0, sizes = 3, extra_sizes = 0 }
outflow = [{ edge = "east", from = 100, to = 200, slope = 0.0005 }]
inflow = { edge = "west", from = 100, to = 200, calm_flow = `+flow+" }")
		if got := whoIsLeftOut(t, site, "fast"); !strings.Contains(got, want) {
			t.Errorf("with calm_flow = %s: got %s, want %s", flow, got, want)
		}
	}
}

func TestACalmDaysTideEbbsAfterItsLastRow(t *testing.T) {
	t.Parallel()
	site := brook.Coast().Replace("study.toml", "[hydraulics]", "[hydraulics]\nduration_hours = 8").Replace("series.csv", "8,101,101,", "8,101.5,101.5,")
	sea, levels := load(t, site, nil).Calm.Low.Sea, make([]float64, 48)
	for i := range levels {
		levels[i] = sea.At(24*3600+study.TideSeconds*float64(i)/48, 0)
	}
	if total(levels)/48 > 101.25+1e-9 || slices.Min(levels) > 101.01 {
		t.Errorf("the sea stays at high water: %v", sea)
	}
}

func TestAHouseInAValleyThatMayBeDryIsNotLeftOutOnAGuess(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	for calm, want := range map[string]string{"": "as its calm_flow", ", calm_flow = 0": "nobody", ", calm_flow = 1": "[house]"} {
		site := madeUp(12, 9, 50, func(x, y float64) float64 { return 10 - x/500 + math.Abs(y-225)/100 }, "house,275,225,RES,0,1000000,0\n", `years = 100
outflow = [{ edge = "east", slope = 0.002 }]
flows = { unit = "m3/s", log_mean = 1.6, log_sd = 0.25, log_skew = 0, sizes = 4 }
inflow = { edge = "west", from = 200, to = 250`+calm+" }")
		if got := whoIsLeftOut(t, site, "fast"); !strings.HasSuffix(got, want) {
			t.Errorf("with %q: got %s, want %s", calm, got, want)
		}
	}
}

// A quarter of either flow leaves the flat dry. The larger puts over a metre on it.
func TestABuildingThatASteadyFlowCoversIsRefusedOrIsPartOfTheError(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	with := func(flow string) brook.Site {
		return estuary(onTheFlat, `flows = { unit = "m3/s" }
sea = { edge = "west", below = -2, level = "storm_m", calm_level = -3.5, location = -2, scale = 0.1, shape = 0, sizes = 3, extra_sizes = 0 }
inflow = { edge = "east", from = 100, to = 200, flow = `+flow+" }", "hours,storm_m\n0,-3.5\n2,-2\n5,-3.5\n")
	}
	for flow, want := range map[string]string{"2400": "as its calm_flow", "1200": "as its calm_flow", "1200, calm_flow = 20": "nobody", "1200, calm_flow = 1200": "[flat]"} {
		if got := whoIsLeftOut(t, with(flow), "fast"); !strings.HasSuffix(got, want) {
			t.Errorf("with flow = %s: got %s, want %s", flow, got, want)
		}
	}
	// Beside a far larger loss, which only rarer seas bring, the doubt does not matter.
	site := with("1200").Replace("study.toml", "scale = 0.1", "scale = 1").Append("buildings.csv", "plant,450,350,RES,0,9e9,0\n")
	if got := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[0]; got.Errors.Calm == 0 || got.Errors.Calm != got.BuildingLoss[0] {
		t.Errorf("the building loses %v, and the errors are %+v", got.BuildingLoss[0], got.Errors)
	}
}

func TestACalmFlowMustComeThroughALakeInAnyKindOfStudy(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	const outflow, series = "outflow = [{ edge = 'east', from = 100, to = 200, slope = 0.0005 }]\n", ", hydrograph = 'q_m3s' }\nhydraulics = { series = 's.csv' }\n"
	for name, keys := range map[string]string{
		"a hydrograph": series + outflow,
		"a tributary":  " }\ntributary = [{ point = [1550, 150], share = 0.1, calm_flow = 0.6 }]\n" + outflow,
		"a tide":       series + "sea = { edge = 'east', from = 100, to = 200, level = 'tide_m', calm_level = 8.3, cut_off = 'dry' }",
	} {
		site := madeUp(18, 5, 100, lakeAndRiver, "pier,1150,150,RES,0,500000,0\n", `years = 20
flows = { unit = "m3/s", log_mean = 2.1, log_sd = 0.16, log_skew = 0, sizes = 3, extra_sizes = 0 }
inflow = { edge = "west", from = 100, to = 200, calm_flow = 0.3`+keys).Append("s.csv", "hours,q_m3s,tide_m\n0,1,8.2\n12,100,8.3\n24,100,8.2\n48,1,8.3\n60,1,8.2\n")
		if got := whoIsLeftOut(t, site, "fast"); !strings.Contains(got, "has not come through") {
			t.Errorf("with %s: %s", name, got)
		}
	}
}

func hourly(heading string, hours int, row func(hour float64) string) string {
	for hour := range hours + 1 {
		heading += fmt.Sprintf("\n%d,%s", hour, row(float64(hour)))
	}
	return heading
}

func TestTheTideOfACalmDayKeepsTurning(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	behindADike := func(land ...float64) func(x, y float64) float64 {
		return func(x, y float64) float64 {
			return []float64{-4, -4, 6, land[int(y/100)] + x/20000}[min(int(x/100), 3)]
		}
	}
	for name, site := range map[string]brook.Site{
		"a lagoon, whose storm lifts low water for a day": madeUp(12, 7, 100, behindADike(6, -2, -2, -2, 0.6, 1.6, 6), "low,650,450,RES,0,500000,0\n", `years = 20
hydraulics = { series = "s.csv" }
culvert = [{ ends = [[350, 250], [150, 250]], width = 2, height = 2 }]
sea = { edge = "west", level = "storm_m", cut_off = "wet", calm_level = 1, location = 2.6, scale = 0.15, shape = 0, sizes = 3, extra_sizes = 0 }
`).Append("s.csv", hourly("hours,storm_m", 75, func(h float64) string {
			return fmt.Sprintf("%.3f", 2*math.Exp(-(h-33)*(h-33)/144)-math.Sin(h*math.Pi/6))
		})),
		"a creek that drains by a flap, whose table ends at mid-tide": madeUp(10, 5, 100, behindADike(5, -2.5, -0.6, 0.8, 5), "low,650,250,RES,0,500000,0\n", `years = 20
hydraulics = { series = "s.csv" }
culvert = [{ ends = [[350, 150], [150, 150]], width = 4, height = 2, flap = true }]
sea = { edge = "west", level = "tide_m", cut_off = "dry" }
flows = { unit = "m3/s", log_mean = 1.1, log_sd = 0.1, log_skew = 0, sizes = 3, extra_sizes = 0 }
inflow = { edge = "east", from = 100, to = 200, hydrograph = "q_m3s", calm_flow = 0.3 }
`).Append("s.csv", hourly("hours,tide_m,q_m3s", 39, func(h float64) string {
			return fmt.Sprintf("%.3f,%v", -2*math.Cos(h*math.Pi/6), max(1, 100-10*math.Abs(h-12)))
		})),
	} {
		if got := whoIsLeftOut(t, site, "fast"); got != "nobody" {
			t.Errorf("by %s: %s", name, got)
		}
	}
}

func TestRipplesInATableDoNotQuickenTheCalmTide(t *testing.T) {
	t.Parallel()
	site := estuary(onTheFlat, "sea = { edge = 'west', below = -2, level = 'storm_m', calm_level = 1, location = 3, scale = 0.1, shape = 0 }",
		"hours,storm_m\n0,-1\n3,0.02\n3.1,-0.02\n3.2,0.02\n6,3\n9,-0.02\n9.1,0.02\n9.2,-0.02\n12,-1\n")
	if sea := load(t, site, nil).Calm.Low.Sea; sea.At(5*3600, 0) < 0 || sea.At(7*3600, 0) < 0.9 || sea.At(9*3600, 0) < 0 {
		t.Errorf("the tide is not high for hours: %v", sea[:12])
	}
}

func TestACreekNeedNotFillALagoonThatTheTideFills(t *testing.T) {
	t.Parallel()
	tier.Numerical(t)
	site := madeUp(8, 4, 400, func(x, _ float64) float64 { return []float64{0.9, -1.5, -1.5, -1.5, -1.5, -1.5, -0.2, -4}[int(x/400)] }, "house,200,600,RES,0,1000000,0\n", `years = 20
hydraulics = { series = "s.csv" }
flows = { unit = "m3/s" }
inflow = { point = [600, 1000], flow = 5, calm_flow = 0.2 }
sea = { edge = "east", level = "storm_m", tide = "tide_m", location = 1.5, scale = 0.25, shape = 0, sizes = 3, extra_sizes = 0, cut_off = "wet" }
`).Append("s.csv", "hours,tide_m,storm_m\n0,-0.7,-0.7\n6,0.7,1.7\n12,-0.7,-0.7\n")
	if got := whoIsLeftOut(t, site, "fast"); got != "nobody" {
		t.Error(got)
	}
}

// The shed may stand in the river. All of the town's loss comes through a breach.
func TestABuildingInDoubtIsSetAgainstTheLossBehindALeveeToo(t *testing.T) {
	t.Parallel()
	tier.Long(t)
	for value, want := range map[string]string{"50": "<nil>", "50000": "as its calm_flow"} {
		site := madeUp(10, 7, 50, func(x, y float64) float64 { return x/1000 + []float64{0.8, 0.8, 4.5, 0, 0.25, 2, 5}[int(y/50)] },
			"town,275,75,RES,0.3,3000000,0\nshed,225,225,RES,0,"+value+",0\n", `years = 32
flows = { unit = "m3/s", log_mean = 1.9, log_sd = 0.2, log_skew = 0 }
inflow = { edge = "east", from = 150, to = 200 }
outflow = [{ edge = "west", from = 150, to = 350, slope = 0.001 }]
reach = [{ name = "dike", ends = [[226, 176], [226, 76]], fragility = [[1.3, 0], [3, 0.9]], breach_width = 40 }]`)
		_, err := Run(t.Context(), load(t, site, nil), t.TempDir(), Local{})
		_, draftErr := RunDraft(t.Context(), load(t, site, nil), t.TempDir(), Local{})
		if !strings.HasSuffix(fmt.Sprint(err), want) || !strings.HasSuffix(fmt.Sprint(draftErr), want) {
			t.Errorf("with a shed of %s, the study gives %v, and its draft %v", value, err, draftErr)
		}
	}
}
