package hydro

import "math"

// sweep is one step for a span of cells, in one pass and in place. Going in
// reading order, a cell's west and north faces are already new. Once it has
// computed its east and south faces, nobody needs its old depth.
//
// Nearly all of a flood's time is spent here. In WebAssembly, Go sends every
// call and every jump through a dispatch table. So the helpers below are small
// enough to be inlined, and choose between floats by arithmetic, not by if.
func (s *Solver) sweep(span span) {
	row := s.cells[span.from:span.to]
	above := s.cells[span.from-s.stride:][:len(row)]
	below := s.cells[span.from+s.stride:][:len(row)]
	ahead := s.cells[span.from+1:][:len(row)]
	notes, noted, deepest := s.notes, s.noted, int64(math.Float64bits(s.deepest))
	west, westBefore := 0.0, 0.0
	for i := range row {
		here, next, up, down := &row[i], &ahead[i], &above[i], &below[i]
		depth, eastBefore, southBefore := here.depth, here.east, here.south

		rise, excess := s.face(here, next)
		h := s.settings.DryDepth + positive(excess)
		p := s.power.sevenThirds(h)
		east := (s.smoothed(westBefore, eastBefore, next.east) - s.push*h*rise) * step(excess) * p / (p + s.drag*math.Abs(eastBefore))

		rise, excess = s.face(here, down)
		h = s.settings.DryDepth + positive(excess)
		p = s.power.sevenThirds(h)
		south := (s.smoothed(up.southBefore, southBefore, down.south) - s.push*h*rise) * step(excess) * p / (p + s.drag*math.Abs(southBefore))

		net := east - west + south - up.south
		gross := math.Abs(east) + math.Abs(west) + math.Abs(south) + math.Abs(up.south)
		after := depth - net*s.perCell
		here.depth, here.east, here.south, here.southBefore = after, east, south, southBefore
		west, westBefore = east, eastBefore

		// Positive floats are in the order of their bits, and integers need no jump.
		deepest = max(deepest, int64(math.Float64bits(after)))
		notes[noted] = note{span.from + i, depth}
		if positive((gross+net)/2*s.perCell-math.Abs(depth))+positive(after-here.wakeAbove) > 0 {
			noted++
		}
	}
	s.noted, s.deepest = noted, math.Float64frombits(uint64(deepest))
}

// face returns how far the water level rises from a to b, and by how much the
// water over the higher bed is more than dry. It uses max(x, y) = (x+y+|x−y|)/2.
func (s *Solver) face(a, b *cell) (rise, excess float64) {
	bedRise := b.bed - a.bed
	rise = bedRise + (b.depth - a.depth)
	return rise, (a.depth+b.depth+math.Abs(rise)-math.Abs(bedRise))/2 - s.settings.DryDepth
}

// smoothed blends a face's flow with those before and after it. One that carries
// nothing is left out, since a dry bank's zero would add false friction.
func (s *Solver) smoothed(before, own, after float64) float64 {
	return own + s.beside*(before+after-own*(1+flowing(before)+flowing(after)))
}

// flowing is ½ for a flow, and −½ for none.
func flowing(q float64) float64 { return math.Copysign(0.5, math.Abs(q)-0x1p-1000) }

// step is 1 for a positive x, and 0 for a negative one.
func step(x float64) float64 { return 0.5 + math.Copysign(0.5, x) }

// positive is max(x, 0).
func positive(x float64) float64 { return (x + math.Abs(x)) / 2 }
