package walls

import (
	"math"
	"slices"
)

// Point is a place, in cells to the east and south of the terrain's north-west corner.
type Point struct{ X, Y float64 }

func (p Point) plus(q Point) Point     { return Point{p.X + q.X, p.Y + q.Y} }
func (p Point) minus(q Point) Point    { return Point{p.X - q.X, p.Y - q.Y} }
func (p Point) times(by float64) Point { return Point{float64(p.X * by), float64(p.Y * by)} }
func (p Point) dot(q Point) float64    { return float64(p.X*q.X) + float64(p.Y*q.Y) }
func (p Point) cross(q Point) float64  { return float64(p.X*q.Y) - float64(p.Y*q.X) }

// Distance returns that to another point.
func (p Point) Distance(to Point) float64 { return math.Sqrt(to.minus(p).dot(to.minus(p))) }

// Centre returns that of the point's cell.
func (p Point) Centre() Point { return Point{math.Floor(p.X) + 0.5, math.Floor(p.Y) + 0.5} }

// towards returns the point that is a share of the way to another.
func (p Point) towards(to Point, share float64) Point { return p.plus(to.minus(p).times(share)) }

// nudged takes a point off any line through it, so that it is on one side. No line that people draw runs in this direction.
func (p Point) nudged() Point { return p.plus(Point{1.37e-6, 0.59e-6}) }

// Levee says how high some pieces are.
type Levee struct {
	Height float64 // the level of its crest, in metres
	Raised bool    // whether Height is measured from the ground instead
	// Whole says that it raises whole cells, and needs no weir. Its pieces only tell the sides of what stands in those.
	Whole bool
}

// Crest returns the levee's level on some ground.
func (l *Levee) Crest(ground float64) float64 {
	if l.Raised {
		return ground + l.Height
	}
	return l.Height
}

// Piece is a straight stretch of a levee.
type Piece struct {
	From, To Point
	*Levee
}

// Line returns the pieces through some points, in their order.
func Line(points []Point, levee *Levee) (pieces []Piece) {
	for i, to := range points[1:] {
		if to != points[i] {
			pieces = append(pieces, Piece{points[i], to, levee})
		}
	}
	return pieces
}

// crossing returns the share of the way between two points at which it meets the piece, if it does.
func (p Piece) crossing(from, to Point) (share float64, meets bool) {
	along, way := p.To.minus(p.From), to.minus(from)
	before, after := along.cross(from.minus(p.From)), along.cross(to.minus(p.From))
	if before*after > 0 || before == after || way.cross(p.From.minus(from))*way.cross(p.To.minus(from)) > 0 {
		return 0, false
	}
	return before / (before - after), true
}

func (p Piece) nearest(to Point) Point {
	along := p.To.minus(p.From)
	return p.From.towards(p.To, min(max(to.minus(p.From).dot(along)/along.dot(along), 0), 1))
}

// cellsTouched visits each column and row that a straight line passes through, or touches.
func cellsTouched(from, to Point, visit func(column, row int)) {
	const slack = 1e-9
	if from.X > to.X {
		from, to = to, from
	}
	for column := math.Floor(from.X - slack); column <= to.X+slack; column++ {
		enters, leaves := from.Y, to.Y
		if width := to.X - from.X; width > slack {
			enters, leaves = from.towards(to, min(max((column-from.X)/width, 0), 1)).Y, from.towards(to, min(max((column+1-from.X)/width, 0), 1)).Y
		}
		for row := math.Floor(min(enters, leaves) - slack); row <= max(enters, leaves)+slack; row++ {
			visit(int(column), int(row))
		}
	}
}

// A network has the pieces that meet at each point.
type network struct {
	pieces []Piece
	at     map[Point][]int
}

func newNetwork(pieces []Piece) network {
	n := network{slices.Clone(pieces), map[Point][]int{}}
	for i, piece := range pieces {
		n.at[piece.From], n.at[piece.To] = append(n.at[piece.From], i), append(n.at[piece.To], i)
	}
	return n
}

// ends returns the points at which a piece meets no other.
func (n network) ends() (ends []Point) {
	for _, piece := range n.pieces {
		for _, end := range [...]Point{piece.From, piece.To} {
			if len(n.at[end]) == 1 {
				ends = append(ends, end)
			}
		}
	}
	return ends
}

// walk follows a line from its end for a length, or as far as a fork. It returns the pieces on the way, and where it stops in the last.
func (n network) walk(end Point, length float64) (passed []int, stop Point) {
	for next := n.at[end][0]; ; {
		other := n.pieces[next].From
		if passed = append(passed, next); other == end {
			other = n.pieces[next].To
		}
		step := end.Distance(other)
		if step > length {
			return passed, end.towards(other, length/step)
		}
		if len(n.at[other]) != 2 {
			return passed, other
		}
		end, length, next = other, length-step, n.at[other][0]+n.at[other][1]-next
	}
}

// pulledBack returns the pieces with a length taken off some of their ends.
func pulledBack(pieces []Piece, ends []Point, length float64) []Piece {
	n, left := newNetwork(pieces), slices.Clone(pieces)
	for _, end := range ends {
		passed, stop := n.walk(end, length)
		for _, i := range passed {
			piece, whole := &left[i], n.pieces[i]
			near, far := &piece.From, whole.To
			if whole.To == end {
				near, far = &piece.To, whole.From
			}
			if *near, end = far, far; i == passed[len(passed)-1] {
				*near = stop
			}
		}
	}
	var kept []Piece
	for i, piece := range left {
		if piece.To.minus(piece.From).dot(pieces[i].To.minus(pieces[i].From)) > 0 { // or its two ends have passed each other
			kept = append(kept, piece)
		}
	}
	return kept
}
