// Package hydro moves water over a terrain grid with the local-inertial scheme of
// Bates and others (2010). Everything is in metres and seconds.
//
// Depths live in cells, and speeds on the faces between them. For a face under a water
// surface of slope S, with h of water over its higher bed on the upstream side:
//
//	∂u/∂t = −g·S − g·n²·|velocity|·u ÷ h^(4/3),  and its flow per unit width is u·h.
//
// The velocity includes the part along the face, so a river is as rough across the grid as
// along it. Friction is solved implicitly, and only changes of depth are smoothed, in bores and ripples. So the time step is absent
// from a steady flood's equations, and the way there converges as the step shrinks.
// [Face] says how a step in the bed eases that friction, and how a crest acts as a weir.
//
// The papers advance the flow instead of the speed. Both come to the same steady flood, but
// that form breaks into waves on a steep river, and needs the smoothing to hold it together.
//
// Water also pays for the speed that it gains in a narrowing: see speedup.go.
//
// The fastest wave limits the step, but a steady flood does not depend on waves. So some time into one, the
// faces under the deepest water get more inertia, which slows their waves and leaves their steady flow as it is.
//
// The solver alternates a survey with some steps. The survey does whatever changes
// slowly: it finds the wet faces, their friction and the stable step. That leaves a
// step with no branch and no cube root, and it visits only the water.
package hydro

