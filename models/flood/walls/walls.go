// Package walls lays a scenario's levees on the faces between a terrain's cells.
//
// A levee is far narrower than a cell, so it takes none. Each cell has one point that stands for it, its anchor, and a face
// has a weir if the way between its two anchors crosses a levee. Any way from one side of a line to the other crosses it,
// so a line is tight whatever its angle, and wherever in their cells the anchors are:
//
//	a   a   a ╱ b         a   a   a │ b
//	        ╱         →         ┌───┘
//	a   a ╱ b   b         a   a │ b   b
//
// An anchor is its cell's centre, unless that would block a narrow channel, or cut an edge off from what lies beyond it.
// A building need not be on its own cell's side, so [Layout.Spot] finds whose water it has.
//
// A wall thus moves by up to a cell, and a gap that is narrower than one may close. [Layout.Halve] shows whether that matters.
//
// This runs on the host, and its results enter contracts. So no operation here may be fused.
package walls

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const (
	// A wall that runs along a face's flow still lets this share of a weir's through it.
	leastAcross = 1.0 / 8
	// slip, in metres, is how far from another levee a hand may draw an end that is meant to meet it.
	slip = 1
	// nearSide, in cells, is just short of the way from a centre to a side.
	nearSide = 0.49
)

// sides are the steps to a cell's neighbours.
var sides = [...]Point{{1, 0}, {0, 1}, {-1, 0}, {0, -1}}

// Layout is some levees on a terrain.
type Layout struct {
	// Terrain has their weirs.
	Terrain hydro.Terrain

	land    []float64 // the beds, but for any that a levee has raised whole
	pieces  []Piece
	in      map[int][]int // the pieces that touch each cell
	open    []Point       // the ends that meet nothing
	pins    []Point       // the anchors of the cells that water enters or leaves by
	anchors map[int]Point // those that are no centres
	whole   *Layout       // that this one was halved from
}

// Lay puts some pieces on a terrain. land is its beds before any levee raised whole cells, and mouths
// are the cells through whose outer sides water enters or leaves it.
func Lay(terrain hydro.Terrain, land []float64, pieces []Piece, mouths []int) *Layout {
	l := &Layout{Terrain: terrain, land: land, in: map[int][]int{}, anchors: map[int]Point{}}
	l.add(pieces...)
	l.closeEnds()
	l.breakTies()
	for _, cell := range mouths {
		outward := slices.IndexFunc(sides[:], func(side Point) bool { return l.beside(cell, side) < 0 })
		if outward < 0 {
			continue
		}
		if pin := l.Anchor(cell).plus(sides[outward].times(nearSide)); l.Parts(l.Anchor(cell), pin) {
			l.pins = append(l.pins, pin)
		}
	}
	l.findWeirs()
	return l
}

func (l *Layout) add(pieces ...Piece) {
	for _, piece := range pieces {
		l.visitCells(piece.From, piece.To, func(cell int) { l.in[cell] = append(l.in[cell], len(l.pieces)) })
		l.pieces = append(l.pieces, piece)
	}
}

func (l *Layout) visitCells(from, to Point, visit func(cell int)) {
	cellsTouched(from, to, func(column, row int) {
		if column >= 0 && column < l.Terrain.Columns && row >= 0 && row < l.Terrain.Rows {
			visit(row*l.Terrain.Columns + column)
		}
	})
}

// CellAt returns the cell under a point, or -1 beyond the grid.
func (l *Layout) CellAt(p Point) int {
	if !(p.X >= 0 && p.X < float64(l.Terrain.Columns) && p.Y >= 0 && p.Y < float64(l.Terrain.Rows)) {
		return -1
	}
	return int(p.Y)*l.Terrain.Columns + int(p.X)
}

func (l *Layout) centre(cell int) Point {
	return Point{float64(cell%l.Terrain.Columns) + 0.5, float64(cell/l.Terrain.Columns) + 0.5}
}

