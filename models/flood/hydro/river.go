package hydro

import "slices"

// River is a terrain with its ways in and out: a reach, an estuary or a coast.
type River struct {
	Terrain  Terrain
	Settings Settings
	Inflows  []Inflow
	Outlets  []Outlet
	Sea      Sea
	Rain     Series // metres a second, on every cell, unless Steady
	Breaches []Breach
	Culverts []Culvert
	Watch    Watch
	// A flood lasts Seconds, and goes on until it has settled or until MostSeconds. A Steady one,
	// whose inflows come to a constant, is read at its end. Any other is read at each cell's highest.
	Seconds, MostSeconds float64
	Steady               bool
}

// Inflow is cubic metres a second, which its cells share equally.
type Inflow struct {
	Cells []int
	Flow  Series
}

// ScaleFixedFlows multiplies the inflows that are the same in every flood. It changes no slice that another river shares.
func (r *River) ScaleFixedFlows(factor float64) {
	r.Inflows = slices.Clone(r.Inflows)
	for i := range r.Inflows {
		flow := slices.Clone(r.Inflows[i].Flow)
		for at := range flow {
			flow[at].Base *= factor
		}
		r.Inflows[i].Flow = flow
	}
}

// Outlet is a cell that drains at normal depth, as if the river ran on down Slope.
type Outlet struct {
	Cell  int
	Slope float64
	// With a Subgrid it is one of the finer cells. Its bed is Above its cell's, and its water lower than the middle's by Fall.
	Above, Fall float64
}

// Below reports which cells lie below a level and can be reached from some cells without leaving it.
func (t *Terrain) Below(level float64, from []int) []bool {
	below := make([]bool, len(t.Bed))
	var front []int
	reach := func(cell int) {
		if t.Bed[cell] < level && !below[cell] {
			below[cell], front = true, append(front, cell)
		}
	}
	for _, cell := range from {
		reach(cell)
	}
	for len(front) > 0 {
		cell := front[len(front)-1]
		front = front[:len(front)-1]
		t.Neighbours(cell, func(near int) {
			if sill, _ := t.sill(cell, near); sill < level {
				reach(near)
			}
		})
	}
	return below
}

// Neighbours visits the cells that share a face with one, but for walls.
func (t *Terrain) Neighbours(cell int, visit func(near int)) {
	column := cell % t.Columns
	for _, near := range [...]struct {
		cell   int
		inside bool
	}{
		{cell - t.Columns, cell >= t.Columns}, {cell - 1, column > 0},
		{cell + 1, column+1 < t.Columns}, {cell + t.Columns, cell+t.Columns < len(t.Bed)},
	} {
		if near.inside && t.Bed[near.cell] < Wall {
			visit(near.cell)
		}
	}
}
