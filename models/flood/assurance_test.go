package flood

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestALeveesAssuranceMatchesOneByHand(t *testing.T) {
	// The water rises a metre with each tenfold of the period, and reaches the crest at 300 years.
	var ladder []solved
	for _, period := range []float64{3, 30, 300, 3000} {
		ladder = append(ladder, solved{chance: 1 / period, standing: standing{overCrests: []float64{math.Log10(period / 300)}}})
	}
	// By two of these three records the floods are a tenth as common as by the fit, or ten times.
	record := refits{[]float64{0.05, 0.001}, [][]float64{{0.005, 0.0001}, {0.05, 0.001}, {0.5, 0.01}}}
	levee := study.Levee{Sides: []study.Side{{Crest: 10}}, Fragility: sim.Fragility{{Level: 9}, {Level: 10, Chance: 0.5}}}
	floods := newLoading(levee, 0, ladder).inEachFlood(record.raritiesOf(headlinePeriods)).Floods
	held := 1 - math.Log10(100.0/30)/2
	checkFigures(t, 1e-3, map[string][2]float64{
		"the 100-year chance": {floods[3].Chance, held}, "its assurance": {*floods[3].Assurance, (1 + held + 0) / 3},
		"the 1,000-year chance": {floods[6].Chance, 0}, "its assurance too": {*floods[6].Assurance, held / 3},
	})
}

// Each made-up record is of one river, whose true 100-year flood just tops the levee. So an assurance of 95% is wrong, and should be rare.
func TestAHighAssuranceIsSeldomWrong(t *testing.T) {
	t.Parallel()
	const records, years = 400, 40
	river := chance.Frequency{Family: chance.GEV, Location: 1000, Scale: 300, Shape: -0.1}
	var over95, over99 int
	for i, fit := range river.Refits(chance.Source{}, records, years) {
		var ladder []solved
		record, others := refits{chances: make([][]float64, 100)}, fit.Refits(chance.NewSource([32]byte{1, byte(i), byte(i >> 8)}), 100, years)
		for score := -3.0; score <= 5; score += 0.25 {
			mark, peak := chance.NormalAbove(score), fit.OfScore(score)
			record.marks, ladder = append(record.marks, mark), append(ladder, solved{chance: mark, standing: standing{overCrests: []float64{peak - river.Flow(100)}}})
			for j, refit := range others {
				record.chances[j] = append(record.chances[j], refit.Exceedance(peak))
			}
		}
		assurance := *newLoading(study.Levee{}, 0, ladder).inEachFlood(record.raritiesOf(headlinePeriods)).Floods[3].Assurance
		if assurance >= 0.95 {
			over95++
		}
		if assurance >= 0.99 {
			over99++
		}
	}
	if t.Log(over95, over99); over95 > records*9/100 || over99 > records*3/100 {
		t.Errorf("of %d records, %d give an assurance of 95%%, and %d one of 99%%", records, over95, over99)
	}
}

// levelsIn solves the flood of a period by itself, and returns the highest level beside a levee, and the level at each building.
func levelsIn(t *testing.T, s *study.Study, scenario *study.Scenario, period float64) (beside float64, at []float64) {
	t.Helper()
	event := sim.NewHazard(&scenario.Site, &scenario.Peaks).EventOf(sim.Reference{Period: period})
	one, err := Solve(t.Context(), s, scenario, event, nil, t.TempDir(), Local{})
	if err != nil {
		t.Fatal(err)
	}
	for _, side := range scenario.Levees[0].Sides {
		if one.Depths.At(side.Cell) > 0 {
			beside = max(beside, one.Levels.At(side.Cell))
		}
	}
	for _, plot := range scenario.Site.Plots {
		at = append(at, plot.Bed+one.Depths.At(plot.Cell))
	}
	return beside, at
}

