package sim_test

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func load(t testing.TB, site brook.Site) *study.Study {
	t.Helper()
	s, err := study.Load(site.Write(t), nil)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func interpolated(t *testing.T, table []float64, buildings int) *sim.Interpolated {
	t.Helper()
	water, err := sim.NewInterpolated(sim.EncodeDepths(slices.Collect(slices.Chunk(table, 1+buildings))), buildings)
	if err != nil {
		t.Fatal(err)
	}
	return water
}

// fast runs a scenario's years natively.
func fast(t *testing.T, s *study.Study, index int, first, count uint64) *sim.Tally {
	t.Helper()
	scenario := &s.Scenarios[index]
	var table []float64
	for rung := range s.Ladder.Rungs {
		table = append(table, scenario.Site.Solve(s.Ladder.Size(rung)).Depths()...)
	}
	return sim.Simulate(chance.Source{}, first, count, &scenario.Peaks, &scenario.Portfolio, interpolated(t, table, len(s.Buildings)))
}

func depths(water *sim.Interpolated, flow float64, buildings int) []float64 {
	depths := make([]float64, buildings)
	water.Arrange([]float64{flow})
	for building := range depths {
		for _, depth := range water.Depths(building, make([]float32, 8)) {
			depths[building] = max(float64(depth), 0)
		}
	}
	return depths
}

func total(losses []int64) (sum float64) {
	for _, loss := range losses {
		sum += float64(loss)
	}
	return sum
}

func TestDepthsBetweenAndBeyondTheRungs(t *testing.T) {
	water := interpolated(t, []float64{10, 1, 0, 3, 20, 3, 2, 2.5}, 3)
	for flow, want := range map[float64][]float64{7.5: {0.5, 0, 3}, 10: {1, 0, 3}, 15: {2, 1, 2.75}, 30: {5, 4, 2.5}} {
		if got := depths(water, flow, 3); !slices.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 1e-6 }) {
			t.Errorf("flow %v: depths %v, want %v", flow, got, want)
		}
	}
	if !slices.Equal(water.BandYears, []int64{1, 2, 1}) {
		t.Errorf("years by band: %v", water.BandYears)
	}
}

func TestWaterArrivesWithinItsBand(t *testing.T) {
	water := interpolated(t, []float64{10, 0, 20, 0.5, 30, 2.5}, 1)
	for flow, want := range map[float64]float64{17: 0, 18: 0.1, 25: 1.5} {
		if depth := depths(water, flow, 1); math.Abs(depth[0]-want) > 1e-6 {
			t.Errorf("flow %v: depth %v, want %v", flow, depth[0], want)
		}
	}
}

func TestFastAndFullModesAgree(t *testing.T) {
	const years = 300
	s := load(t, brook.New())
	baseline := &s.Scenarios[0]
	marks := sim.NewMarks(nil, len(baseline.Site.River.Terrain.Bed), 0)
	solved := sim.NewSolved(sim.NewHazard(&baseline.Site, &baseline.Peaks), chance.Source{}, &baseline.Portfolio, marks, 1)
	solved.Simulate(0, years)
	full := total(solved.BuildingLoss)
	if got := total(fast(t, s, 0, 0, years).YearLoss); full == 0 || math.Abs(got/full-1) > 0.01 {
		t.Errorf("fast mode loses %.0f cents, and full mode %.0f", got, full)
	}
}

func TestBuildingLosesTheSameAloneAsInAPortfolio(t *testing.T) {
	const fourth = 3
	site := brook.New()
	among := fast(t, load(t, site), 0, 0, 500).BuildingLoss[fourth]
	lines := bytes.Split([]byte(site["buildings.csv"]), []byte("\n"))
	site["buildings.csv"] = string(lines[0]) + "\n" + string(lines[1+fourth])
	if alone := fast(t, load(t, site), 0, 0, 500).BuildingLoss[0]; alone != among || alone == 0 {
		t.Errorf("%d cents alone, and %d among others", alone, among)
	}
}

func TestMeasuresThatLowerFloodsRaiseNoYearsLoss(t *testing.T) {
	s := load(t, brook.New().Append("study.toml", `
[[scenario]]
name = "uncertain-basin"
flow_factor = [0.7, 0.9, 1]
[[scenario]]
name = "stilts"
raise_floors = 0.4`))
	baseline := fast(t, s, 0, 0, 5000).YearLoss
	for i := 1; i < len(s.Scenarios); i++ {
		losses := fast(t, s, i, 0, 5000).YearLoss
		for year, loss := range losses {
			if loss > baseline[year] {
				t.Fatalf("%s: year %d rose from %d to %d cents", s.Scenarios[i].Name, year, baseline[year], loss)
			}
		}
		if total(losses) > 0.9*total(baseline) {
			t.Errorf("%s saved too little", s.Scenarios[i].Name)
		}
	}
}

func TestFeetAndMetresLoseTheSame(t *testing.T) {
	metres, feet := total(fast(t, load(t, brook.New()), 0, 0, 1000).YearLoss), total(fast(t, load(t, brook.InFeet()), 0, 0, 1000).YearLoss)
	if metres == 0 || math.Abs(feet/metres-1) > 1e-5 {
		t.Errorf("%.0f cents in metres, and %.0f in feet", metres, feet)
	}
}

