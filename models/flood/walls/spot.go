package walls

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// waterSlope is about how far a flood's level strays in each metre. It makes a near cell better than a far one that is a little lower.
const waterSlope = 0.002

// Spot returns the cell whose water comes to a point first, and as its Floor the level at which it does.
//
// That is the point's own cell, unless a levee parts it from that one's anchor. It is then mostly the next cell on its side. But if
// that is a hillside, the water comes sooner along the strip between the two, from an open end, or else over the levee.
// The point must be on the grid.
func (l *Layout) Spot(at Point) hydro.Spot {
	home := l.CellAt(at)
	if at = l.Snap(at); at == l.Anchor(home) || !l.Raises(home) && !l.Parts(at.nudged(), l.Anchor(home)) {
		return l.Terrain.Middle(home)
	}
	s := search{Layout: l, best: step{cost: math.Inf(1)}, least: map[Point]float64{}}
	for s.front = []step{{at: at.nudged(), cell: home, level: l.land[home], cost: l.land[home]}}; len(s.front) > 0; {
		from := s.front[0]
		if s.front = s.front[1:]; from.cost < s.best.cost {
			s.spread(from)
		}
	}
	return hydro.Spot{Cell: s.best.cell, Bed: l.Terrain.Bed[s.best.cell], Floor: s.best.level}
}

// A step ends a way from the point. It has the level that water needs to come that way, and its length in cells.
type step struct {
	at                  Point
	cell                int
	level, length, cost float64
}

// A search goes from cell to cell, by the cheapest ways first.
type search struct {
	*Layout
	front []step            // cheapest first
	least map[Point]float64 // the cost of a way to each door
	best  step              // to an anchor
}

func (s *search) stepTo(from step, to Point, cell int, ground float64) step {
	crest, _ := s.highestBetween(from.at, to)
	next := step{at: to, cell: cell, level: max(from.level, ground, crest), length: from.length + from.at.Distance(to)}
	next.cost = next.level + float64(next.length*s.Terrain.CellSize*waterSlope)
	return next
}

func (s *search) spread(from step) {
	if arrived := s.stepTo(from, s.Anchor(from.cell), from.cell, s.Terrain.Bed[from.cell]); arrived.cost < s.best.cost {
		s.best = arrived
	}
	for _, side := range sides {
		near := s.beside(from.cell, side)
		if near < 0 || s.land[near] >= s.best.cost {
			continue
		}
		for _, door := range s.doors(from.cell, side) {
			least, known := s.least[door]
			if known && least <= from.cost {
				continue
			}
			if next := s.stepTo(from, door, near, s.land[near]); next.cost < s.best.cost && (!known || next.cost < least) {
				at, _ := slices.BinarySearchFunc(s.front, next, func(a, b step) int { return cmp.Compare(a.cost, b.cost) })
				s.front, s.least[door] = slices.Insert(s.front, at, next), next.cost
			}
		}
	}
}

// doors returns points just beyond each part into which the levees cut one side of a cell.
func (l *Layout) doors(cell int, side Point) (doors []Point) {
	const beyond = 1e-5
	middle, along := l.centre(cell).plus(side.times(0.5+beyond)), Point{side.Y, side.X}.times(0.5)
	from, to, cuts := middle.minus(along), middle.plus(along), []float64{0, 1}
	for _, i := range l.in[l.CellAt(middle)] {
		if share, meets := l.pieces[i].crossing(from, to); meets {
			cuts = append(cuts, share)
		}
	}
	slices.Sort(cuts)
	for i, end := range cuts[1:] {
		if width := end - cuts[i]; width > 100*beyond {
			for _, share := range [...]float64{0.5, 0.02, 0.98} { // the outer two lead round a levee's end
				doors = append(doors, from.towards(to, cuts[i]+float64(share*width)).nudged())
			}
		}
	}
	return doors
}
