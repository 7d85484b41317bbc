package flood

import (
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// along reads a curve of rows (x, mean, deviation) at z deviations. It is level beyond its ends, and never negative.
func along(curve [][3]float64, x, z float64) float64 {
	value := func(i int) float64 { return max(curve[i][1]+z*curve[i][2], 0) }
	next := slices.IndexFunc(curve, func(row [3]float64) bool { return row[0] > x })
	if next <= 0 {
		return value((next + len(curve)) % len(curve))
	}
	return value(next-1) + (value(next)-value(next-1))*(x-curve[next-1][0])/(curve[next][0]-curve[next-1][0])
}

// The numbers are from HEC-FDA's StudyDataAnalyticalFrequencyResultsTests (MIT licence). Its version 1.4.3
// gave 20.74 without uncertainty and 21.09 with it, and its own tests allow 1.6% and 3.2%.
func TestRangeFromTheRecordOnHECFDAsExample(t *testing.T) {
	t.Parallel()
	rating := [][3]float64{
		{0, 458, 0}, {1500, 468.33, 0.312}, {2120, 469.97, 0.362}, {3140, 471.95, 0.422}, {4210, 473.06, 0.456},
		{5070, 473.66, 0.474}, {6240, 474.53, 0.5}, {7050, 475.11, 0.5}, {9680, 477.4, 0.5},
	}
	damage := [][3]float64{
		{470, 0, 0}, {471, 0.04, 0.16}, {472, 0.66, 1.02}, {473, 2.83, 2.47}, {474, 7.48, 3.55},
		{475, 17.82, 7.38}, {476, 39.87, 12.35}, {477, 76.91, 13.53}, {478, 124.82, 13.87}, {479, 173.73, 13.12},
	}
	gauge := sim.Gauge{Frequency: chance.Frequency{Location: 3.537, Scale: 0.438, Shape: 0.075}, Years: 125, Unit: 1}
	_, chances := gauge.Doubt(chance.Source{})
	rows := slices.Collect(slices.Chunk(chances, sim.RecordMarks))
	others := refits{rows[0], rows[1:]}

	source := chance.NewSource([32]byte{})
	central, uncertain, peaks := make([]float64, 100_000), make([]float64, 100_000), source.Peaks()
	for year := range uint64(len(central)) {
		flow := gauge.Frequency.Quantile(peaks.Chance(year))
		draw := func(id uint64) float64 { return chance.Normal(source.Uniform(year, chance.Building, id)) }
		central[year], uncertain[year] = along(damage, along(rating, flow, 0), 0), along(damage, along(rating, flow, draw(1)), draw(2))
	}
	found := others.reweigh([]Scenario{
		{yearLoss: central, Ranking: ord.Rank(central), Losses: []PeriodLoss{{ReturnPeriod: 5}}}, {yearLoss: uncertain, Ranking: ord.Rank(uncertain)},
	})
	mean, within, expected := ord.MomentsOf(central).Mean, rangeOf(found[0].averages), ord.MomentsOf(found[1].averages).Mean
	t.Logf("%.2f without uncertainty, %.2f with it, and %.1f to %.1f from the record alone", mean, expected, within.Low, within.High)
	// Refitting each of many records, and integrating its own losses, gives 16.0 to 25.2.
	if math.Abs(mean/20.74-1) > 0.016 || math.Abs(expected/21.09-1) > 0.032 || math.Abs(within.Low/16-1) > 0.02 || math.Abs(within.High/25.2-1) > 0.02 {
		t.Error("want 20.74, 21.09, and 16.0 to 25.2")
	}

	// A return period's loss has the range of its flow.
	flows := make([]float64, sim.Refits)
	for i, refit := range gauge.Frequency.Refits(source, sim.Refits, gauge.Years) {
		flows[i] = along(damage, along(rating, refit.Flow(5), 0), 0)
	}
	if got, want := rangeOf(found[0].periodLosses[0]), rangeOf(flows); math.Abs(got.Low/want.Low-1)+math.Abs(got.High/want.High-1) > 0.02 {
		t.Errorf("the 5-year loss lies within %+v, want %+v", got, want)
	}
}

func TestOnlyAScenarioWhoseYearsDoDamageHasARange(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	with := func(floor float64, scenario string) []Scenario {
		site := oneHouse(275, floor, "years = 50").Replace("study.toml", "sizes = 12", "sizes = 12, record_years = 20")
		return run(t, load(t, site.Append("study.toml", "[[scenario]]\nname = 'other'\n"+scenario), nil), t.TempDir(), nil).Scenarios
	}
	for _, s := range slices.Concat(with(0, "raise_floors = 1"), with(1, "flow_factor = 3")) {
		if s.StandardError == 0 || (s.Range == nil) != (s.AverageAnnualLoss == 0) || (s.Range == nil) != (s.ExpectedAnnualLoss == nil) {
			t.Errorf("%s loses %v ± %v, with the range %v", s.Name, s.AverageAnnualLoss, s.StandardError, s.Range)
		}
	}
}

func TestYearsWithoutDamageStateNoRange(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	site := oneHouse(275, 20, "years = 16\nmode = 'full'").Replace("study.toml", "sizes = 12", "record_years = 20")
	for _, s := range run(t, load(t, site.Append("study.toml", "[[scenario]]\nname = 'stilts'\nraise_floors = 1"), nil), t.TempDir(), nil).Scenarios {
		if s.Range != nil || s.ExpectedAnnualLoss != nil || s.Losses[0].Range != nil || s.Difference != nil && s.Difference.Range != nil {
			t.Errorf("%s has the range %v, and the difference %+v", s.Name, s.Range, s.Difference)
		}
	}
}
