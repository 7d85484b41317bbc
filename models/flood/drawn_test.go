package flood

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

var drawnSeeds = flag.Int("drawn-seeds", 0, "test the errors of years that draw more than a peak over so many seeds; 200 take some minutes")

func TestARangeOfNoWidthGivesTheFixedValuesLoss(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	with := func(n string, mode string, years int64) Scenario {
		site := brook.New().Replace("study.toml", "[hydraulics]", "[hydraulics]\nmanning_n = "+n)
		return run(t, load(t, site, func(f *study.File) { f.Mode, f.Years, f.Flows.Sizes = mode, years, 4 }), t.TempDir(), nil).Scenarios[0]
	}
	if fixed, ranged := with("0.04", "", 100), with("[0.04, 0.04, 0.04]", "", 100); fixed.YearsJob().ResultHash != ranged.YearsJob().ResultHash {
		t.Errorf("a fixed roughness loses %v, and a range of no width %v", fixed.AverageAnnualLoss, ranged.AverageAnnualLoss)
	}
	fixed, narrow := with("0.04", sim.Full, 100), with("[0.039999, 0.04, 0.040001]", "", 100)
	if math.Abs(narrow.AverageAnnualLoss/fixed.AverageAnnualLoss-1) > 1e-4 {
		t.Errorf("a fixed roughness loses %v, and a narrow range %v", fixed.AverageAnnualLoss, narrow.AverageAnnualLoss)
	}
}

// centralLoss prices a flood without uncertainty.
func centralLoss(flood sim.Flood, portfolio *damage.Portfolio) (loss float64) {
	pricer := damage.NewPricer(portfolio, chance.Source{})
	pricer.SetYears([]uint64{0})
	for building, depth := range flood.Depths()[1:] {
		water := append(make([]float32, 0, 4), float32(depth))
		pricer.Price(building, water)
		loss += float64(water[0]) / cents
	}
	return loss
}

func TestJointPeaksAgreeWithAGridOfFloods(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	const correlation, step = 0.5, 0.25
	s := load(t, brook.Estuary(), func(f *study.File) { f.Uncertainty, f.Years = false, 2048 })
	scenario, gauges := &s.Scenarios[0], s.Gauges()
	type sample struct{ chance, depth float64 }
	var truth float64
	var samples []sample
	const cell = 4*16 + 11 // in the channel, where the river meets the sea
	for river := -3.0; river < 4.5; river += step {
		for own := -3.0; own < 4.5; own += step {
			sea := correlation*river + math.Sqrt(1-correlation*correlation)*own
			flood := scenario.Site.SolveEvent(sim.Event{Size: gauges[0].Fitted().OfScore(river), Companions: [2]float64{gauges[1].Fitted().OfScore(sea)}})
			weight := step * step * math.Exp(-(river*river+own*own)/2) / (2 * math.Pi)
			truth, samples = truth+weight*centralLoss(flood, &scenario.Portfolio), append(samples, sample{weight, flood.Depth(cell)})
		}
	}
	got := run(t, s, t.TempDir(), nil).Scenarios[0]
	if math.Abs(got.AverageAnnualLoss-truth) > z95*got.StandardError || got.StandardError > 0.0125*truth {
		t.Errorf("the grid gives %.0f, and the study %.0f ± %.0f", truth, got.AverageAnnualLoss, got.StandardError)
	}
	if !(got.Range.Low < truth && truth < got.Range.High && *got.ExpectedAnnualLoss > got.Range.Low && *got.ExpectedAnnualLoss < got.Range.High) {
		t.Errorf("the record leaves %+v, and expects %v", got.Range, *got.ExpectedAnnualLoss)
	}
	mapped, passed := float64(got.DepthMaps[0].Depths[cell]), 0.0
	for _, sample := range samples {
		if sample.depth > mapped {
			passed += sample.chance
		}
	}
	if math.Abs(passed-0.1) > 0.025 {
		t.Errorf("the 10-year depth of %v m is passed with a chance of %v", mapped, passed)
	}
}

func TestHundredYearMapIsTheHundredYearFlood(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for mode, years := range map[string]int64{sim.Fast: 10_000, sim.Full: 300} {
		site := brook.New().Replace("study.toml", "log_mean = 2.2", "log_mean = 1.6").Append("study.toml", "[[scenario]]\nname = 'wetter'\nflow_factor = 1.5\n")
		s := load(t, site, func(f *study.File) { f.Mode, f.Years, f.Flows.Sizes = mode, years, 4 })
		results := run(t, s, t.TempDir(), nil)
		if solved := results.Scenarios[0].FloodsSolved; mode == sim.Full && solved != s.Years {
			t.Errorf("%d floods were solved in %d years", solved, s.Years)
		}
		for i, factor := range []float64{1, 1.5} {
			maps := results.Scenarios[i].DepthMaps
			if want := len(sim.MapPeriods); len(maps) != want {
				t.Fatalf("%s mode has %d maps", mode, len(maps))
			}
			for _, m := range maps {
				alone := s.Scenarios[i].Site.Solve(factor * s.Ladder.Gauge.Fitted().Flow(float64(m.ReturnPeriod)))
				for cell := range s.Frame.Cells() {
					depth := results.Depths(i, m).At(cell)
					if math.Abs(depth-alone.Depth(cell)) > 0.025 {
						t.Fatalf("%s mode: cell %d is %v m deep on the %d-year map, and %v in that flood", mode, cell, depth, m.ReturnPeriod, alone.Depth(cell))
					}
				}
			}
		}
	}
}

