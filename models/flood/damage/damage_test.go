package damage

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

func certain(v float64) chance.Triangle { return chance.Triangle{Min: v, Mode: v, Max: v} }

// lossOf prices one building in one year, in whole cents.
func lossOf(p *Portfolio, year uint64, b *Building, water float64) int64 {
	pricer := NewPricer(&Portfolio{p.Occupancies, []Building{*b}}, chance.Source{})
	pricer.SetYears([]uint64{year})
	cents := append(make([]float32, 0, vec.Lanes), float32(water))
	pricer.Price(0, cents)
	return int64(float64(cents[0]) + 0.5)
}

// plainLoss is the model in float64, with the exact distributions of the same draws.
func plainLoss(kind *Occupancy, year uint64, b *Building, water float64) float64 {
	words := chance.Source{}.YearWords([]uint64{year})[0]
	w0, w1, w2, w3 := chance.Source{}.Draw(0, chance.Building, b.ID)
	floor, value := chance.Halves(chance.Mix(words.First, vec.Word(w0), vec.Word(w1)))
	structure, contents := chance.Halves(chance.Mix(words.Second, vec.Word(w2), vec.Word(w3)))
	uniform := func(x vec.F) float64 { return (1 + float64(x.GetElem(0))) / 2 }
	depth := water - b.Floor - kind.FloorSD*chance.Normal(uniform(floor))
	share := func(c Curve, u float64) (share float64) {
		for i, point := range c.Points {
			next := max(share, min(point.Share.Quantile(u)+chance.Normal(u)*point.SD, 1))
			if point.Depth > depth {
				if i == 0 {
					return 0
				}
				return next - (next-share)*(point.Depth-depth)/(point.Depth-c.Points[i-1].Depth)
			}
			share = next
		}
		return share
	}
	if depth < b.Onset || water <= WetDepth {
		return 0
	}
	return b.Structure*kind.Value.Quantile(uniform(value))*share(kind.Structure, uniform(structure)) + b.Contents*share(kind.Contents, uniform(contents))
}

func TestYearsTogetherLoseWhatEachDoesAloneAndPlainly(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	curve := func() (c Curve) {
		c.Normal = random.IntN(2) == 0
		mode := 0.0
		for i := range random.IntN(12) {
			point := Point{Depth: float64(i)/2 - 1, Share: certain(mode)}
			if spread := 0.05 * random.Float64(); c.Normal {
				point.SD = spread
			} else {
				point.Share.Min, point.Share.Max = mode-spread, mode+0.1*random.Float64()
			}
			c.Points, mode = append(c.Points, point), mode+0.2*random.Float64()
		}
		return c
	}
	for id := range uint64(300) {
		kind := Occupancy{Structure: curve(), Contents: curve(), FloorSD: 0.15, Value: chance.Triangle{Min: 0.7, Mode: 1, Max: 1.4}}
		b := Building{ID: id, Floor: 0.5, Onset: -2 * random.Float64(), Structure: 2e9, Contents: 1e9}
		p, years := &Portfolio{[]Occupancy{kind}, []Building{b}}, make([]uint64, 1+random.IntN(50))
		water, cents := make([]float32, len(years)), make([]float32, len(years), len(years)+vec.Lanes)
		for i := range years {
			years[i], water[i] = random.Uint64(), 6*float32(i)/float32(len(years))-0.5
		}
		pricer := NewPricer(p, chance.Source{})
		pricer.SetYears(years)
		copy(cents, water)
		pricer.Price(0, cents)
		for i, year := range years {
			alone, plain := lossOf(p, year, &b, float64(water[i])), plainLoss(&kind, year, &b, float64(water[i]))
			if together := int64(float64(cents[i]) + 0.5); together != alone || math.Abs(float64(alone)-plain) > 3e9*1e-4 {
				t.Fatalf("building %d in %v m: %d cents together, %d alone and %.0f plainly", id, water[i], together, alone, plain)
			}
		}
	}
}

func TestLossFollowsTheCurves(t *testing.T) {
	curve := Curve{Points: []Point{{Depth: -1, Share: certain(0.1)}, {Depth: 1, Share: certain(0.5)}}}
	p := Portfolio{Occupancies: []Occupancy{{Structure: curve, Contents: curve, Value: certain(1)}}}
	for _, c := range []struct {
		water, onset float64
		want         int64
	}{{0.5, -9, 0}, {1, -9, 150}, {2, -9, 451}, {2, 0.01, 0}, {2, 0, 451}, {50, 0, 752}} {
		b := Building{Floor: 2, Onset: c.onset, Structure: 1000, Contents: 503}
		if got := lossOf(&p, 0, &b, c.water); got != c.want {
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
			loss := lossOf(&p, 3, &b, water)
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
			share := float64(lossOf(&p, year, &Building{Onset: -99, Structure: value, Contents: value}, 1)) / value
			sum, squares = sum+share, squares+share*share
		}
		mean := sum / years
		if sd := math.Sqrt(squares/years - mean*mean); math.Abs(mean-c.mean) > 0.002 || math.Abs(sd-c.sd) > 0.002 {
			t.Errorf("%s: mean %.4f and deviation %.4f, want %.4f and %.4f", name, mean, sd, c.mean, c.sd)
		}
	}
}
