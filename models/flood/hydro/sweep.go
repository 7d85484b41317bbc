package hydro

import "math"

// sweepWidth is how many cells a sweep can flag.
const sweepWidth = 64

// sweep is one step for a few cells of a row, in one pass and in place. Going in
// reading order, a cell's west and north faces are already new. Once it has
// computed its east and south faces, nobody needs its old depth.
//
// Nearly all of a flood's time is spent here. Calls are dear in WebAssembly built
// by Go, so the helpers are small enough to be inlined, and the loop has no branch.
//
// It returns a bit for each cell that needs a closer look, the last cell lowest.
func (s *Solver) sweep(span span) (flagged uint64) {
	row := s.cells[span.from:span.to]
	above := s.cells[span.from-s.stride:][:len(row)]
	below := s.cells[span.from+s.stride:][:len(row)]
	ahead := s.cells[span.from+1:][:len(row)]
	deepest := int64(math.Float64bits(s.deepest))
	west, westPull := s.cells[span.from-1].east, s.westPull
	for i := range row {
		here, next, up, down := &row[i], &ahead[i], &above[i], &below[i]
		depth := here.depth

		before := here.east
		rise, h := face(here, next)
		piece := s.friction.at(h)
		east := s.momentum(before, westPull+next.eastOpen*(next.east-before), h*rise, piece.sevenThirds(h))
		westPull = here.eastOpen * (before - next.east)
		here.east, here.eastOpen = east, piece.open

		before = here.south
		rise, h = face(here, down)
		piece = s.friction.at(h)
		south := s.momentum(before, up.southPull+down.southOpen*(down.south-before), h*rise, piece.sevenThirds(h))
		here.southPull = here.southOpen * (before - down.south)
		here.south, here.southOpen = south, piece.open

		north := up.south
		after := depth - (east-west+south-north)*s.perCell
		here.depth = after
		// Positive floats are in the order of their bits, and integers need no jump.
		deepest = max(deepest, int64(math.Float64bits(after)))

		// The sum of four flows is at most twice their root sum of squares.
		flag := uint64(0)
		if 4*s.perCell*s.perCell*(east*east+west*west+south*south+north*north) > depth*depth {
			flag = 1
		}
		if after > here.wakeAbove {
			flag = 1
		}
		flagged = flagged<<1 | flag
		west = east
	}
	s.deepest, s.westPull = math.Float64frombits(uint64(deepest)), westPull
	return flagged
}

// face returns how far the water level rises from a to b, and its depth over the
// higher bed. It uses max(x, y) = (x + y + |x − y|) / 2.
func face(a, b *cell) (rise, depth float64) {
	bedRise := b.bed - a.bed
	rise = bedRise + (b.depth - a.depth)
	return rise, (a.depth + b.depth + math.Abs(rise) - math.Abs(bedRise)) / 2
}

// momentum returns a face's new flow, given its old one, the pull toward its
// neighbours', its depth times its rise, and its depth to the power 7/3.
func (s *Solver) momentum(before, pull, head, power float64) float64 {
	const tiny = 0x1p-900 // makes a dry, still face 0 ÷ tiny
	return (before + s.beside*pull - s.push*head) * power / (power + (s.drag*math.Abs(before) + tiny))
}
