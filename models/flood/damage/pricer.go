package damage

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// WetDepth is the film of water, 0.01 ft, up to which a cell or a building counts as dry.
const WetDepth = 0.003048

// batch is how many vectors of years share a search of the curves. It is a power of two.
const batch = 8

// Pricer prices one building at a time through a list of years. It is quickest
// if neighbours in the list have much the same water.
type Pricer struct {
	portfolio *Portfolio
	source    chance.Source
	kinds     []*kind // each made when a building of it first gets wet
	years     []chance.YearWords
	work      work
}

type kind struct {
	structure, contents curve
	value               triangle
	floorSD             float32
	datum               float64 // of the curves' depths, above the floor
}

// NewPricer returns a Pricer with no years.
func NewPricer(portfolio *Portfolio, source chance.Source) *Pricer {
	return &Pricer{portfolio: portfolio, source: source, kinds: make([]*kind, len(portfolio.Occupancies))}
}

// SetYears replaces the list of years.
func (p *Pricer) SetYears(years []uint64) { p.years = p.source.YearWords(years) }

func (p *Pricer) kind(index int) *kind {
	if p.kinds[index] == nil {
		o, datum := &p.portfolio.Occupancies[index], 0.0
		for _, points := range [...][]Point{o.Structure.Points, o.Contents.Points} {
			if len(points) > 0 {
				datum = min(datum, points[0].Depth)
			}
		}
		datum--
		p.kinds[index] = &kind{newCurve(&o.Structure, datum), newCurve(&o.Contents, datum), newTriangle(o.Value), float32(o.FloorSD), datum}
	}
	return p.kinds[index]
}

// Price takes the water above a building's ground in each of the first years, and replaces it
// with the loss in cents, to seven digits. The slice must have room to be rounded up to whole vectors.
func (p *Pricer) Price(building int, water []float32) {
	b := &p.portfolio.Buildings[building]
	k, w := p.kind(b.Occupancy), &p.work
	w.words[0], w.words[1], w.words[2], w.words[3] = p.source.Draw(0, chance.Building, b.ID)
	w.floor, w.onset, w.floorSD = float32(b.Floor+k.datum), float32(b.Onset-k.datum), k.floorSD
	w.structureValue, w.contentsValue = float32(b.Structure), float32(b.Contents)
	vectors := (len(water) + vec.Lanes - 1) / vec.Lanes
	plane := vec.Over(water[:vectors*vec.Lanes])
	for first := 0; first < vectors; first += batch {
		count, here := min(batch, vectors-first), plane.From(first*vec.Lanes)
		shallowest, deepest := w.draw(p.years[first:first+count], here)
		if deepest > 0 {
			k.structure.read(w.structure[:count], shallowest, deepest)
			k.contents.read(w.contents[:count], shallowest, deepest)
		}
		w.total(count, &k.value, here)
	}
}

// work is one building's batch of years.
type work struct {
	words                                                [4]uint32
	floor, onset, floorSD, structureValue, contentsValue float32

	values              [batch]vec.F // draws
	structure, contents [batch]reading
}

// draw starts the readings, and returns the range of their depths. A year without damage has a depth of zero.
//
//go:noinline
func (w *work) draw(years []chance.YearWords, water vec.Plane) (shallowest, deepest float32) {
	least, most, zero := vec.Of(math.MaxFloat32), vec.Of(0), vec.Of(0)
	for i := range years {
		year, structure, contents := &years[i], &w.structure[i&(batch-1)], &w.contents[i&(batch-1)]
		var floorError vec.F
		floorError, w.values[i&(batch-1)] = chance.Halves(chance.Mix(year.First, vec.Word(w.words[0]), vec.Word(w.words[1])))
		structure.draw, contents.draw = chance.Halves(chance.Mix(year.Second, vec.Word(w.words[2]), vec.Word(w.words[3])))
		standing := water.Load(i * vec.Lanes)
		depth := standing.Sub(vec.Of(w.floor)).Sub(vec.Of(w.floorSD).Mul(chance.Normals(floorError)))
		harmed := standing.Greater(vec.Of(WetDepth)).And(depth.GreaterEqual(vec.Of(w.onset))).And(depth.Greater(zero))
		depth = vec.Keep(harmed, depth)
		structure.depth, structure.last, structure.share = depth, zero, zero
		contents.depth, contents.last, contents.share = depth, zero, zero
		least, most = vec.Smaller(least, vec.Select(harmed, depth, least)), vec.Larger(most, depth)
	}
	return vec.Smallest(least), vec.Largest(most)
}

//go:noinline
func (w *work) total(count int, t *triangle, cents vec.Plane) {
	for i := range count {
		x := w.values[i&(batch-1)]
		low, high := roots(x)
		factor := vec.Select(x.Greater(vec.Of(t.split)), vec.Of(t.most).Add(vec.Of(t.fall).Mul(high)), vec.Of(t.least).Add(vec.Of(t.rise).Mul(low)))
		structure := vec.Of(w.structureValue).Mul(factor).Mul(w.structure[i&(batch-1)].share)
		cents.Store(i*vec.Lanes, structure.Add(vec.Of(w.contentsValue).Mul(w.contents[i&(batch-1)].share)))
	}
}
