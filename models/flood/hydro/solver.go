// Package hydro moves water over a terrain grid with the local-inertial scheme
// of Bates and others (2010), smoothed as by de Almeida and others (2012).
//
// Depths live in cells and flows on the faces between them. Everything is in
// metres and seconds.
package hydro

import (
	"math"
	"math/bits"
)

const (
	gravity = 9.80665

	// Wall is the bed level of a cell that water never enters.
	Wall = 1e6

	// shallowestWave bounds the time step while the grid is nearly dry.
	shallowestWave = 0.3048
)

// Terrain is a grid of bed levels, north row first.
type Terrain struct {
	Columns, Rows int
	CellSize      float64
	Bed           []float64
}

// Settings are the scheme's constants.
type Settings struct {
	Manning  float64 // roughness of the bed
	Theta    float64 // weight of a face's own flow against its neighbours'
	Alpha    float64 // time step, as a share of the longest stable one
	DryDepth float64 // a face with no more water than this carries nothing
}

// cell keeps all that a step reads side by side. Flows are per unit width, and
// positive toward the east and the south.
type cell struct {
	bed, depth  float64
	east, south float64
	// A face that carried water is open: 1, or else 0. Only an open face pulls its
	// neighbours toward its own flow, since a bank's zero would add false friction.
	eastOpen, southOpen float64
	southPull           float64 // on the face below, kept for the next row
	// wakeAbove is the depth at which the neighbours must join the sweep. It is
	// out of reach once they have.
	wakeAbove float64
}

// Solver is the state of one flood. It starts dry, with closed edges.
type Solver struct {
	settings Settings
	cellSize float64
	columns  int
	stride   int    // a row of cells, with a wall at each end
	cells    []cell // with a row of walls above and below
	active   activeCells
	deepest  float64

	// The scheme's coefficients for the step under way.
	beside, perCell, push, drag float64

	westPull float64 // from one sweep to the next in a long span
	notes    []note  // the rare work that sweeps leave for later

	friction frictionTable
}

// note is a cell that is newly wet, or that may have lost more water than it had.
type note struct {
	at          int
	depthBefore float64
}

// NewSolver returns a dry terrain.
func NewSolver(terrain Terrain, settings Settings) *Solver {
	s := &Solver{
		settings: settings,
		cellSize: terrain.CellSize,
		columns:  terrain.Columns,
		stride:   terrain.Columns + 2,
		cells:    make([]cell, (terrain.Columns+2)*(terrain.Rows+2)),
		active:   make(activeCells, terrain.Rows+2),
		beside:   (1 - settings.Theta) / 2,
	}
	s.friction.fill(settings.DryDepth)
	for i := range s.cells {
		s.cells[i] = cell{bed: Wall, wakeAbove: settings.DryDepth / 2} // half, to be safe from rounding
	}
	for i, bed := range terrain.Bed {
		s.cells[s.locate(i)].bed = bed
	}
	return s
}

// locate turns an index of Terrain.Bed into one of s.cells.
func (s *Solver) locate(index int) int {
	return (index/s.columns+1)*s.stride + index%s.columns + 1
}

// Depth returns the water in the cell with this index of Terrain.Bed.
func (s *Solver) Depth(index int) float64 { return s.cells[s.locate(index)].depth }

// SetDepth adds or removes water between steps.
func (s *Solver) SetDepth(index int, depth float64) { s.setDepth(s.locate(index), depth) }

func (s *Solver) setDepth(at int, depth float64) {
	s.cells[at].depth = depth
	s.deepest = max(s.deepest, depth)
	if depth > s.cells[at].wakeAbove {
		s.wake(at)
	}
}

// wake adds a newly wet cell and its neighbours to the sweep. A face carries
// water only if one side is wet, so the cells left out would not have changed.
func (s *Solver) wake(at int) {
	s.cells[at].wakeAbove = Wall
	for _, near := range [...]int{at - s.stride, at - 1, at, at + 1, at + s.stride} {
		if s.cells[near].bed < Wall {
			s.active.add(near/s.stride, near)
		}
	}
}

// StableStep returns the longest step that the deepest water allows.
func (s *Solver) StableStep() float64 {
	return s.settings.Alpha * s.cellSize / math.Sqrt(gravity*max(s.deepest, shallowestWave))
}

// Step advances the water by dt seconds.
func (s *Solver) Step(dt float64) {
	s.perCell = dt / s.cellSize
	s.push = gravity * s.perCell
	s.drag = gravity * dt * s.settings.Manning * s.settings.Manning
	s.deepest, s.notes = 0, s.notes[:0]
	for _, spans := range s.active {
		for _, whole := range spans {
			s.westPull = 0
			for from := whole.from; from < whole.to; from += sweepWidth {
				part := span{from, min(from+sweepWidth, whole.to)}
				for flagged := s.sweep(part); flagged != 0; flagged &= flagged - 1 {
					s.note(part.to - 1 - bits.TrailingZeros64(flagged))
				}
			}
		}
	}
	for _, n := range s.notes {
		s.limit(n)
	}
	for _, n := range s.notes {
		if here := &s.cells[n.at]; here.depth > here.wakeAbove {
			s.wake(n.at)
		}
	}
}

func (s *Solver) note(at int) {
	here := &s.cells[at]
	lost := (here.east - s.cells[at-1].east + here.south - s.cells[at-s.stride].south) * s.perCell
	s.notes = append(s.notes, note{at, here.depth + lost})
}

// limit scales down the outflows of a cell that could not afford them, and takes
// back from its neighbours what the sweep gave them too much. A face is an
// outflow of only one cell, so the order of cells does not matter.
func (s *Solver) limit(n note) {
	here, west, north := &s.cells[n.at], &s.cells[n.at-1], &s.cells[n.at-s.stride]
	leaving := (positive(here.east) + positive(here.south) + positive(-west.east) + positive(-north.south)) * s.perCell
	if leaving <= math.Abs(n.depthBefore) {
		return
	}
	unpaid := 1 - positive(n.depthBefore)/leaving
	s.refund(here, &s.cells[n.at+1], &here.east, &here.eastOpen, 1, unpaid)
	s.refund(here, &s.cells[n.at+s.stride], &here.south, &here.southOpen, 1, unpaid)
	s.refund(here, west, &west.east, &west.eastOpen, -1, unpaid)
	s.refund(here, north, &north.south, &north.southOpen, -1, unpaid)
}

// refund takes back a share of a face's flow, if it runs from one cell to the other.
func (s *Solver) refund(from, to *cell, flow, open *float64, outward, share float64) {
	excess := positive(*flow*outward) * share
	if *flow -= excess * outward; *flow == 0 {
		*open = 0
	}
	from.depth += excess * s.perCell
	to.depth -= excess * s.perCell
}

// positive is max(x, 0), which would be a call.
func positive(x float64) float64 { return (x + math.Abs(x)) / 2 }