func TestYearsPastTheTableAreStillSummed(t *testing.T) {
	tally := fast(t, load(t, brook.New()), 0, sim.TabledYears-30, 100)
	if len(tally.YearLoss) != 30 || total(tally.BuildingLoss) <= total(tally.YearLoss) {
		t.Errorf("%d years tabled with %.0f of %.0f cents", len(tally.YearLoss), total(tally.YearLoss), total(tally.BuildingLoss))
	}
}

func roundTrip[T sim.Input](t *testing.T, input, got *T) {
	t.Helper()
	data := sim.Encode(input)
	if err := sim.Decode(data, got); err != nil || !reflect.DeepEqual(got, input) {
		t.Errorf("%T came back as %+v, %v", input, got, err)
	}
	for _, broken := range [][]byte{nil, data[:len(data)-1], append(slices.Clone(data), 0), append([]byte("flood/1"), data[7:]...)} {
		if sim.Decode(broken, got) == nil {
			t.Errorf("%T accepted %d broken bytes", input, len(broken))
		}
	}
}

func TestInputsSurviveEncoding(t *testing.T) {
	baseline := &load(t, brook.New()).Scenarios[0]
	gauge := sim.Gauge{Frequency: chance.Frequency{Family: chance.GEV, Location: 1, Scale: 2, Shape: 3}, Record: []float64{4, 5}, Years: 3, Unit: 6, Levels: true}
	roundTrip(t, (*sim.Plots)(&baseline.Site.Plots), new(sim.Plots))
	baseline.Site.Plots = nil
	roundTrip(t, &baseline.Site, new(sim.Site))
	roundTrip(t, &baseline.Portfolio, new(damage.Portfolio))
	roundTrip(t, &sim.Ladder{Gauge: gauge, Rungs: 7, Under: 1, Lowest: 8, Highest: 9, Chosen: []float64{10}}, new(sim.Ladder))
	roundTrip(t, &sim.Peaks{Gauge: gauge, Factor: chance.Triangle{Min: 1, Mode: 2, Max: 3}, Mapped: true}, new(sim.Peaks))
}

func FuzzDecode(f *testing.F) {
	f.Add(sim.Encode(&load(f, brook.New()).Scenarios[0].Portfolio))
	f.Fuzz(func(t *testing.T, data []byte) {
		var portfolio damage.Portfolio
		if sim.Decode(data, &portfolio) == nil && !bytes.Equal(sim.Encode(&portfolio), data) {
			t.Error("two encodings of one portfolio")
		}
	})
}

func TestHighLowestFlowChangesNoLoss(t *testing.T) {
	want := total(fast(t, load(t, brook.New()), 0, 0, 2000).YearLoss)
	got := total(fast(t, load(t, brook.New().Replace("study.toml", "log_sd", "lowest = 400\nlog_sd")), 0, 0, 2000).YearLoss)
	if math.Abs(got/want-1) > 0.01 {
		t.Errorf("%.0f cents with lowest at the 20-year flow, and %.0f without", got, want)
	}
}

func TestMappedLossIsLinearInTheLogarithmOfThePeriod(t *testing.T) {
	certain := func(v float64) chance.Triangle { return chance.Triangle{Min: v, Mode: v, Max: v} }
	curve := damage.Curve{Points: []damage.Point{{Depth: 0, Share: certain(0)}, {Depth: 1, Share: certain(0.5)}, {Depth: 3, Share: certain(0.6)}}}
	portfolio := damage.Portfolio{
		Occupancies: []damage.Occupancy{{Structure: curve, Value: certain(1)}},
		Buildings:   []damage.Building{{Structure: 1e8}, {ID: 1, Structure: 1e8}},
	}
	water, err := sim.NewMapped(sim.EncodeDepths([][]float64{{10, 0.2, 0}, {100, 3, 0}}), 2)
	if err != nil {
		t.Fatal(err)
	}
	const years = 100_000
	losses := sim.Simulate(chance.Source{}, 0, years, &sim.Peaks{Mapped: true}, &portfolio, water).BuildingLoss
	want := 1e8 * (0.1*0.1 + (0.6-0.1)*(0.1-0.01)/math.Ln10)
	if got := float64(losses[0]) / years; math.Abs(got/want-1) > 1e-4 || losses[1] != 0 {
		t.Errorf("%v and %v cents a year, want %v and none", got, losses[1], want)
	}
}

func FuzzDepths(f *testing.F) {
	f.Add(sim.EncodeDepths([][]float64{{10, 0.2, 0}, {100, 3, 0}}), 50.0)
	f.Fuzz(func(t *testing.T, data []byte, flow float64) {
		if water, err := sim.NewInterpolated(data, 2); err == nil && len(depths(water, flow, 2)) != 2 {
			t.Error("a building went missing")
		}
	})
}

func TestALadderOfSeaLevelsRisesFromAnyLowest(t *testing.T) {
	gauge := sim.Gauge{Frequency: chance.Frequency{Family: chance.GEV, Location: 1.3, Scale: 0.1, Shape: -0.1}, Unit: 1, Levels: true}
	for _, lowest := range []float64{-50, 0.8, 0.9, 1, 1.25} {
		ladder := sim.Ladder{Gauge: gauge, Rungs: 36, Under: 4, Lowest: lowest}
		for rung := 1; rung < ladder.Rungs; rung++ {
			if step := ladder.Size(rung) - ladder.Size(rung-1); !(step > 0.001 && step < 0.5) {
				t.Fatalf("with a lowest of %v, rung %d is %v m above the last", lowest, rung, step)
			}
		}
	}
}