import (
	"runtime"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

const (
	gravity = 9.80665

	// Wall is the bed level of a cell that water never enters.
	Wall = 1e6

	// margin is the rows of walls above and below the grid. A block beside the water reads its own neighbours.
	margin = 3
	// manyPlaces make a flood's planes most of a shard's memory.
	manyPlaces = 1 << 18
)

// The axes of a cell's two faces.
const (
	eastward = iota
	southward
)

// Terrain is a grid of bed levels, north row first. A cell is an index of Bed.
type Terrain struct {
	Columns, Rows int
	CellSize      float64
	Bed           []float64
	Weirs         []Weir // in order of their faces. A Subgrid has them in its sections instead
	Subgrid       Subgrid
}

// Settings are the scheme's constants.
type Settings struct {
	Manning   float64   // roughness of the bed
	Roughness []float64 // or each cell's own
	Alpha     float64   // time step, as a share of a wave's time to cross a cell
	DryDepth  float64   // the film that stays behind on a cell's bed
	Tuning
}

// Tuning makes one size of cell behave like another.
type Tuning struct {
	// Rougher is the share that is added to every roughness.
	Rougher float64
	// Turning is how far friction takes the speed along a face from the wet faces around it, and not from all four.
	// A channel that is narrower than a Subgrid's cells turns a right angle in each, and has two of the four dry.
	Turning float64
}

// solver is the state of one flood. It starts dry, with closed edges.
//
// Its planes hold the grid inside a frame of walls, in rows of whole blocks. A block
// is as many cells as a vector has lanes, and is named by the place of its first.
// Each cell owns the faces on its east and south. The planes hold depths and
// differences of the bed, since a level would spend a float32's digits on the altitude.
type solver struct {
	terrain  Terrain
	settings Settings
	dry      float32
	relief   float32 // of a face on no crest
	stride   int

	// A cell that gave more in one step than it had is a little below zero, and gives nothing until it is paid back.
	depth       []float32
	water       []float32    // what a cell holds, spread over all of it
	before      []float32    // the depth before the last step
	seen        []float32    // the depth when it was last surveyed
	speed, flow [2][]float32 // through each axis's faces, positive to the east and south; flows are per unit width
	brought     []float32    // (the speed that a cell's water has paid for ÷ that at which it arrives)², or zero for no limit
	fed         []float32    // the square of the speed at which the water of a cell's [Source] arrives
	charge      [2][]float32 // the head that each face takes for speeding its water up ÷ that of its speed
	// A block's part of these is filled in when the water first comes near.
	faces, ground []float32
	land          []float32 // the share of a cell that rain falls on

	reached      reached
	found, taken []int32 // room for the blocks that a search finds, and for the marked ones
	fastest      float32 // speed of a wave, in the surveys since the last whole one
	waiting      float32 // the deepest water that a survey of this pass found at a closed face
	slowest      float32 // the square of the speed down to which a face may slow its waves
	dt           float64
}

// face is the four faces of a block on one axis, as a survey found them. It is a plane with these vectors, and
// not a struct, since Go would check a pointer for nil in each round of a loop.
type face struct{ vec.Plane }

const (
	// The water must stand this deep in the near and in the far cell to cross.
	nearSill = iota * vec.Lanes
	farSill
	// Friction over one step is (drag·|u| + crossDrag)·u ÷ h.
	drag
	crossDrag
	// The flow is u·h·width. Without a Subgrid that is 1.
	width
	// push is what a step adds to the speed for each metre of fall.
	push
	faceLength

	// A survey first fills in drag as the g·n² of the face's bed, and these two, and findFriction makes the rest of them.
	weirDrag  = crossDrag // the least drag for a second, for a crest or a narrowing
	stiffness = push      // the depth that sets the speed of its waves ÷ h, which is 1 without a Subgrid
)

// faceOf returns a block's face on an axis, in s.faces.
func faceOf(faces vec.Plane, block, axis int) face {
	return face{faces.From(block*(2*faceLength/vec.Lanes) + axis*faceLength)}
}

// What only a survey needs to know of a face is in s.ground: g·n², and Face.Crest or, on no crest, minus its [Terrain.Neck].
const (
	roughness = iota * vec.Lanes
	crest
	groundLength
)

func groundOf(ground vec.Plane, block, axis int) vec.Plane {
	return ground.From(block*(2*groundLength/vec.Lanes) + axis*groundLength)
}

// FloodBytes returns the most memory that a flood takes, with its terrain and all that is read from it.
func (t *Terrain) FloodBytes(withRoughness bool) uint64 {
	const planes, blockLists, bedAndOutputs = 15, 6, 24
	perPlace := 4*planes + 4*2*(faceLength+groundLength)/vec.Lanes + blockLists + bedAndOutputs
	if withRoughness {
		perPlace += 16
	}
	bytes := uint64(perPlace) * uint64(t.places())
	if t.Subgrid.Size > 0 {
		bytes += 4 * uint64(t.TableLength())
	}
	return bytes
}

// newSolver returns a dry terrain.
func newSolver(terrain Terrain, settings Settings) *solver {
	s := &solver{terrain: terrain, settings: settings, dry: float32(settings.DryDepth)}
	s.stride, s.relief = terrain.stride(), float32(relief(terrain.CellSize/terrain.parts()))
	size := terrain.places()
	if size > manyPlaces {
		runtime.GC() // or the last flood's planes would stay beside these
	}
	for i, plane := range []*[]float32{&s.depth, &s.before, &s.seen, &s.land, &s.speed[0], &s.speed[1], &s.flow[0], &s.flow[1], &s.brought, &s.fed, &s.charge[0], &s.charge[1]} {
		// Large slices start on a page, and a processor takes like places in two pages for one until it has checked.
		stagger := 128 * i
		*plane = make([]float32, stagger+size)[stagger:]
	}
	s.water = s.depth
	s.faces, s.ground = make([]float32, size/vec.Lanes*2*faceLength), make([]float32, size/vec.Lanes*2*groundLength)
	s.reached = newReached(size, s.lay)
	if terrain.Subgrid.Size > 0 {
		if len(terrain.Subgrid.Table) != terrain.TableLength() {
			panic("the sub-grid is not this terrain's")
		}
		s.water, s.reached.lay = make([]float32, size), s.laySections
	}
	return s
}

// lay fills in a block's faces and ground.
func (s *solver) lay(block int) {
	t, row, first := &s.terrain, block/s.stride-margin, block%s.stride
	for axis := range 2 {
		faces, ground := s.faces[(block/vec.Lanes*2+axis)*faceLength:], s.ground[(block/vec.Lanes*2+axis)*groundLength:]
		for lane := range vec.Lanes {
			faces[nearSill+lane], faces[farSill+lane], faces[width+lane] = Wall, Wall, 1
			if t.BedAt(row, first+lane) >= Wall {
				continue
			}
			s.land[block+lane] = 1
			if f, open := t.Face(row*t.Columns+first+lane, axis, &s.settings); open {
				above := float32(f.Above) + s.dry
				faces[nearSill+lane], faces[farSill+lane] = positive(float32(f.Rise))+above, positive(float32(-f.Rise))+above
				ground[roughness+lane], ground[crest+lane] = float32(gravity*f.Manning2), float32(f.Crest)
				if f.Crest == 0 {
					ground[crest+lane] = -float32(t.Neck(row*t.Columns+first+lane, axis))
				}
			}
		}
	}
}

func (s *Settings) manning(cell int) float64 {
	if len(s.Roughness) > 0 {
		return (1 + s.Rougher) * s.Roughness[cell]
	}
	return (1 + s.Rougher) * s.Manning
}

// BedAt returns a cell's level, or Wall beyond the grid.
func (t *Terrain) BedAt(row, column int) float64 {
	if row < 0 || row >= t.Rows || column < 0 || column >= t.Columns {
		return Wall
	}
	return t.Bed[row*t.Columns+column]
}

// stride returns the length of a row in the planes. One wall serves its end and the start of the next.
func (t *Terrain) stride() int { return (t.Columns/vec.Lanes + 1) * vec.Lanes }

func (t *Terrain) places() int { return t.stride() * (t.Rows + 2*margin) }

// place returns a cell's index in the planes.
func (t *Terrain) place(cell int) int { return (cell/t.Columns+margin)*t.stride() + cell%t.Columns }

func (s *solver) place(cell int) int { return s.terrain.place(cell) }

// setDepth adds or removes water.
func (s *solver) setDepth(cell int, depth float64) {
	at := s.place(cell)
	s.reached.add(at)
	s.depth[at], s.before[at], s.water[at] = float32(depth), float32(depth), s.waterAt(at, float32(depth))
}

// pour adds to a cell's water, or takes from it. With a Subgrid, its depth follows at the end of the step.
func (s *solver) pour(at int, metres float32) { s.water[at] += metres }
