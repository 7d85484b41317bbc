// Package hydro moves water over a terrain grid with the local-inertial scheme of
// Bates and others (2010). Everything is in metres and seconds.
//
// Depths live in cells, and speeds on the faces between them. For a face under a water
// surface of slope S, with h of water over its higher bed on the upstream side:
//
//	∂u/∂t = −g·S − g·n²·|velocity|·u ÷ h^(4/3),  and its flow per unit width is u·h.
//
// The velocity includes the part along the face, so a river is as rough across the grid as
// along it. Friction is solved implicitly, and nothing is smoothed. So the time step is absent
// from a steady flood's equations, and the way there converges as the step shrinks.
//
// The papers advance the flow instead of the speed. Both come to the same steady flood, but
// that form breaks into waves on a steep river, and needs the smoothing to hold it together.
//
// The solver alternates a survey with some steps. The survey does whatever changes
// slowly: it finds the wet faces, their friction and the stable step. That leaves a
// step with no branch and no cube root, and it visits only the water.
package hydro

import (
	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

const (
	gravity = 9.80665

	// Wall is the bed level of a cell that water never enters.
	Wall = 1e6

	// margin is the rows of walls above and below the grid. A block beside the water reads its own neighbours.
	margin = 3
)

// Terrain is a grid of bed levels, north row first. A cell is an index of Bed.
type Terrain struct {
	Columns, Rows int
	CellSize      float64
	Bed           []float64
}

// Settings are the scheme's constants.
type Settings struct {
	Manning   float64   // roughness of the bed
	Roughness []float64 // or each cell's own
	Alpha     float64   // time step, as a share of a wave's time to cross a cell
	DryDepth  float64   // the film that stays behind on a cell's bed
}

// solver is the state of one flood. It starts dry, with closed edges.
//
// Its planes hold the grid inside a frame of walls, in rows of whole blocks. A block
// is as many cells as a vector has lanes, and is named by the place of its first.
// Each cell owns the faces on its east and south. The planes hold depths and
// differences of the bed, since a level would spend a float32's digits on the altitude.
type solver struct {
	terrain Terrain
	alpha   float64
	dry     float32
	stride  int

	// A cell that gave more in one step than it had is a little below zero, and gives nothing until it is paid back.
	depth               []float32
	water               []float32    // what a cell holds, spread over all of it
	speed, flow         [2][]float32 // through each axis's faces, positive to the east and south; flows are per unit width
	eastRise, southRise []float32    // of the bed, or Wall beside a wall
	drag                []float32    // half of g·n², so that a face sums its cells'

	reached reached
	open    []openBlock // by the last survey
	fastest float32     // speed of a wave then
	waiting float32     // the deepest water that stood at a closed face then
	dt      float64
}

// newSolver returns a dry terrain.
func newSolver(terrain Terrain, settings Settings) *solver {
	s := &solver{terrain: terrain, alpha: settings.Alpha, dry: float32(settings.DryDepth)}
	s.stride = (terrain.Columns/vec.Lanes + 1) * vec.Lanes // one wall serves the end of a row and the start of the next
	size := s.stride * (terrain.Rows + 2*margin)
	s.reached = newReached(size, s.dry)
	for i, plane := range []*[]float32{&s.depth, &s.speed[0], &s.speed[1], &s.flow[0], &s.flow[1], &s.eastRise, &s.southRise, &s.drag} {
		// Large slices start on a page, and a processor takes like places in two pages for one until it has checked.
		stagger := 128 * i
		*plane = make([]float32, stagger+size)[stagger:]
	}
	s.water = s.depth
	for at := range size {
		s.eastRise[at], s.southRise[at] = Wall, Wall
	}
	for row := range terrain.Rows {
		for column := range terrain.Columns {
			s.lay(row, column, &settings)
		}
	}
	return s
}

func (s *solver) lay(row, column int, settings *Settings) {
	t := &s.terrain
	cell, at := row*t.Columns+column, (row+margin)*s.stride+column
	if t.Bed[cell] >= Wall {
		return
	}
	if column+1 < t.Columns && t.Bed[cell+1] < Wall {
		s.eastRise[at] = float32(t.Bed[cell+1] - t.Bed[cell])
	}
	if row+1 < t.Rows && t.Bed[cell+t.Columns] < Wall {
		s.southRise[at] = float32(t.Bed[cell+t.Columns] - t.Bed[cell])
	}
	n := settings.manning(cell)
	s.drag[at] = float32(gravity / 2 * n * n)
}

func (s *Settings) manning(cell int) float64 {
	if len(s.Roughness) > 0 {
		return s.Roughness[cell]
	}
	return s.Manning
}

// place returns a cell's index in the planes.
func (s *solver) place(cell int) int {
	return (cell/s.terrain.Columns+margin)*s.stride + cell%s.terrain.Columns
}

// setDepth adds or removes water.
func (s *solver) setDepth(cell int, depth float64) {
	at := s.place(cell)
	s.depth[at] = float32(depth)
	s.reached.add(at)
}

// pour adds to a cell's water, or takes from it.
func (s *solver) pour(at int, metres float32) { s.water[at] += metres }