func TestReachesAddTheirLoss(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := brook.Leveed().Replace("study.toml", "log_mean = 2", "log_mean = 1.6").Append("study.toml", "[[scenario]]\nname = 'sound'\nfragility.weak = [[103, 0]]\n")
	s := load(t, site, func(f *study.File) { f.Years = 200 })
	results := run(t, s, t.TempDir(), nil)
	weak, sound, baseline := results.Scenarios[0], results.Scenarios[1], &s.Scenarios[0]
	source, marks := chance.NewSource((&contract.Contract{Seed: s.Seed}).JobSeed()), sim.NewMarks(nil, s.Frame.Cells(), 0)
	here := sim.NewSolved(sim.NewHazard(&baseline.Site, &baseline.Peaks), source, &baseline.Portfolio, marks, 1)
	here.Simulate(0, s.Years)
	for year, row := range slices.Collect(slices.Chunk(here.YearRows, sim.WeightedYearLength)) {
		if loss := row[sim.YearCents]; math.Abs(loss/cents-weak.yearLoss[year]) > 1+1e-3*weak.yearLoss[year] {
			t.Errorf("year %d loses %v, but %v cents on this processor", year, weak.yearLoss[year], loss)
		}
	}
	if chance := weak.WetChance[4*16+8]; chance != 1 {
		t.Errorf("the channel is wet in %v of the years", chance)
	}
	// The scenario meets the same floods, so all that differs is what came through the breach.
	reach, added := weak.Reaches[0], weak.AverageAnnualLoss-sound.AverageAnnualLoss
	if reach.Chance == 0 || math.Abs(reach.Loss/added-1) > 1e-6 || sound.Reaches[0] != (Reach{Name: "weak"}) {
		t.Errorf("failures added %v, but the reaches are %+v and %+v", added, reach, sound.Reaches[0])
	}
}

func TestAFailureTooRareToBeMetStillCounts(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	with := func(chance string) Scenario {
		site := brook.Leveed().Replace("study.toml", "[[102.4, 0], [103, 0.3], [103.5, 1]]", "[[102.4, "+chance+"]]")
		return run(t, load(t, site, func(f *study.File) { f.Years = 100 }), t.TempDir(), nil).Scenarios[0]
	}
	never, seldom, always := with("0"), with("0.001"), with("1")
	added, want := seldom.AverageAnnualLoss-never.AverageAnnualLoss, 0.001*(always.AverageAnnualLoss-never.AverageAnnualLoss)
	if math.Abs(seldom.Reaches[0].Chance/always.Reaches[0].Chance/0.001-1) > 0.2 || math.Abs(added/want-1) > 0.001 || math.Abs(seldom.Reaches[0].Loss/added-1) > 0.001 {
		t.Errorf("a reach that failed in %v of the years adds %v, want about %v", seldom.Reaches[0].Chance, added, want)
	}
}

func TestAStormThatIsTheOnlyPeakStaysInFastMode(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	with := func(infiltration string) *Results {
		return run(t, load(t, brook.Stormy().Replace("study.toml", "infiltration = 5", "sizes = 4\ninfiltration = "+infiltration), nil), t.TempDir(), nil)
	}
	clay, sand := with("5"), with("150")
	if lost := sand.Scenarios[0].AverageAnnualLoss; clay.Mode != sim.Fast || lost == 0 || lost > 0.8*clay.Scenarios[0].AverageAnnualLoss {
		t.Errorf("%s mode loses %v on clay, and %v on sand", clay.Mode, clay.Scenarios[0].AverageAnnualLoss, lost)
	}
}

func TestJointRangeIsTheUsualOneWhereOnlyThePeakMatters(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	with := func(n string) Scenario {
		site := brook.New().Replace("study.toml", "[hydraulics]", "record_years = 30\n[hydraulics]\nmanning_n = "+n)
		return run(t, load(t, site, func(f *study.File) { f.Years = 1000 }), t.TempDir(), nil).Scenarios[0]
	}
	usual, joint := with("0.035"), with("[0.0349, 0.035, 0.0351]")
	for _, pair := range [][2]float64{
		{usual.Range.Low, joint.Range.Low}, {usual.Range.High, joint.Range.High}, {*usual.ExpectedAnnualLoss, *joint.ExpectedAnnualLoss},
		{usual.Losses[0].Range.Low, joint.Losses[0].Range.Low}, {usual.Losses[0].Range.High, joint.Losses[0].Range.High},
	} {
		if math.Abs(pair[1]/pair[0]-1) > 0.05 {
			t.Errorf("by rank %v, and by weights %v", pair[0], pair[1])
		}
	}
}

