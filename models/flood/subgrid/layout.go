// Package subgrid lets the solver work on cells that each hold Size × Size of a terrain's.
//
// Most of a flood's cost goes with the cube of the number of cells along a side, but its levels depend on the
// terrain only through what each cell holds and what each face passes. So those are taken from the fine
// cells, once, and the kernel sees nothing else. Depths are read back on the fine cells.
//
// A square block would join the two sides of any levee that ran through it. So a solver's cell keeps only
// the part of its block that its water comes to. What lies behind a crest goes to a neighbour on that
// side, and the face between them then runs along the crest, with every notch and gap in it:
//
//	a a │ b b │ c c        a a │ ▓ c   c c
//	a a │ b b │ c c   →    a a │ b ▓ c c c       ▓ is a levee, and b's block holds the river
//
// This runs on the host, and its results enter contracts. So no operation here may be fused.
package subgrid

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// Layout says which of the solver's cells each of a terrain's belongs to.
type Layout struct {
	Size   int
	Coarse hydro.Terrain

	fine      *hydro.Terrain
	settings  *hydro.Settings
	roughness []float64 // of the coarse cells, if the fine ones have their own

	// For each fine cell: the way from its block to its owner, and how far above its bed the owner's water must stand to come to it.
	owners  []way
	lifts   []float32
	adopted map[int][]int // the fine cells that a coarse one has beyond its block

	nearOpening map[int]bool    // the blocks that hold a cell of one
	passages    map[int]passage // by the numbers of their faces
	mouths      map[int]float64 // the coarse cells that an opening has left small, and what their contacts' widths count for
}

// A way leads to a coarse cell's neighbour, or to itself.
type way struct{ down, right int8 }

// New lays out a river's terrain. With a size of 1, the solver's cells are the terrain's.
func New(r *hydro.River, size int) *Layout {
	fine := &r.Terrain
	l := &Layout{Size: size, Coarse: *fine, fine: fine, settings: &r.Settings, roughness: r.Settings.Roughness}
	if size == 1 {
		return l
	}
	l.Coarse = hydro.Terrain{Columns: (fine.Columns + size - 1) / size, Rows: (fine.Rows + size - 1) / size, CellSize: fine.CellSize * float64(size)}
	l.Coarse.Bed = make([]float64, l.Coarse.Columns*l.Coarse.Rows)
	if len(l.roughness) > 0 {
		l.roughness = make([]float64, len(l.Coarse.Bed))
	}
	l.owners, l.lifts = make([]way, len(fine.Bed)), make([]float32, len(fine.Bed))
	openings := fine.Openings()
	l.fine = l.shut(openings)
	cutOff := slices.Concat(byRows(l, l.fillBlocks)...)
	l.adopt(cutOff)
	l.fine = fine
	l.adopt(cutOff) // what only an opening leads to
	l.findPassages(openings)
	l.Coarse.MakeSubgrid(size)
	l.findSections()
	return l
}

// byRows does some work for the coarse cells of each row, on all cores.
func byRows[T any](l *Layout, work func(first, end int) T) []T {
	results, workers := make([]T, l.Coarse.Rows), runtime.GOMAXPROCS(0)
	var group sync.WaitGroup
	for worker := range workers {
		group.Go(func() {
			for row := worker; row < len(results); row += workers {
				results[row] = work(row*l.Coarse.Columns, (row+1)*l.Coarse.Columns)
			}
		})
	}
	group.Wait()
	return results
}

// block returns the fine rows and columns of a coarse cell's own block.
func (l *Layout) block(cell int) (top, bottom, left, right int) {
	top, left = cell/l.Coarse.Columns*l.Size, cell%l.Coarse.Columns*l.Size
	return top, min(top+l.Size, l.fine.Rows), left, min(left+l.Size, l.fine.Columns)
}

