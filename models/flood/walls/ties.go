package walls

import "math"

// People draw lines through the centres of cells. Which side those cells join must not depend on where north is, or on
// how a unit was rounded. So they join the lower, where the flood is, and so does a building that stands on such a centre.

// A line within onCentre of a centre passes through it, and the anchor steps aside by sidestep. Both are in cells.
const onCentre, sidestep = 1e-4, 1e-3

func (l *Layout) breakTies() {
	for _, piece := range l.pieces {
		along := piece.To.minus(piece.From).times(1 / piece.From.Distance(piece.To))
		across, higher := Point{along.Y, -along.X}, 0.0
		var tied []int
		l.visitCells(piece.From, piece.To, func(cell int) {
			if centre := l.centre(cell); piece.nearest(centre).Distance(centre) < onCentre {
				tied = append(tied, cell)
				if left, right := l.beside(cell, across), l.beside(cell, across.times(-1)); left >= 0 && right >= 0 {
					higher += l.land[left] - l.land[right]
				}
			}
		})
		for _, cell := range tied {
			// A step along the line gives an end's cell its weir too.
			inward := math.Copysign(sidestep/2, piece.From.towards(piece.To, 0.5).minus(l.centre(cell)).dot(along))
			l.anchors[cell] = l.centre(cell).nudged().plus(across.times(math.Copysign(sidestep, -higher))).plus(along.times(inward))
		}
	}
}

// Snap returns a point, or the anchor of its cell if it is all but there.
func (l *Layout) Snap(p Point) Point {
	if anchor := l.Anchor(l.CellAt(p)); p.Distance(anchor) < 2*sidestep {
		return anchor
	}
	return p
}
