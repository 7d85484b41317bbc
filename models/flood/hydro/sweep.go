package hydro

import "math"

// sweep is one step for every active cell, in one pass and in place. Going in
// reading order, a cell's west and north faces are already new. Once it has
// computed its east and south faces, nobody needs its old depth.
//
// Nearly all of a flood's time is spent here. Calls are dear in WebAssembly
// built by Go, so each helper below is small enough to be inlined.
func (s *Solver) sweep(dt float64) {
	var (
		dry, power = s.settings.DryDepth, s.power
		own        = s.settings.Theta
		beside     = (1 - own) / 2
		perCell    = dt / s.cellSize
		push       = gravity * perCell
		drag       = gravity * dt * s.settings.Manning * s.settings.Manning
		deepest    = 0.0
	)
	for _, spans := range s.active {
		for _, span := range spans {
			row := s.cells[span.from:span.to]
			above := s.cells[span.from-s.stride:][:len(row)]
			below := s.cells[span.from+s.stride:][:len(row)]
			ahead := s.cells[span.from+1:][:len(row)]
			west, westBefore := 0.0, 0.0
			for i := range row {
				here, next, up, down := &row[i], &ahead[i], &above[i], &below[i]
				bed, depth := here.bed, here.depth
				level := bed + depth

				east, eastBefore, eastLevel := 0.0, here.east, next.bed+next.depth
				if h := larger(level, eastLevel) - larger(bed, next.bed); h > dry {
					q := own*eastBefore + beside*(orElse(westBefore, eastBefore)+orElse(next.east, eastBefore))
					p := power.sevenThirds(h)
					east = (q - push*h*(eastLevel-level)) * p / (p + drag*math.Abs(eastBefore))
				}
				south, southBefore, southLevel := 0.0, here.south, down.bed+down.depth
				if h := larger(level, southLevel) - larger(bed, down.bed); h > dry {
					q := own*southBefore + beside*(orElse(up.southBefore, southBefore)+orElse(down.south, southBefore))
					p := power.sevenThirds(h)
					south = (q - push*h*(southLevel-level)) * p / (p + drag*math.Abs(southBefore))
				}

				north := up.south
				net := east - west + south - north
				gross := math.Abs(east) + math.Abs(west) + math.Abs(south) + math.Abs(north)
				if leaving := (gross + net) / 2 * perCell; leaving > depth && leaving > 0 {
					s.overdrawn = append(s.overdrawn, overdraft{span.from + i, larger(depth, 0) / leaving})
				}
				depth -= net * perCell
				here.depth, here.east, here.south, here.southBefore = depth, east, south, southBefore
				west, westBefore = east, eastBefore
				deepest = larger(deepest, depth)
				if depth > here.wakeAbove {
					s.woken = append(s.woken, span.from+i)
				}
			}
		}
	}
	s.deepest = deepest
}

// larger is max without its care for NaN, which costs a call.
func larger(a, b float64) float64 {
	if a > b {
		return a
	}
	return b
}

// orElse stands a face's own flow in for a neighbour that carries none.
// Smoothing toward a dry bank's zero would add false friction.
func orElse(neighbour, own float64) float64 {
	if neighbour == 0 {
		return own
	}
	return neighbour
}