// fillBlocks finds the level at which water from the lowest cell of each block comes to its
// others, and returns those that it comes to only over a crest.
func (l *Layout) fillBlocks(first, end int) (cutOff []int) {
	floors := make([]float64, (l.Size+2)*(l.Size+2)) // with a frame
	var cells []int
	for cell := first; cell < end; cell++ {
		top, bottom, left, right := l.block(cell)
		cells = cells[:0]
		for row := top; row < bottom; row++ {
			for column := left; column < right; column++ {
				cells = append(cells, row*l.fine.Columns+column)
			}
		}
		l.fillFromLowest(cell, cells, floors)
		// An opening is often the lowest place of all. Were it left as a cell by itself, the faces might not join it to both sides.
		if l.nearOpening[cell] {
			beyond := slices.DeleteFunc(slices.Clone(cells), func(at int) bool { return l.lifts[at] <= hydro.LeastFlank })
			if len(beyond) > len(cells)/2 {
				l.fillFromLowest(cell, beyond, floors)
			}
		}
		for _, at := range cells {
			if l.lifts[at] > hydro.LeastCrest {
				cutOff = append(cutOff, at)
			}
		}
	}
	return cutOff
}

// fillFromLowest gives a block's cells their lifts, for water that comes from the lowest of some of them.
func (l *Layout) fillFromLowest(cell int, among []int, floors []float64) {
	beds, columns, side := l.fine.Bed, l.fine.Columns, l.Size+2
	top, bottom, left, right := l.block(cell)
	lowest := slices.MinFunc(among, func(a, b int) int { return cmp.Compare(beds[a], beds[b]) })
	l.Coarse.Bed[cell] = beds[lowest]
	if len(l.roughness) > 0 {
		l.roughness[cell] = l.settings.Roughness[lowest]
	}
	for i := range floors {
		floors[i] = hydro.Wall
	}
	floors[(lowest/columns-top+1)*side+lowest%columns-left+1] = beds[lowest]
	crests := l.crestsIn(cell)
	for lowerFloors(floors, crests, side, beds[top*columns+left:], columns, bottom-top, right-left) {
	}
	for row := top; row < bottom; row++ {
		for column := left; column < right; column++ {
			l.lifts[row*columns+column] = float32(floors[(row-top+1)*side+column-left+1] - beds[row*columns+column])
		}
	}
}

// crestsIn returns the levels of the weirs to the east and south of each place in a block and its frame, or nil if it has none.
func (l *Layout) crestsIn(cell int) (crests [][2]float64) {
	top, bottom, left, right := l.block(cell)
	for row, side := top, l.Size+2; row < bottom && len(l.fine.Weirs) > 0; row++ {
		first := 2 * (row*l.fine.Columns + left)
		for _, weir := range l.fine.WeirsAmong(first, first+2*(right-left)) {
			if crests == nil {
				crests = slices.Repeat([][2]float64{{-hydro.Wall, -hydro.Wall}}, side*side)
			}
			crests[(row-top+1)*side+(weir.Face-first)/2+1][weir.Face%2] = weir.Crest
		}
	}
	return crests
}

// lowerFloors lets water spread through a block, down it and then back up, and reports whether it came anywhere sooner.
func lowerFloors(floors []float64, crests [][2]float64, side int, beds []float64, stride, rows, columns int) (lowered bool) {
	lower := func(row, column int) {
		i, bed := (row+1)*side+column+1, beds[row*stride+column]
		if floors[i] == bed {
			return
		}
		north, west, east, south := floors[i-side], floors[i-1], floors[i+1], floors[i+side]
		if crests != nil {
			north, west, east, south = max(north, crests[i-side][1]), max(west, crests[i-1][0]), max(east, crests[i][0]), max(south, crests[i][1])
		}
		if floor := max(bed, min(north, west, east, south)); floor < floors[i] {
			floors[i], lowered = floor, true
		}
	}
	for row := range rows {
		for column := range columns {
			lower(row, column)
		}
	}
	for row := rows - 1; row >= 0; row-- {
		for column := columns - 1; column >= 0; column-- {
			lower(row, column)
		}
	}
	return lowered
}

