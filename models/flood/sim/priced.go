package sim

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// Priced is the second half of full mode: it prices the years that [Flooded] has kept.
type Priced struct {
	BuildingLoss, BuildingWeight []int64
	ReachLoss                    []int64
	Squares                      float64
	WorstYears                   worstYears
	YearRows, FloodRows          []float64
	Late                         LateLosses

	source chance.Source
	pricer *damage.Pricer
	plots  Plots
	tabled uint64 // years
}

// NewPriced prepares a shard of a job, for a site with so many reaches.
func NewPriced(source chance.Source, portfolio *damage.Portfolio, plots Plots, reaches int) *Priced {
	return &Priced{
		BuildingLoss: make([]int64, len(plots)), BuildingWeight: make([]int64, len(plots)), ReachLoss: make([]int64, max(reaches, 1)), // an output cannot be empty
		source: source, pricer: damage.NewPricer(portfolio, source), plots: plots, tabled: TabledSolvedYears(reaches),
	}
}

// Price adds the years of a file.
func (p *Priced) Price(file []byte) error {
	c, err := reader(file)
	for err == nil && c.at < len(file) {
		year, floods, err := c.readYear()
		if err != nil {
			return err
		}
		p.priceYear(&pricedYear{countedYear: newCountedYear(p.source, year), pick: p.source.Uniform(year.number, chance.OwnFlood, 0), wet: p.wetIn(floods)}, floods)
	}
	return err
}

// A pricedYear is a year, as far as its floods have been priced.
type pricedYear struct {
	countedYear
	wet []int // the buildings whose cells any of its floods wets. Its lists of cents have only those.

	// The year's own flood is the one whose chance takes in its pick, which is a uniform draw.
	pick     float64
	ownCents int64
	ownSize  float64
}

func (p *Priced) wetIn(floods []keptFlood) (buildings []int) {
	var cells bitmap
	for _, flood := range floods {
		cells.add(&flood.AtEnd.cells)
		cells.add(&flood.Later.cells)
	}
	for building := range p.plots {
		if cells.has(p.plots[building].Cell) {
			buildings = append(buildings, building)
		}
	}
	return buildings
}

func (p *Priced) priceYear(y *pricedYear, floods []keptFlood) {
	p.pricer.SetYears([]uint64{y.number})
	ifHeld, heldLoss := p.priceFlood(y, &floods[0])
	means, yearLoss := make([]float64, len(ifHeld)), heldLoss
	for i, cents := range ifHeld {
		means[i] = float64(cents)
	}
	for _, failed := range floods[1:] {
		ifFailed, loss := p.priceFlood(y, &failed)
		p.blame(failed.breaches, y.wet, y.addFailure(means, ifHeld, ifFailed, failed.chance))
		yearLoss.Add(Losses{loss.AtEnd - heldLoss.AtEnd, loss.Later - heldLoss.Later}, failed.chance)
		p.count(y, &failed, ifFailed, min(y.counted+failed.chance, 1))
	}
	p.count(y, &floods[0], ifHeld, 1)
	p.Late.addYear(yearLoss, y.weight)
	var weightedMean int64
	for i, mean := range means {
		cents := y.weigh(mean)
		p.BuildingLoss[y.wet[i]] += cents
		weightedMean += cents
	}
	p.WorstYears.add(y.number, y.ownCents, y.ownSize)
	if y.number < p.tabled {
		p.YearRows = append(append(p.YearRows, float64(y.replicate), y.weight, float64(y.ownCents), float64(weightedMean)), y.scores[:]...)
	}
}

// count adds one of a year's floods to all but the mean losses. With it, the year's floods so far have some chance.
func (p *Priced) count(y *pricedYear, flood *keptFlood, losses []int64, soFar float64) {
	weight, cents := y.weight*(soFar-y.counted), total(losses)
	if y.counted <= y.pick {
		y.ownCents, y.ownSize = cents, flood.Size
	}
	units := y.countUpTo(soFar)
	p.Squares += weight * float64(cents) * float64(cents)
	for i, lost := range losses {
		p.BuildingWeight[y.wet[i]] += units * min(lost, 1)
	}
	if y.number < p.tabled && weight > 0 {
		p.FloodRows = append(p.FloodRows, float64(y.number), weight, float64(cents))
	}
}

// addFailure adds to each building's mean loss what a failure of some chance changes, and returns those changes, weighted.
func (y *pricedYear) addFailure(means []float64, held, failed []int64, chance float64) []int64 {
	added := make([]int64, len(held))
	for i, before := range means {
		means[i] += chance * float64(failed[i]-held[i])
		added[i] = y.weigh(means[i]) - y.weigh(before)
	}
	return added
}

func total(cents []int64) (sum int64) {
	for _, part := range cents {
		sum += part
	}
	return sum
}

// priceFlood returns the cents of each of a year's wet buildings at a flood's end.
func (p *Priced) priceFlood(y *pricedYear, flood *keptFlood) ([]int64, Losses) {
	cents := p.price(y.wet, flood.AtEnd)
	later := cents
	if flood.Later != flood.AtEnd {
		later = p.price(y.wet, flood.Later)
	}
	return cents, Losses{float64(total(cents)), float64(total(later))}
}

func (p *Priced) price(buildings []int, flood *WetCells) []int64 {
	water, cents := make([]float32, 1, vec.Lanes), make([]int64, len(buildings))
	for i, building := range buildings {
		if water[0] = float32(flood.Over(&p.plots[building])); water[0] > 0 {
			p.pricer.Price(building, water)
			cents[i] = max(int64(math.RoundToEven(float64(water[0]))), 0)
		}
	}
	return cents
}
