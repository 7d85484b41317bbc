package sim

import (
	"encoding/binary"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// Interpolated is fast mode's Water. Depths are linear in size between the
// solved floods. Past the first and the last they go on as in the nearest band.
//
// A building may count as dry until its water has some depth, as under rain, or if it stands below its cell.
// Its depth then leaps from nothing to that, and no year may have one in between.
type Interpolated struct {
	table
	excess     []float32 // of each arranged year's size over its band's nearest row
	shallowest []float32 // that depth, for each building
}

// NewInterpolated takes the bytes of DepthsInput.
func NewInterpolated(data []byte, buildings int) (*Interpolated, error) {
	t, err := newTable(data, buildings, 2)
	return &Interpolated{table: t, shallowest: make([]float32, buildings)}, err
}

// EncodeShallowest makes ShallowestInput of the least water with which each building is wet, as little-endian f32.
func EncodeShallowest(depths []float32) []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, depths) // which have a fixed size
	return data
}

// SetShallowest takes the bytes of ShallowestInput.
func (w *Interpolated) SetShallowest(data []byte) error {
	if len(data) != 4*len(w.shallowest) {
		return errTable
	}
	readFloats(w.shallowest, data)
	return nil
}

// Chances returns that of a scenario's year passing each solved flood.
func (w *Interpolated) Chances(peaks *Peaks) (chances []float64) {
	fitted := peaks.Gauge.Fitted()
	for _, size := range w.sizes {
		chances = append(chances, chanceOfPassing(fitted, peaks.Factor, size/peaks.Gauge.Unit))
	}
	return chances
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

// Depths is like Losses, but returns the water above the building's ground.
func (w *Interpolated) Depths(building int, room []float32) []float32 {
	water, excess, end := vec.Over(room), vec.Over(w.excess), 0
	shallowest := vec.Of(w.shallowest[building])
	for _, g := range w.read(building) {
		base, rise := w.line(g.band, float64(w.shallowest[building]))
		from, perSize := vec.Of(float32(base)), vec.Of(float32(rise))
		for place := g.from; place < g.to; place += vec.Lanes { // the next group overwrites what spills
			depth := from.Add(perSize.Mul(excess.Load(place)))
			water.Store(place, vec.Keep(depth.GreaterEqual(shallowest), depth))
		}
		end = g.to
	}
	return room[:end]
}

// line returns the water at a band's nearest row, and its rise with the size.
func (w *Interpolated) line(band int, shallowest float64) (base, rise float64) {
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
	case low == 0 && high > 0 && band == upper:
		// The water arrives somewhere in this band. Its rise over the next one
		// says where; taking the band's start would overstate the loss.
		rise = (high - shallowest) / width
		if upper < top {
			rise = max(rise, (float64(w.water[upper+1])-high)/(w.sizes[upper+1]-w.sizes[upper]))
		}
		return high - rise*width, rise
	}
	return low, rise
}
