package damage

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
)

func certain(v float64) chance.Triangle { return chance.Triangle{Min: v, Mode: v, Max: v} }

func TestLossFollowsTheCurves(t *testing.T) {
	curve := Curve{Points: []Point{{Depth: -1, Share: certain(0.1)}, {Depth: 1, Share: certain(0.5)}}}
	p := Portfolio{Occupancies: []Occupancy{{Structure: curve, Contents: curve, Value: certain(1)}}}
	for _, c := range []struct {
		water, onset float64
		want         int64
	}{{0.5, -9, 0}, {1, -9, 150}, {2, -9, 451}, {2, 0.01, 0}, {2, 0, 451}, {50, 0, 752}} {
		b := Building{Floor: 2, Onset: c.onset, Structure: 1000, Contents: 503}
		if got := p.Loss(chance.Source{}, 0, &b, c.water); got != c.want {
			t.Errorf("%v m of water, onset %v: %d cents, want %d", c.water, c.onset, got, c.want)
		}
	}
}

func TestWideCurvesStayInRangeAndNeverFall(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 6))
	for range 2000 {
		curve := Curve{Normal: true}
		for depth := range 8 {
			point := Point{Depth: float64(depth), Share: certain(float64(depth) / 8), SD: 2 * random.Float64()}
			if random.IntN(2) == 0 {
				point.SD, point.Share.Min, point.Share.Max = 0, -random.Float64(), 1+random.Float64()
			}
			curve.Points = append(curve.Points, point)
		}
		p := Portfolio{Occupancies: []Occupancy{{Structure: curve, Contents: curve, FloorSD: 1, Value: certain(1)}}}
		b := Building{ID: random.Uint64N(1000), Onset: -9, Structure: 7e6, Contents: 3e6}
		var last int64
		for water := 0.01; water < 12; water += 0.13 {
			loss := p.Loss(chance.Source{}, 3, &b, water)
			if loss < last || loss > 1e7 {
				t.Fatalf("%d cents at %.2f m, after %d, on %v", loss, water, last, curve)
			}
			last = loss
		}
	}
}

func TestEachUncertaintyHasItsStatedSpread(t *testing.T) {
	flat := func(p Point) Curve { p.Depth = -99; return Curve{[]Point{p}, p.SD > 0} }
	half := flat(Point{Share: certain(0.5)})
	slope := Curve{Points: []Point{{Depth: -4, Share: certain(0)}, {Depth: 6, Share: certain(1)}}}
	normal := flat(Point{Share: certain(0.5), SD: 0.05})
	for name, c := range map[string]struct {
		kind     Occupancy
		mean, sd float64
	}{
		"floor":    {Occupancy{Structure: slope, FloorSD: 0.5, Value: certain(1)}, 0.5, 0.05},
		"value":    {Occupancy{Structure: half, Value: chance.Triangle{Min: 0.4, Mode: 1, Max: 1}}, 0.4, 0.3 / math.Sqrt(18)},
		"curve":    {Occupancy{Structure: flat(Point{Share: chance.Triangle{Min: 0.2, Mode: 0.5, Max: 0.8}}), Value: certain(1)}, 0.5, 0.3 / math.Sqrt(6)},
		"separate": {Occupancy{Structure: normal, Contents: normal, Value: certain(1)}, 1, 0.05 * math.Sqrt2},
	} {
		const years, value = 40000, 1e6
		p := Portfolio{Occupancies: []Occupancy{c.kind}}
		var sum, squares float64
		for year := range uint64(years) {
			share := float64(p.Loss(chance.Source{}, year, &Building{Onset: -99, Structure: value, Contents: value}, 1)) / value
			sum, squares = sum+share, squares+share*share
		}
		mean := sum / years
		if sd := math.Sqrt(squares/years - mean*mean); math.Abs(mean-c.mean) > 0.002 || math.Abs(sd-c.sd) > 0.002 {
			t.Errorf("%s: mean %.4f and deviation %.4f, want %.4f and %.4f", name, mean, sd, c.mean, c.sd)
		}
	}
}
