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
		ladder = append(ladder, solved{chance: 1 / period, standing: standing{depths: []float64{math.Log10(period)}, overCrests: []float64{math.Log10(period / 300)}}})
	}
	// In two of these three rivers the floods are a tenth as common as by the fit, or ten times.
	var misses [][]float64
	for _, miss := range []float64{-0.5, 0, 0.5} {
		misses = append(misses, slices.Repeat([]float64{miss}, len(sim.LimitPeriods)))
	}
	levee := study.Levee{Sides: []study.Side{{Crest: 10}}, Fragility: sim.Fragility{{Level: 9}, {Level: 10, Chance: 0.5}}}
	floods := newLoading(levee, 0, ladder).inEachFlood(misses).Floods
	held := 1 - math.Log10(100.0/30)/2
	checkFigures(t, 1e-3, map[string][2]float64{
		"the 100-year chance": {floods[3].Chance, held}, "its assurance": {*floods[3].Assurance, (1 + held + 0) / 3},
		"the 1,000-year chance": {floods[6].Chance, 0}, "its assurance too": {*floods[6].Assurance, held / 3},
	})
}

// Each made-up record is of one river, whose true 100-year flood just tops the levee. So one record in ten should give an assurance of 90%,
// and likewise at the other extremes and for any river. The limits are three standard errors.
// No method is exact while the skew is unknown, so at 50% the limit is the 8 in 100 that docs/flood-measures.md states.
func TestAnAssuranceIsWrongAsOftenAsItSays(t *testing.T) {
	tier.Numerical(t)
	const records, rivers = 600, 59 // so an assurance takes one of 60 values, which each level divides exactly
	for i, c := range []struct {
		river chance.Frequency
		years int
	}{
		{chance.Frequency{Family: chance.GEV, Location: 1000, Scale: 300, Shape: -0.1}, 40},
		{chance.Frequency{Family: chance.LogPearson3, Location: 3, Scale: 0.2, Shape: -1}, 30},
		{chance.Frequency{Family: chance.LogPearson3, Location: 3, Scale: 0.2, Shape: 0.8}, 30},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			var assurances []float64
			for record, fit := range c.river.Refits(chance.Source{}, records, c.years) {
				var ladder []solved
				for _, period := range []float64{2, 10, 100, 1000, 10_000} {
					peak := fit.Flow(period)
					ladder = append(ladder, solved{chance: 1 / period, standing: standing{depths: []float64{peak}, overCrests: []float64{peak - c.river.Flow(100)}}})
				}
				gauge := sim.Gauge{Frequency: fit, Years: c.years}
				misses := gauge.Misses(chance.NewSource([32]byte{1, byte(record), byte(record >> 8)}), rivers)
				assurances = append(assurances, newLoading(study.Levee{}, 0, ladder).assurance(100, slices.Collect(slices.Chunk(misses, len(sim.LimitPeriods)))))
			}
			givenAtLeast := func(level float64) float64 {
				return float64(len(slices.DeleteFunc(slices.Clone(assurances), func(assurance float64) bool { return assurance < level }))) / records
			}
			for _, level := range []float64{0.1, 0.9, 0.95} {
				wrong := givenAtLeast(level)
				if t.Log(level, wrong); math.Abs(wrong-(1-level)) > 3*math.Sqrt(level*(1-level)/records) {
					t.Errorf("%.3f of the records give an assurance of %v", wrong, level)
				}
			}
			if even, sure := givenAtLeast(0.5), givenAtLeast(0.99); math.Abs(even-0.5) > 0.08 || sure > 0.03 {
				t.Errorf("%.3f of the records give an assurance of 50%%, and %.3f one of 99%%", even, sure)
			}
		})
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
