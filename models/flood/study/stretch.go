package study

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// raggedCells is how far a straight edge of the data may wander, as projecting a grid leaves it.
const raggedCells = 2

// A walk goes along one edge of a grid, and from there inward. All but count and depth are steps between cells' numbers.
type walk struct{ first, along, count, inward, depth int }

func (s stretch) walk(frame grid.Frame) (w walk, ok bool) {
	columns, rows := frame.Columns, frame.Rows
	w, ok = map[string]walk{
		"north": {0, 1, columns, columns, rows},
		"south": {(rows - 1) * columns, 1, columns, -columns, rows},
		"west":  {0, columns, rows, 1, columns},
		"east":  {columns - 1, columns, rows, -1, columns},
	}[strings.ToLower(s.Edge)]
	return w, ok
}

func (s stretch) runsNorthward() bool {
	return strings.EqualFold(s.Edge, "west") || strings.EqualFold(s.Edge, "east")
}

// cells returns the cells of the edge whose centres lie in the stretch. Where the
// grid has a margin of missing data, the edge is the first cell with a value.
func (s stretch) cells(frame grid.Frame, bed []float64) ([]int, error) {
	from, to := math.Inf(-1), math.Inf(1)
	if (s.From == nil) != (s.To == nil) {
		return nil, errors.New("give both from and to, or neither for the whole edge")
	}
	if s.From != nil {
		from, to = min(*s.From, *s.To), max(*s.From, *s.To)
	}
	walk, ok := s.walk(frame)
	if !ok {
		return nil, fmt.Errorf("edge is %q, but must be north, south, east or west", s.Edge)
	}
	var cells []int
	for i := range walk.count {
		position, y := frame.Centre(i, i)
		if s.runsNorthward() {
			position = y
		}
		for j := 0; j < walk.depth && position >= from && position <= to; j++ {
			if cell := walk.first + i*walk.along + j*walk.inward; bed[cell] < hydro.Wall {
				cells = append(cells, cell)
				break
			}
		}
	}
	if len(cells) == 0 {
		return nil, fmt.Errorf("no cell of the %s edge has its centre between %.10g and %.10g; the terrain covers %s", s.Edge, from, to, frame.Extent())
	}
	return cells, nil
}

// insets returns how many cells further in than the outermost each of the stretch's cells lies.
func (s stretch) insets(frame grid.Frame, cells []int) []int {
	walk, _ := s.walk(frame)
	insets := make([]int, len(cells))
	for i, cell := range cells {
		insets[i] = cell / frame.Columns
		if s.runsNorthward() {
			insets[i] = cell % frame.Columns
		}
		if walk.inward < 0 {
			insets[i] = -insets[i]
		}
	}
	outermost := slices.Min(insets)
	for i := range insets {
		insets[i] -= outermost
	}
	return insets
}

// riverCells returns the cells of an inflow or an outflow. On a clipped or turned grid, a whole
// edge takes in the valley's sides too, and would let the river in or out along them.
func (l *loader) riverCells(s stretch, bed []float64) ([]int, error) {
	cells, err := s.cells(l.Frame, bed)
	if err != nil || s.From != nil {
		return cells, err
	}
	walk, _ := s.walk(l.Frame)
	insets := s.insets(l.Frame, cells)
	if furthest := slices.Max(insets); furthest > max(raggedCells, walk.depth/10) {
		return nil, fmt.Errorf("the %s edge runs through missing data as far as %s; say where the river crosses it, with from and to",
			s.Edge, l.Place(cells[slices.Index(insets, furthest)]))
	}
	return cells, nil
}