// adopt gives cells that are cut off to the nearest neighbouring block whose water comes to them much sooner.
func (l *Layout) adopt(cutOff []int) {
	type offer struct {
		at    int
		owner way
		floor float64
	}
	for {
		var offers []offer
		for _, at := range cutOff {
			best := offer{at: -1, floor: l.floor(at) - hydro.LeastCrest}
			for _, near := range l.beside(at) {
				if near < 0 || l.floorFrom(near, at) >= best.floor {
					continue
				}
				if owner, touch := l.wayBetween(l.blockOf(at), l.Owner(near)); touch {
					best = offer{at, owner, l.floorFrom(near, at)}
				}
			}
			if best.at >= 0 {
				offers = append(offers, best)
			}
		}
		if len(offers) == 0 {
			break
		}
		for _, o := range offers {
			l.owners[o.at], l.lifts[o.at] = o.owner, float32(o.floor-l.fine.Bed[o.at])
		}
	}
	l.adopted = map[int][]int{}
	for _, at := range cutOff {
		if l.owners[at] != (way{}) {
			l.adopted[l.Owner(at)] = append(l.adopted[l.Owner(at)], at)
		}
	}
}

// beside returns a fine cell's neighbours to the east, south, west and north, or -1 beyond the grid.
func (l *Layout) beside(at int) [4]int {
	columns := l.fine.Columns
	near := [...]int{at + 1, at + columns, at - 1, max(at-columns, -1)}
	if column := at % columns; column == 0 || column == columns-1 {
		if column == 0 {
			near[2] = -1
		}
		if column == columns-1 {
			near[0] = -1
		}
	}
	if near[1] >= len(l.fine.Bed) {
		near[1] = -1
	}
	return near
}

// wayBetween returns the way from one coarse cell to another, if they touch.
func (l *Layout) wayBetween(from, to int) (way, bool) {
	down, right := to/l.Coarse.Columns-from/l.Coarse.Columns, to%l.Coarse.Columns-from%l.Coarse.Columns
	return way{int8(down), int8(right)}, max(down, -down, right, -right) <= 1
}

func (l *Layout) blockOf(at int) int {
	return at/l.fine.Columns/l.Size*l.Coarse.Columns + at%l.fine.Columns/l.Size
}

func (l *Layout) floor(at int) float64 { return l.fine.Bed[at] + float64(l.lifts[at]) }

// floorFrom returns the level at which the water of one fine cell's owner comes to the next.
func (l *Layout) floorFrom(at, next int) float64 { return max(l.floor(at), l.fine.Sill(at, next)) }

// members appends a coarse cell's fine ones.
func (l *Layout) members(cells []int, cell int) []int {
	top, bottom, left, right := l.block(cell)
	for row := top; row < bottom; row++ {
		for at := row*l.fine.Columns + left; at < row*l.fine.Columns+right; at++ {
			if l.owners[at] == (way{}) && l.fine.Bed[at] < hydro.Wall {
				cells = append(cells, at)
			}
		}
	}
	return append(cells, l.adopted[cell]...)
}

// Owner returns the solver's cell for one of the terrain.
func (l *Layout) Owner(at int) int {
	if l.Size == 1 {
		return at
	}
	return l.blockOf(at) + int(l.owners[at].down)*l.Coarse.Columns + int(l.owners[at].right)
}

// Spot returns where one of the terrain's cells lies among the solver's.
func (l *Layout) Spot(at int) hydro.Spot {
	if l.Size == 1 {
		return l.fine.Middle(at)
	}
	return l.spotIn(l.Owner(at), at)
}

func (l *Layout) spotIn(cell, at int) hydro.Spot {
	from := func(fine, coarse int) float64 { return float64(2*(fine-coarse*l.Size)+1-l.Size) / float64(2*l.Size) }
	return hydro.Spot{
		Cell: cell, Bed: l.fine.Bed[at], Floor: l.floor(at),
		East: from(at%l.fine.Columns, cell%l.Coarse.Columns), South: from(at/l.fine.Columns, cell/l.Coarse.Columns),
	}
}

// Depth returns the water on one of the terrain's cells, given that in the solver's. It is zero unless it is deeper than wet.
func (l *Layout) Depth(at int, depth func(cell int) float64, wet float64) float64 {
	cell := l.Owner(at)
	over := depth(cell)
	if l.Size > 1 && over > wet {
		over = l.Coarse.Surface(cell, depth).Over(new(l.spotIn(cell, at)))
	}
	if over <= wet {
		return 0
	}
	return over
}

// WetAbove returns the depth in its owner above which one of the terrain's cells is deeper than wet.
func (l *Layout) WetAbove(at int, wet float64) float64 {
	spot := l.Spot(at)
	return max(spot.Floor, spot.Bed+wet) - l.Coarse.Bed[spot.Cell]
}
