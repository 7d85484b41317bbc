package walls

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// Halve returns a river on the layout's terrain with each cell cut into four, and the same levees laid on those.
//
// A polder fills through the narrowest gap, and cells of both sizes might close it. So here each open
// end stops short by half a cell, which opens a face unless the levee covers all of it.
// A narrow channel is likewise taken at its worst.
func (l *Layout) Halve(river hydro.River) (hydro.River, *Layout) {
	river = river.Split()
	half := &Layout{Terrain: river.Terrain, land: river.Terrain.Bed, in: map[int][]int{}, anchors: map[int]Point{}, whole: l}
	if &l.land[0] != &l.Terrain.Bed[0] {
		half.land = l.Terrain.SplitValues(l.land)
	}
	for _, piece := range pulledBack(l.pieces, l.open, nearSide/2) {
		half.add(Piece{piece.From.Doubled(), piece.To.Doubled(), piece.Levee})
	}
	for _, pin := range l.pins {
		half.pins = append(half.pins, pin.Doubled())
	}
	half.breakTies()
	half.narrowChannels()
	half.findWeirs()
	river.Terrain = half.Terrain

	half.keepSides(river.Sea.Cells)
	for _, inflow := range river.Inflows {
		half.keepSides(inflow.Cells)
	}
	for _, breach := range river.Breaches {
		half.keepEnds(breach.Links)
	}
	for _, culvert := range river.Culverts {
		half.keepEnds(culvert.Links)
	}
	for i, outlet := range river.Outlets {
		river.Outlets[i].Cell = half.onOwnSide(outlet.Cell)
	}
	half.keepSides(river.Sea.Pools)
	pools := slices.Clone(river.Sea.Pools)
	river.Sea.Pools = nil
	for cell, pooled := range river.Terrain.Below(river.Sea.PoolLevel, pools) {
		if pooled {
			river.Sea.Pools = append(river.Sea.Pools, cell)
		}
	}
	return river, half
}

// Doubled returns the same place on cells of half the size.
func (p Point) Doubled() Point { return p.times(2) }

// onOwnSide returns a quarter of a whole cell, or if a levee parts the two, another cell that is on the whole one's side.
func (l *Layout) onOwnSide(quarter int) int {
	anchor := l.whole.Anchor(l.whole.CellAt(l.centre(quarter).times(0.5))).Doubled()
	if !l.Parts(anchor, l.Anchor(quarter)) {
		return quarter
	}
	return l.Spot(anchor).Cell
}

func (l *Layout) keepSides(quarters []int) {
	for i, quarter := range quarters {
		quarters[i] = l.onOwnSide(quarter)
	}
}

func (l *Layout) keepEnds(links []hydro.Link) {
	for i, link := range links {
		links[i] = hydro.Link{From: l.onOwnSide(link.From), To: l.onOwnSide(link.To)}
	}
}
