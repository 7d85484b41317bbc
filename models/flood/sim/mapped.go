package sim

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// Mapped is the Water of flood maps, whose sizes are return periods. A year's loss is linear in
// the logarithm of its period between the losses on the two nearest maps, priced with the same
// draws. It is zero below the first map, and level beyond the last.
//
// That rule spreads a loss thinly over a whole band. So toward a building's chance of a loss,
// a year counts only if the nearer of its two maps gives one.
type Mapped struct {
	table
	along []float32 // how far each arranged year is toward the rarer map
	rarer []float32
	// spared counts, for each building, the years whose loss is all from the further map.
	spared []int64
}

// NewMapped takes the bytes of DepthsInput.
func NewMapped(data []byte, buildings int) (*Mapped, error) {
	t, err := newTable(data, buildings, 1)
	return &Mapped{table: t, spared: make([]int64, buildings)}, err
}

// Arrange implements Water.
func (w *Mapped) Arrange(periods []float64) []int {
	order := w.arrange(periods, 1)
	w.along, w.rarer = make([]float32, len(order)), make([]float32, len(order)+vec.Lanes)
	for _, g := range w.groups {
		for place := g.from; place < g.to && g.band < len(w.sizes); place++ {
			from := w.sizes[g.band-1]
			w.along[place] = float32(math.Log(periods[order[place]]/from) / math.Log(w.sizes[g.band]/from))
		}
	}
	return order
}

// MapDraws is how many years' draws each map is priced with, to find what it costs.
const MapDraws = 500

// PriceMaps returns the rows of MapLossOutput.
func (w *Mapped) PriceMaps(source chance.Source, portfolio *damage.Portfolio) (cents []int64) {
	for _, period := range w.sizes {
		cents = append(cents, simulate(source, 0, MapDraws, func(uint64) float64 { return period }, portfolio, w).YearLoss...)
	}
	return cents
}

// recount takes the spared years off each building's years with a loss.
func (w *Mapped) recount(t *Tally) {
	for building, years := range w.spared {
		t.BuildingYears[building] -= years
	}
}

// halfCent is the most that is rounded to no loss.
const halfCent = 0.5

// Losses implements Water.
func (w *Mapped) Losses(pricer *damage.Pricer, building int, room []float32) []float32 {
	losses, rarer := room[:0], w.rarer[:0]
	for _, g := range w.read(building) {
		low, high := w.water[g.band-1], w.water[min(g.band, len(w.sizes)-1)]
		for range g.to - g.from {
			losses, rarer = append(losses, low), append(rarer, high)
		}
	}
	if len(losses) > 0 {
		pricer.Price(building, losses)
		pricer.Price(building, rarer)
	}
	for place := range losses {
		nearer := losses[place]
		if w.along[place] >= 0.5 {
			nearer = rarer[place]
		}
		losses[place] += w.along[place] * (rarer[place] - losses[place])
		if nearer == 0 && losses[place] > halfCent {
			w.spared[building]++
		}
	}
	return losses
}