// Anchor returns the point that stands for a cell.
func (l *Layout) Anchor(cell int) Point {
	if anchor, moved := l.anchors[cell]; moved {
		return anchor
	}
	return l.centre(cell).nudged()
}

// beside returns a cell's neighbour, or -1 where the terrain ends.
func (l *Layout) beside(cell int, side Point) int {
	if near := l.CellAt(l.centre(cell).plus(side)); near >= 0 && l.Terrain.Bed[near] < hydro.Wall {
		return near
	}
	return -1
}

// Cuts reports whether a levee touches a cell.
func (l *Layout) Cuts(cell int) bool { return len(l.in[cell]) > 0 }

// closeEnds takes each end on to a levee that it all but meets, or to the terrain's edge if it has come as far as the last centres.
func (l *Layout) closeEnds() {
	n, reach := newNetwork(l.pieces), min(slip/l.Terrain.CellSize, nearSide)
	for _, end := range n.ends() {
		own, back := n.walk(end, 3*reach)
		to, found := l.leveeNear(end, reach, func(piece int) bool { return piece < len(n.pieces) && !slices.Contains(own, piece) })
		if !found {
			to, found = l.edgeAhead(end, back)
		}
		if !found {
			l.open = append(l.open, end)
		} else if to != end {
			l.add(Piece{end, to, n.pieces[own[0]].Levee})
		}
	}
}

func (l *Layout) leveeNear(end Point, reach float64, usable func(piece int) bool) (to Point, found bool) {
	for _, corner := range [...]Point{{-reach, -reach}, {reach, -reach}, {-reach, reach}, {reach, reach}} {
		for _, piece := range l.in[l.CellAt(end.plus(corner))] {
			if nearest := l.pieces[piece].nearest(end); end.Distance(nearest) <= reach && usable(piece) {
				to, reach, found = nearest, end.Distance(nearest), true
			}
		}
	}
	return to, found
}

func (l *Layout) edgeAhead(end, back Point) (beyond Point, found bool) {
	const leastHeading = 0.25 // the sine of its angle to the edge
	for _, side := range sides {
		heading := end.minus(back).dot(side) >= leastHeading*end.Distance(back)
		ahead := l.CellAt(end.plus(side.times(1 - nearSide)))
		if heading && (ahead < 0 || l.Terrain.Bed[ahead] >= hydro.Wall) {
			return end.plus(side.times(1 - nearSide)), true
		}
	}
	return end, false
}

// highestBetween returns the highest levee on the way between two points, and its crest. That is -Inf if there is none.
func (l *Layout) highestBetween(from, to Point) (crest float64, highest Piece) {
	if crest = math.Inf(-1); len(l.pieces) == 0 {
		return crest, highest
	}
	l.visitCells(from, to, func(cell int) {
		for _, i := range l.in[cell] {
			piece := l.pieces[i]
			if share, meets := piece.crossing(from, to); meets {
				if level := piece.Crest(l.groundUnder(piece.Levee, from.towards(to, share), to.minus(from))); level > crest {
					crest, highest = level, piece
				}
			}
		}
	})
	return crest, highest
}

// WallBetween returns the crest of a wall between two cells, or -Inf if none stands above both.
func (l *Layout) WallBetween(a, b int) float64 {
	if weir, found := l.weirBetween(a, b, l.Anchor(a), l.Anchor(b)); found {
		return weir.Crest
	}
	return math.Inf(-1)
}

// CrestOn returns the level of the highest levee between two points if it stood on some ground, or -Inf.
func (l *Layout) CrestOn(from, to Point, ground float64) float64 {
	if _, piece := l.highestBetween(from, to); piece.Levee != nil {
		return piece.Crest(ground)
	}
	return math.Inf(-1)
}

// Raises reports whether a levee has raised a whole cell.
func (l *Layout) Raises(cell int) bool { return l.Terrain.Bed[cell] != l.land[cell] }

// Parts reports whether a levee lies between two points.
func (l *Layout) Parts(from, to Point) bool {
	_, piece := l.highestBetween(from, to)
	return piece.Levee != nil
}