func TestDrawnYearsErrorsAreHonest(t *testing.T) {
	if *drawnSeeds == 0 {
		t.Skip("it needs -drawn-seeds")
	}
	s := load(t, brook.Leveed().Append("study.toml", "[[scenario]]\nname = 'sound'\nfragility.weak = [[103, 0]]\n"), nil)
	solve := func(seed int, years uint64) []Scenario {
		found := make([]Scenario, len(s.Scenarios))
		for i := range found {
			scenario := &s.Scenarios[i]
			solved := sim.NewSolved(sim.NewHazard(&scenario.Site, &scenario.Peaks), chance.NewSource(contract.HashOf(fmt.Append(nil, seed))), &scenario.Portfolio, sim.NewMarks(nil, s.Frame.Cells(), 0), 1)
			solved.Simulate(0, years)
			found[i] = ofRows(slices.Collect(slices.Chunk(solved.YearRows, sim.WeightedYearLength)), slices.Collect(slices.Chunk(solved.FloodRows, sim.WeightedFloodLength)), false)
		}
		addDifferences(&study.Study{Years: years, Scenarios: s.Scenarios}, found)
		return found
	}
	var truth []estimate
	studies := make([][]estimate, *drawnSeeds)
	var group sync.WaitGroup
	group.Go(func() { truth = headlines(solve(-1, 1<<14)) })
	for i := range studies {
		group.Go(func() { studies[i] = headlines(solve(i, 256)) })
	}
	group.Wait()
	checkCoverage(t, "256 years", truth, studies)
}

// The river hardly matters beside the fixed tributary, which wets the house only under a large factor.
func TestADrawnFlowFactorMultipliesFixedFlowsToo(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	with := func(mode string) brook.Site {
		return oneHouse(275, 0, "years = 200\nmode = '"+mode+"'\ntributary = [{ point = [25, 175], flow = 150 }]").
			Replace("study.toml", "log_mean = 2.1", "log_mean = 0").Append("study.toml", "[[scenario]]\nname = 'drawn'\nflow_factor = [0.5, 1, 3]")
	}
	got := run(t, load(t, with(sim.Full), nil), t.TempDir(), nil).Scenarios[1]
	if chance := got.BuildingChance[0]; chance < 0.05 || chance > 0.95 {
		t.Errorf("the house is damaged in %v of the years", chance)
	}
	if _, err := study.Load(with(sim.Fast).Write(t), nil); err == nil || !strings.Contains(err.Error(), `set mode = "full"`) {
		t.Errorf("fast mode: %v", err)
	}
}

// The house loses under a dollar, and only in years that weigh under a fiftieth.
func TestWeightsLoseNothingToRounding(t *testing.T) {
	t.Parallel()
	with := func(value string) Scenario {
		site := seldomTopped()
		site["buildings.csv"] = inventory + "town,1050,750,HOME,0," + value + ",0\n"
		return run(t, load(t, site, func(f *study.File) { f.Mode, f.Years, f.Uncertainty = sim.Full, 512, false }), t.TempDir(), nil).Scenarios[0]
	}
	if cheap, dear := with("1"), with("1000000"); dear.AverageAnnualLoss == 0 || math.Abs(1e6*cheap.AverageAnnualLoss/dear.AverageAnnualLoss-1) > 0.6 {
		t.Errorf("a dollar loses %v a year, and a million %v", cheap.AverageAnnualLoss, dear.AverageAnnualLoss)
	}
}

func TestMapsAreWithinTheirErrors(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	dir := t.TempDir()
	truth := run(t, load(t, brook.Estuary(), study.WithYears(4096)), dir, nil).Scenarios[0]
	within, cells := 0.0, 0.0
	for seed := range int64(4) {
		got := run(t, load(t, brook.Estuary(), func(f *study.File) { f.Years, f.Seed = 256, 10+seed }), dir, nil).Scenarios[0]
		for i, m := range got.DepthMaps {
			stated := got.MapErrors[1+i]
			if stated.Map != DepthMapName(m.ReturnPeriod) || stated.Typical < 1.5*truth.MapErrors[1+i].Typical || stated.High > 0.5 {
				t.Errorf("256 years state %+v, and 4,096 %+v", stated, truth.MapErrors[1+i])
			}
			for cell, depth := range truth.DepthMaps[i].Depths {
				if depth == 0 {
					continue
				}
				if cells++; math.Abs(float64(m.Depths[cell]-depth)) <= stated.High {
					within++
				}
			}
		}
	}
	if within < 0.9*cells {
		t.Errorf("%v of %v cells are within their maps' errors", within, cells)
	}
}
