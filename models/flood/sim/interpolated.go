package sim

import (
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// Interpolated is fast mode's Water. Depths are linear in size between the
// solved floods. Past the first and the last they go on as in the nearest band.
type Interpolated struct {
	table
	excess []float32 // of each arranged year's size over its band's nearest row
}

// NewInterpolated takes the bytes of DepthsInput.
func NewInterpolated(data []byte, buildings int) (*Interpolated, error) {
	t, err := newTable(data, buildings, 2)
	return &Interpolated{table: t}, err
}

// Arrange implements Water.
func (w *Interpolated) Arrange(sizes []float64) []int {
	order := w.arrange(sizes, 0)
	w.excess = make([]float32, len(order)+vec.Lanes)
	for _, g := range w.groups {
		for place := g.from; place < g.to; place++ {
			w.excess[place] = float32(sizes[order[place]] - w.sizes[max(g.band-1, 0)])
		}
	}
	return order
}

// Losses implements Water.
func (w *Interpolated) Losses(pricer *damage.Pricer, building int, room []float32) []float32 {
	water := w.Depths(building, room)
	if len(water) > 0 {
		pricer.Price(building, water)
	}
	return water
}

// Depths is like Losses, but returns the water above the building's ground. It may be less than none.
func (w *Interpolated) Depths(building int, room []float32) []float32 {
	water, excess, end := vec.Over(room), vec.Over(w.excess), 0
	for _, g := range w.read(building) {
		base, rise := w.line(g.band)
		from, perSize := vec.Of(float32(base)), vec.Of(float32(rise))
		for place := g.from; place < g.to; place += vec.Lanes { // the next group overwrites what spills
			water.Store(place, from.Add(perSize.Mul(excess.Load(place))))
		}
		end = g.to
	}
	return room[:end]
}

// line returns the water at a band's nearest row, and its rise with the size.
func (w *Interpolated) line(band int) (base, rise float64) {
	top := len(w.sizes) - 1
	upper := min(max(band, 1), top)
	low, high := float64(w.water[upper-1]), float64(w.water[upper])
	width := w.sizes[upper] - w.sizes[upper-1]
	rise = (high - low) / width
	switch {
	case band != upper && rise < 0:
		return float64(w.water[max(band-1, 0)]), 0
	case band > top:
		return high, rise
	case low == 0 && high > 0 && band == upper && upper < top:
		// The water arrives somewhere in this band. Its rise over the next one
		// says where; taking the band's start would overstate the loss.
		if next := (float64(w.water[upper+1]) - high) / (w.sizes[upper+1] - w.sizes[upper]); next > rise {
			return high - next*width, next
		}
	}
	return low, rise
}