// groundUnder returns what a levee stands on where a way crosses it. Of the cells before and behind, that is the
// higher that it touches. So a line along a bank stays on top, though it clips the corners of lower cells.
// A halved layout takes the line at its word instead, unless that bank is itself a crest.
func (l *Layout) groundUnder(levee *Levee, at, way Point) float64 {
	if l.whole == nil {
		ground, _ := l.highestUnder(levee, at, way, nearSide)
		return ground
	}
	ground, cell := l.whole.highestUnder(levee, at.times(0.5), way, nearSide)
	land := l.whole.Terrain
	land.Bed = l.whole.land
	if row, column := cell/land.Columns, cell%land.Columns; cell < 0 || land.CrestWidth(row, column, 0, 1)+land.CrestWidth(row, column, 1, 0) == 0 {
		ground, _ = l.highestUnder(levee, at, way, onCentre)
	}
	return ground
}

// highestUnder returns the higher of the cells within reach of a point, along a way's axis, that a levee touches.
func (l *Layout) highestUnder(levee *Levee, at, way Point, reach float64) (ground float64, highest int) {
	step, ground, highest := Point{reach, 0}, -hydro.Wall, -1
	if math.Abs(way.Y) > math.Abs(way.X) {
		step = Point{0, reach}
	}
	for _, cell := range [...]int{l.CellAt(at.minus(step)), l.CellAt(at.plus(step))} {
		if l.touches(levee, cell) && l.land[cell] > ground {
			ground, highest = l.land[cell], cell
		}
	}
	return ground, highest
}

func (l *Layout) touches(levee *Levee, cell int) bool {
	return slices.ContainsFunc(l.in[cell], func(i int) bool { return l.pieces[i].Levee == levee }) && l.land[cell] < hydro.Wall
}

// Stands reports whether any of a levee is above the ground.
func (l *Layout) Stands(levee *Levee) bool {
	for cell := range l.in {
		if levee.Crest(l.land[cell]) > l.land[cell] && l.touches(levee, cell) {
			return true
		}
	}
	return false
}

// weirBetween returns what the levees make of the face between two cells, unless they stand no higher than its ground.
func (l *Layout) weirBetween(a, b int, from, to Point) (weir hydro.Weir, found bool) {
	crest, piece := l.highestBetween(from, to)
	if crest <= max(l.Terrain.Bed[a], l.Terrain.Bed[b]) || piece.Whole {
		return weir, false
	}
	// The faces of one axis are together as long as the wall is across that axis. Each passing that share
	// of a weir's flow, those of both pass all of it.
	across := max(math.Abs(piece.To.minus(piece.From).cross(l.centre(b).minus(l.centre(a))))/piece.From.Distance(piece.To), leastAcross)
	return hydro.Weir{Face: l.Terrain.FaceBetween(a, b), Crest: crest, Slant: 1 / (across * across)}, true
}

// eachFace visits those of the cells that levees touch, in order. One between two such cells comes twice.
func (l *Layout) eachFace(visit func(a, b int)) {
	for _, cell := range slices.Sorted(maps.Keys(l.in)) {
		for _, side := range sides {
			if near := l.beside(cell, side); near >= 0 && l.Terrain.Bed[cell] < hydro.Wall {
				visit(min(cell, near), max(cell, near))
			}
		}
	}
}

func (l *Layout) findWeirs() {
	for _, pin := range l.pins {
		l.anchors[l.CellAt(pin)] = pin
	}
	l.openChannels()
	var weirs []hydro.Weir
	l.eachFace(func(a, b int) {
		if weir, found := l.weirBetween(a, b, l.Anchor(a), l.Anchor(b)); found {
			weirs = append(weirs, weir)
		}
	})
	slices.SortFunc(weirs, func(a, b hydro.Weir) int { return cmp.Compare(a.Face, b.Face) })
	l.Terrain.Weirs = slices.Compact(weirs)
}