func TestAWallHoldsTheFloodsThatStayBelowItsCrest(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const wall = "\n[[scenario]]\nname = 'wall'\nlevee = [{ line = [[0, 490], [1600, 490]], crest = %v }]\n"
	site := func(crest float64) brook.Site {
		return brook.New().Replace("study.toml", "[flows]", "[flows]\nsizes = 6\nrecord_years = 40").Append("study.toml", fmt.Sprintf(wall, crest))
	}
	high := load(t, site(200), nil)
	below, _ := levelsIn(t, high, &high.Scenarios[1], 50)
	above, _ := levelsIn(t, high, &high.Scenarios[1], 100)
	s := load(t, site((below+above)/2), nil)
	results := run(t, s, t.TempDir(), nil)
	floods := results.Scenarios[1].Levees[0].Floods
	for i, flood := range floods {
		if (flood.Chance == 1) != (flood.ReturnPeriod <= 50) || i > 0 && *flood.Assurance >= *floods[i-1].Assurance {
			t.Errorf("at %d years it holds with %v, or %v", flood.ReturnPeriod, flood.Chance, *flood.Assurance)
		}
	}
	_, levels := levelsIn(t, s, &s.Scenarios[1], 1000)
	compared := 0
	for d := range results.Scenarios[1].Damages() {
		if d.Period == 1000 {
			compared++
			checkFigures(t, 1e-4, map[string][2]float64{"a building's level": {s.Scenarios[1].Site.Plots[d.Row].Ground + d.Depth, levels[d.Row]}})
		}
	}
	if compared == 0 || results.Scenarios[0].Levees != nil {
		t.Errorf("%d buildings are wet, and the baseline has the levees %v", compared, results.Scenarios[0].Levees)
	}
}

func TestAReachHoldsAsItsFragilitySays(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := load(t, brook.Leveed(), func(f *study.File) { f.Years = 128 })
	results := run(t, s, t.TempDir(), nil)
	baseline, levee := &results.Scenarios[0], s.Scenarios[0].Levees[0]
	for _, flood := range baseline.Levees[0].Floods[:2] {
		level, _ := levelsIn(t, s, &s.Scenarios[0], float64(flood.ReturnPeriod))
		want := 1 - levee.Fragility.Chance(level)
		if level > levee.Sides[0].Crest {
			want = 0
		}
		if math.Abs(flood.Chance-want) > 0.01 {
			t.Errorf("at %d years it holds with %v, and not %v", flood.ReturnPeriod, flood.Chance, want)
		}
	}
	last, compared := baseline.DepthMaps[len(baseline.DepthMaps)-1], 0
	for d := range baseline.Damages() {
		if plot := s.Scenarios[0].Site.Plots[d.Row]; d.Period == float64(last.ReturnPeriod) {
			compared++
			checkFigures(t, 1e-6, map[string][2]float64{"a building's level": {plot.Ground + d.Depth, plot.Bed + float64(last.Depths[plot.Cell])}})
		}
	}
	if compared == 0 {
		t.Error("no building is wet")
	}
}

func TestALeveeThatTheWaterGoesRoundDoesNotHold(t *testing.T) {
	portfolio := &load(t, brook.New(), func(f *study.File) { f.Uncertainty = false }).Scenarios[0].Portfolio
	// The levee keeps the first building dry until 100 years, and does nothing for the others.
	var with, without []solved
	for _, period := range []float64{2, 10, 100, 1000, 10_000} {
		flood := solved{chance: 1 / period, standing: standing{depths: slices.Repeat([]float64{3}, 13), overCrests: []float64{-1}}}
		without, flood.depths = append(without, flood), slices.Clone(flood.depths)
		if period <= 100 {
			flood.depths[1] = 0
		}
		with = append(with, flood)
	}
	levee := newLoading(study.Levee{}, 0, with)
	levee.outflanked, _ = outflanking(with, without, portfolio)
	checkFigures(t, 1e-6, map[string][2]float64{"its period": {math.Exp(levee.outflanked), math.Sqrt(100 * 1000)}})
	if floods := levee.inEachFlood(nil).Floods; floods[4].Chance != 1 || floods[5].Chance != 0 {
		t.Errorf("it holds with %+v", floods)
	}
	if rarity, known := outflanking(without, without, portfolio); known {
		t.Errorf("a levee that spares no building is outflanked at the rarity %v", rarity)
	}
}

func TestAWallThatStandsInEveryFloodHoldsNone(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := brook.New().Replace("study.toml", "[flows]", "[flows]\nsizes = 6").Replace("study.toml", "duration_hours = 3", "").
		Append("study.toml", "\n[[scenario]]\nname = 'short'\nlevee = [{ line = [[300, 490], [1000, 490]], crest = 110 }]\n")
	for _, flood := range run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[1].Levees[0].Floods {
		if flood.Chance != 0 {
			t.Errorf("it holds the %d-year flood, which goes round both its ends", flood.ReturnPeriod)
		}
	}
}
