package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

func volume(series hydro.Series, seconds, size float64) (total float64) {
	for at := 0.005; at < seconds; at += 0.01 {
		total += 0.01 * series.At(at, size)
	}
	return total
}

func TestAnEventGetsThePeaksAndVolumesThatItDrew(t *testing.T) {
	bump := func(peak hydro.Point) hydro.Series {
		return hydro.Series{{}, {Seconds: 6}, peak, {Seconds: 14}, {Seconds: 20}}
	}
	site := Site{Draws: Draws{Companions: []Companion{{Gauge: Gauge{Levels: true}}, {}}}, River: hydro.River{
		Seconds: 20, Inflows: []hydro.Inflow{{Flow: bump(hydro.Point{Seconds: 10, PerSize: 1})}}, Rain: bump(hydro.Point{Seconds: 10, PerSize: 0.25}),
		Sea: hydro.Sea{Level: bump(hydro.Point{Seconds: 10, Base: 1}), Surge: bump(hydro.Point{Seconds: 10, Base: 1}), Rise: 0.5},
	}}
	for _, length := range []float64{-0.5, 0, 2} {
		r := site.river(Event{Size: 100, Companions: [2]float64{3, 8}, Length: length, Shift: 5, Infiltration: 1})
		crest := slices.MaxFunc(r.Inflows[0].Flow, func(a, b hydro.Point) int { return int(a.PerSize - b.PerSize) })
		// The surge comes 5 s after the river's peak, when the tide is out. Rain falls at up to 2, so the ground leaves a quarter.
		got := []float64{volume(r.Inflows[0].Flow, r.Seconds, 100), r.Sea.Level.At(crest.Seconds+5, 0), r.Sea.Level.At(crest.Seconds, 0), volume(r.Rain, r.Seconds, 0)}
		if want := []float64{400 * (1 + length), 3.5, 1.5, 2}; !slices.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 0.01 }) {
			t.Errorf("%v longer: got %v, want %v", length, got, want)
		}
	}
}

func TestPeaksHaveTheirCorrelations(t *testing.T) {
	const years = 20_000
	site := Site{Draws: Draws{Companions: []Companion{{Weights: [3]float64{0.6, 0.8}}, {Weights: [3]float64{0, 0.6, 0.8}}}}}
	hazard := NewHazard(&site, new(Peaks))
	var products [3]float64
	for year := range uint64(years) {
		d := hazard.draw(chance.Source{}.Point(year))
		z, share := d.scores, d.weight/years
		products = [3]float64{products[0] + z[0]*z[1]*share, products[1] + z[0]*z[2]*share, products[2] + z[1]*z[2]*share}
	}
	if !slices.EqualFunc(products[:], []float64{0.6, 0, 0.48}, func(a, b float64) bool { return math.Abs(a-b) < 0.02 }) {
		t.Errorf("the correlations are %v", products)
	}
}

func TestAReachFailsAsOftenAsItsCurveSays(t *testing.T) {
	curve := Fragility{{1, 0.1}, {2, 0.1}, {3, 0.5}, {4, 0.8}}
	for _, level := range []float64{0.9, 1, 1.5, 2.5, 3.9, 9} {
		failed := 0.0
		for u := 0.0005; u < 1; u += 0.001 {
			if level > curve.Strength(u) {
				failed += 0.001
			}
		}
		if math.Abs(failed-curve.Chance(level)) > 0.001 {
			t.Errorf("under %v it failed with a chance of %v, not %v", level, failed, curve.Chance(level))
		}
	}
}

func TestWaysToFailGiveEachReachItsChance(t *testing.T) {
	random, chances := rand.New(rand.NewPCG(1, 2)), []float64{0.1, 0, 0.3, 0.0002, 0}
	const draws, either = 200_000, 1 - 0.9*0.7*0.9998
	failures, both := make([]float64, len(chances)), 0.0
	for range draws {
		uniforms, all := make([]float64, len(chances)), 0.0
		for reach := range uniforms {
			uniforms[reach] = random.Float64()
		}
		for _, way := range WaysToFail(chances, uniforms) {
			u, some := way.Draws, false
			for reach, p := range chances {
				if u[reach] < p {
					failures[reach], some = failures[reach]+way.Chance/draws, true
				}
			}
			if u[0] < chances[0]/2 && u[2] < chances[2] {
				both += way.Chance / draws
			}
			if all += way.Chance; !some {
				t.Fatalf("no reach fails with %v", u)
			}
		}
		if math.Abs(all-either) > 1e-12 {
			t.Fatalf("the ways have a chance of %v", all)
		}
	}
	for reach, p := range chances {
		if math.Abs(failures[reach]-p) > 0.004*p || math.Abs(both-0.05*0.3) > 0.0007 {
			t.Errorf("reach %d fails with a chance of %v, want %v; two fail together with %v", reach, failures[reach], p, both)
		}
	}
}

func FuzzMarks(f *testing.F) {
	f.Add([]byte(NewMarks([]Map{{0, 8, 0, 0}, {0, 9, 0, 4}}, 2, 0.1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if marks := Marks(data); marks.Check(2) == nil && 2*(2+marks.Cell(0).Len()+marks.Cell(1+marks.Cell(0).Len()).Len()) != len(data) {
			t.Error("two cells do not fill their marks")
		}
	})
}

func TestASampleHasTheMarksOfCellsThatFlood(t *testing.T) {
	for _, cells := range []int{1, 50, 1000} {
		var depths Map
		for cell := range cells {
			depths = depths.Append(float64(cell % 3))
		}
		sample := NewMarks([]Map{depths}, cells, 0.1).Sample()
		var own Map
		for _, cell := range sample.Cells {
			if own = own.Append(float64(cell % 3)); cell%3 == 0 {
				t.Errorf("cell %d is dry", cell)
			}
		}
		if len(slices.Compact(slices.Clone(sample.Cells))) != min(2*cells/3, SampledCells) || !slices.Equal(sample.Marks, NewMarks([]Map{own}, own.Len(), 0.1)) {
			t.Errorf("of %d cells it has %v, with the marks %v", cells, sample.Cells, sample.Marks)
		}
	}
}
