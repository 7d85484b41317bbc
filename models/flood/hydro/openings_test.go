package hydro_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

// The opening is one cell wide, and has no sill.
func TestANarrowOpeningPassesTheSameInAnySubgrid(t *testing.T) {
	t.Parallel()
	for seed := range uint64(9) {
		river, behind := diked(3*seed + 1)
		for cell := 11 * river.Terrain.Columns; cell < 12*river.Terrain.Columns; cell++ {
			if math.Abs(behind(cell)) <= 0.5 {
				river.Terrain.Bed[cell] = slices.Min(river.Terrain.Bed)
			}
		}
		river.Seconds, river.Sea.Level = 900, hydro.Series{{Base: -1}, {Seconds: 400, Base: 2}}
		passed := func(parts int) (metres float64) {
			_, depth := floodOn(river, parts, 0)
			for cell := range river.Terrain.Bed {
				if behind(cell) > 0.5 {
					metres += depth(cell)
				}
			}
			return metres
		}
		if parts := 2 + int(seed%3); math.Abs(passed(parts)/passed(1)-1) > 0.3 {
			t.Fatalf("on cells of %d the opening passes %.2f times as much as on the terrain's own", parts, passed(parts)/passed(1))
		}
	}
}

// A gap is some rows wide, in a dike that is some cells thick. With no thickness, the dike is a wall on the faces.
type gap struct {
	rows, thickness int
	sill            float64 // above the lowest land
	isTurned        bool    // so that the water flows south
}

// site returns diked land with the gap, and the cells behind the dike.
func (g gap) site(seed uint64) (_ hydro.River, polder []int) {
	river, behind := diked(3*seed + 1)
	t, random := &river.Terrain, rand.New(rand.NewPCG(seed, 7))
	first, half := 6+random.IntN(10), float64(g.thickness)/2
	flat := *t
	inGap := func(cell int) bool { return cell/flat.Columns >= first && cell/flat.Columns < first+g.rows }
	for cell := range t.Bed {
		t.Bed[cell] = 0.15 * random.Float64()
		if math.Abs(behind(cell)) <= half {
			t.Bed[cell] = map[bool]float64{true: g.sill, false: 3}[inGap(cell)]
		}
	}
	place := func(cell int) int { return cell }
	if g.isTurned {
		place = func(cell int) int { return cell%flat.Columns*flat.Rows + cell/flat.Columns }
		t.Columns, t.Rows, t.Bed = flat.Rows, flat.Columns, slices.Clone(flat.Bed)
		for cell, bed := range flat.Bed {
			t.Bed[place(cell)] = bed
		}
		for i, cell := range river.Sea.Cells {
			river.Sea.Cells[i] = place(cell)
		}
	}
	for cell := range flat.Bed {
		if behind(cell) > half {
			polder = append(polder, place(cell))
		}
		flat.Neighbours(cell, func(next int) {
			isOpen := cell/flat.Columns == next/flat.Columns && inGap(cell)
			if g.thickness == 0 && behind(cell) <= 0 && behind(next) > 0 && !isOpen {
				t.Weirs = append(t.Weirs, hydro.Weir{Face: t.FaceBetween(place(cell), place(next)), Crest: 3, Slant: 1})
			}
		})
	}
	slices.SortFunc(t.Weirs, func(a, b hydro.Weir) int { return a.Face - b.Face })
	return river, polder
}

// passes returns the share of its flow on the terrain's own cells that a gap passes on each of some sub-grids.
func (g gap) passes(seed uint64, subgrids ...int) (shares []float64) {
	river, polder := g.site(seed)
	river.Seconds, river.Sea.Level = 600, hydro.Series{{Base: -1}, {Seconds: 400, Base: 2}}
	passed := func(parts int) (metres float64) {
		_, depth := floodOn(river, parts, 0)
		for _, cell := range polder {
			metres += depth(cell)
		}
		return metres
	}
	own := passed(1)
	for _, parts := range subgrids {
		shares = append(shares, passed(parts)/own)
	}
	return shares
}

func TestOpeningsOfManyShapesPassTheSameInAnySubgrid(t *testing.T) {
	tier.Numerical(t)
	for i, g := range []gap{{1, 1, 0, true}, {2, 1, 0, false}, {1, 3, 0, true}, {2, 5, 0, false}, {1, 1, 0.3, false}, {1, 0, 0, false}, {2, 0, 0, true}} {
		t.Run(fmt.Sprint(g), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(8) {
				seed += uint64(1000 + 8*i)
				if shares := g.passes(seed, 2, 3, 5, 8); slices.Min(shares) < 0.7 || slices.Max(shares) > 1.3 {
					t.Errorf("seed %d passes %.2f times as much as on the terrain's own cells", seed, shares)
				}
			}
		})
	}
}

func TestNoSubgridClosesAnOpening(t *testing.T) {
	tier.Numerical(t)
	for seed := range uint64(600) {
		river, polder := gap{rows: 1 + int(seed%2), thickness: 1}.site(seed)
		for _, parts := range []int{4, 6, 8} {
			layout := subgrid.New(&river, parts)
			if isWet := layout.Coarse.Below(0.4, []int{layout.Owner(0)}); !isWet[layout.Owner(polder[len(polder)-1])] {
				t.Errorf("seed %d: no water passes on cells of %d", seed, parts)
			}
		}
	}
}
