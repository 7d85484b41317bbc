package damage

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// WetDepth is the film of water, 0.01 ft, up to which a cell or a building counts as dry.
const WetDepth = 0.003048

// batch is how many vectors of years share a search of the curves.
const batch = 4

// Pricer prices one building at a time through a list of years. It is quickest
// if neighbours in the list have much the same water.
type Pricer struct {
	portfolio *Portfolio
	source    chance.Source
	kinds     []*kind // each made when a building of it first gets wet
	years     []chance.YearWords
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
	k := p.kind(b.Occupancy)
	var words [4]uint32
	words[0], words[1], words[2], words[3] = p.source.Draw(0, chance.Building, b.ID)
	floor, beforeOnset := float32(b.Floor+k.datum), math.Nextafter32(float32(max(b.Onset-k.datum, 0.5)), 0)
	structureValue, contentsValue := float32(b.Structure), float32(b.Contents)
	vectors := (len(water) + vec.Lanes - 1) / vec.Lanes
	plane := vec.Over(water[:vectors*vec.Lanes])

	var depths, values, structure, contents [batch]vec.F
	for first := 0; first < vectors; first += batch {
		years, here := p.years[first:min(first+batch, vectors)], plane.From(first*vec.Lanes)
		shallowest, deepest := vec.Of(math.MaxFloat32), vec.Of(0)
		for i := range years {
			year := &years[i]
			var floorError vec.F
			floorError, values[i] = chance.Halves(chance.Mix(year.First, vec.Word(words[0]), vec.Word(words[1])))
			structure[i], contents[i] = chance.Halves(chance.Mix(year.Second, vec.Word(words[2]), vec.Word(words[3])))
			standing := here.Load(i * vec.Lanes)
			depth := standing.Sub(vec.Of(floor)).Sub(vec.Of(k.floorSD).Mul(chance.Normals(floorError)))
			depth = vec.Keep(standing.Greater(vec.Of(WetDepth)).And(depth.Greater(vec.Of(beforeOnset))), depth)
			depths[i], deepest = depth, vec.Larger(deepest, depth)
			shallowest = vec.Smaller(shallowest, vec.Select(depth.Greater(vec.Of(0)), depth, shallowest))
		}
		least, most := vec.Smallest(shallowest), vec.Largest(deepest)
		if most == 0 {
			clear(water[first*vec.Lanes : min((first+batch)*vec.Lanes, len(water))])
			continue
		}
		k.structure.read(structure[:len(years)], depths[:], least, most)
		k.contents.read(contents[:len(years)], depths[:], least, most)
		for i := range years {
			low, high := roots(values[i])
			value := vec.Of(structureValue).Mul(k.value.at(values[i], low, high))
			here.Store(i*vec.Lanes, value.Mul(structure[i]).Add(vec.Of(contentsValue).Mul(contents[i])))
		}
	}
}
