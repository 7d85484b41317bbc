package hydro

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

const (
	// nearPoint is how many cells to each side of a point show how wide its stream is.
	nearPoint = 4
	// slantShare is how much the square of a stream's speed along its Source counts. A river that crosses the edge at a slant has
	// such a speed, and would pond if it did not count. But so has water that is turning toward a gap, and must pay for that.
	slantShare = 0.5
)

// A Source is an inflow or the sea. Its water comes by no face, so nothing says what speed it has paid for. Each cell's own
// will not do, since beside a gap that is the very speed which must be paid for. So it arrives as one stream, at its flow ÷ its section.
type Source struct {
	Cells []int
	// A line's section is its mean depth times its Length, in cells. It lies Along one axis more than the other.
	Length float64
	Along  int
	// A point may feed wider water. So its section is at least the water in the cells Around it, ÷ the Side of that box.
	Around []int
	Side   float64
}

// Source takes at least one cell. A point is one, or the four that it was split into.
func (t *Terrain) Source(cells []int) Source {
	cells = slices.Compact(slices.Sorted(slices.Values(cells)))
	top, bottom, left, right := cells[0]/t.Columns, cells[len(cells)-1]/t.Columns, t.Columns, 0
	for _, cell := range cells {
		left, right = min(left, cell%t.Columns), max(right, cell%t.Columns)
	}
	down, across := bottom-top, right-left
	from := Source{Cells: cells, Length: 1 + math.Sqrt(float64(down*down+across*across)), Side: 1}
	if down > across {
		from.Along = southward
	}
	if down == across && down <= 1 {
		top, bottom, left, right = max(top-nearPoint, 0), min(bottom+nearPoint, t.Rows-1), max(left-nearPoint, 0), min(right+nearPoint, t.Columns-1)
		for row := top; row <= bottom; row++ {
			for column := left; column <= right; column++ {
				from.Around = append(from.Around, row*t.Columns+column)
			}
		}
		from.Side = float64(1 + min(bottom-top, right-left))
	}
	return from
}

// placedSource returns one that has places for cells.
func (t *Terrain) placedSource(cells []int) Source {
	from := t.Source(cells)
	for _, cells := range [...][]int{from.Cells, from.Around} {
		for i, cell := range cells {
			cells[i] = t.place(cell)
		}
	}
	return from
}

// feed finds s.fed for a placedSource, from the flows of the last step.
func (s *solver) feed(from *Source) {
	east, south := s.flow[eastward], s.flow[southward]
	var given, aside, held, around float32
	for _, at := range from.Cells {
		given += positive(east[at] - east[at-1] + (south[at] - south[at-s.stride]))
		aside, held = aside+s.flow[from.Along][at], held+positive(s.water[at])
	}
	for _, at := range from.Around {
		aside, around = 0, around+positive(s.water[at])
	}
	speed := given / (higher(held/float32(float64(len(from.Cells))/from.Length), around/float32(from.Side)) + s.dry)
	aside = lower(higher(aside, -aside)/(held+s.dry), speed)
	square := float32(speed*speed) + float32(slantShare*aside*aside)
	for _, at := range from.Cells {
		s.fed[at] = square
		if s.terrain.Subgrid.Size > 0 {
			neck := s.narrowestNeck(at)
			s.fed[at] = square / (neck * neck)
		}
	}
}

// narrowestNeck returns that of a cell's faces, or 1. A Subgrid's cell holds water from well before its [Terrain.Neck], which makes its stream look too wide.
func (s *solver) narrowestNeck(at int) float32 {
	narrowest := float32(1)
	for axis, ahead := range [...]int{1, s.stride} {
		for _, near := range [...]int{at, at - ahead} {
			if neck := -s.ground[(near/vec.Lanes*2+axis)*groundLength+crest+near%vec.Lanes]; neck > 0 {
				narrowest = lower(narrowest, neck)
			}
		}
	}
	return narrowest
}
