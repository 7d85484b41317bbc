package sim

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// Solved is full mode's Water. It floods the terrain for each year.
type Solved struct {
	WetYears []int64
	Balances []float64 // rows of BalanceOutput

	site     *Site
	dryBelow float64
	depths   [][]float64 // of each arranged year, at each building
}

// NewSolved returns Water that takes sizes under dryBelow, unless it is zero, to be harmless.
func NewSolved(site *Site, dryBelow float64) *Solved {
	return &Solved{WetYears: make([]int64, len(site.River.Terrain.Bed)), site: site, dryBelow: dryBelow}
}

// Batch implements Water. Pricing is nothing beside solving.
func (w *Solved) Batch() int { return vec.Lanes }

// Arrange implements Water.
func (w *Solved) Arrange(sizes []float64) (order []int) {
	w.depths = w.depths[:0]
	for i, size := range sizes {
		if w.dryBelow != 0 && size < w.dryBelow {
			continue
		}
		flood := w.site.Solve(size)
		for cell := range w.WetYears {
			if flood.Depth(cell) > w.site.WetDepth() {
				w.WetYears[cell]++
			}
		}
		order, w.depths, w.Balances = append(order, i), append(w.depths, flood.Depths()[1:]), append(w.Balances, flood.BalanceRow()...)
	}
	return order
}

// Losses implements Water.
func (w *Solved) Losses(pricer *damage.Pricer, building int, room []float32) []float32 {
	water := room[:0]
	for _, depths := range w.depths {
		water = append(water, float32(depths[building]))
	}
	if len(water) == 0 || slices.Max(water) == 0 {
		return nil
	}
	pricer.Price(building, water)
	return water
}
