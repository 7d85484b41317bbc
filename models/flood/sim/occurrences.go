package sim

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// OccurrencesPerShard take about as long as a shard of fast mode's years.
const OccurrencesPerShard = 2048

// WetBuildings has a word for each that a flood wets: its index, above the f32 of the water over its ground.
type WetBuildings []uint64

// WetOf takes the depths at all buildings.
func WetOf(depths []float64) (wet WetBuildings) {
	for building, depth := range depths {
		if depth > 0 {
			wet = append(wet, uint64(building)<<32|uint64(math.Float32bits(float32(depth))))
		}
	}
	return wet
}

// All yields each building and its depth.
func (w WetBuildings) All(yield func(building int, depth float32) bool) {
	for _, word := range w {
		if !yield(int(word>>32), math.Float32frombits(uint32(word))) {
			return
		}
	}
}

// Occurrences is OccurrencesInput. Its rows are, for one flood after another, those that are Counted and then the Trials.
type Occurrences []RepeatedFlood

// RepeatedFlood is priced many times. Its Trials enter no building's sums.
type RepeatedFlood struct {
	Wet             WetBuildings
	Counted, Trials Pricings
}

// Pricings each have the draws of a year, from the one numbered First on.
type Pricings struct {
	First uint64
	Count int
}

// Rows returns how many times the floods are priced.
func (o Occurrences) Rows() (rows int) {
	for _, flood := range o {
		rows += flood.Counted.Count + flood.Trials.Count
	}
	return rows
}

// PricedOccurrences is a shard's outputs.
type PricedOccurrences struct {
	Losses, BuildingLoss, BuildingHits []int64
	Parts                              *damage.Parts
	Shared                             Shared
}

// Price does one shard's rows.
func (o Occurrences) Price(shard int, source chance.Source, portfolio *damage.Portfolio) *PricedOccurrences {
	p := &PricedOccurrences{BuildingLoss: make([]int64, len(portfolio.Buildings)), BuildingHits: make([]int64, len(portfolio.Buildings))}
	pricer, row := damage.NewPricer(portfolio, source), -shard*OccurrencesPerShard
	p.Parts = damage.NewParts(portfolio)
	pricer.Parts = p.Parts
	atShared := damage.AtSharedScores(portfolio, source)
	for _, flood := range o {
		for i, all := range [...]Pricings{flood.Counted, flood.Trials} {
			if from, to := max(row, 0), min(row+all.Count, OccurrencesPerShard); from < to {
				p.add(pricer, flood.Wet, Pricings{all.First + uint64(from-row), to - from}, i == 0)
			}
			if i == 0 && all.Count > 0 && row >= 0 && row < OccurrencesPerShard {
				p.addShared(atShared, flood.Wet, all)
			}
			row += all.Count
		}
	}
	return p
}

// addShared lets the first few of a flood's pricings stand for all.
func (p *PricedOccurrences) addShared(pricers []*damage.Pricer, wet WetBuildings, all Pricings) {
	const few = 16
	for i, pricer := range pricers {
		var first PricedOccurrences
		first.add(pricer, wet, Pricings{all.First, min(all.Count, few)}, false)
		p.Shared[i] += float64(total(first.Losses)) * float64(all.Count) / float64(len(first.Losses))
	}
}

func (p *PricedOccurrences) add(pricer *damage.Pricer, wet WetBuildings, some Pricings, counted bool) {
	draws, totals, water := make([]uint64, some.Count), make([]int64, some.Count), make([]float32, some.Count, some.Count+vec.Lanes)
	for i := range draws {
		draws[i] = some.First + uint64(i)
	}
	if pricer.SetYears(draws); p.Parts != nil {
		p.Parts.Weight = map[bool]float64{true: 1}[counted]
	}
	for building, depth := range wet.All {
		for i := range water[:cap(water)] {
			water[:cap(water)][i] = depth
		}
		pricer.Price(building, water)
		if sum, damaged := addCents(totals, water); counted {
			p.BuildingLoss[building] += sum
			p.BuildingHits[building] += damaged
		}
	}
	p.Losses = append(p.Losses, totals...)
	if p.Parts != nil {
		places := make([]int, some.Count)
		for i := range places {
			places[i] = i
		}
		p.Parts.Take(places...)
	}
}

func (c *codec) repeatedFlood(f *RepeatedFlood) {
	array(c, (*[]uint64)(&f.Wet))
	for _, p := range [...]*Pricings{&f.Counted, &f.Trials} {
		store(c, &p.First, c.word(p.First))
		c.int(&p.Count)
	}
}
