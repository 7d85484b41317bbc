package hydro

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

const (
	// shallowestWave bounds the time step while the grid is nearly dry.
	shallowestWave = 0.3048
	// thinnest keeps the cube root of a dry face finite.
	thinnest = 1e-12
	// infinity is the bits of the drag that closes a face.
	infinity = 0x7f800000
	// carried is how much of the water's speed counts toward a wave's. With 0.4, fast rivers are unstable.
	carried = 0.7
)

// The axes of a cell's two faces.
const (
	eastward = iota
	southward
)

// openBlock is a block with a wet face, and all that the steps need to know of it.
type openBlock struct {
	faces [2]face
	at    int
}

// face is four faces, as a survey found them.
type face struct {
	// The water must stand this deep in the near and in the far cell to cross.
	nearSill, farSill vec.F
	// Friction over one step is (drag·|u| + crossDrag)·u ÷ h.
	drag, crossDrag vec.F
}

// stableStep finds where the water has spread, and returns the longest step that it
// allows, if some cell is about to be expected metres deep.
func (s *solver) stableStep(expected float64) float64 {
	depth, wakeAbove := vec.Over(s.depth), vec.Over(s.reached.wakeAbove)
	deepest := vec.Of(float32(max(expected, shallowestWave)))
	for _, at := range s.reached.list() {
		here := depth.Load(int(at))
		deepest = vec.Larger(deepest, here)
		if vec.Any(here.Greater(wakeAbove.Load(int(at)))) {
			s.reached.wake(int(at), s.stride, s.depth)
		}
	}
	wave := math.Sqrt(gravity * float64(vec.Largest(deepest)))
	return s.alpha * s.terrain.CellSize / max(wave, float64(s.fastest))
}

// survey prepares the steps of dt that follow a call of stableStep. A face that is
// dry now stays closed until the next survey.
func (s *solver) survey(dt float64) {
	s.dt = dt
	s.findOpen()
	s.fastest, s.waiting = 0, 0
	s.findFriction(eastward, 1, s.stride)
	s.findFriction(southward, s.stride, 1)
}

func (s *solver) findOpen() {
	blocks := s.reached.list()
	open, count := slices.Grow(s.open[:0], len(blocks))[:len(blocks)], 0
	depth, east, south := vec.Over(s.depth), vec.Over(s.speed[eastward]), vec.Over(s.speed[southward])
	below, eastRise, southRise := depth.From(s.stride), vec.Over(s.eastRise), vec.Over(s.southRise)
	dry, zero := vec.Of(s.dry), vec.Of(0)
	for _, block := range blocks {
		at, b := int(block), &open[count]
		b.at = at
		b.faces[eastward].setSills(eastRise.Load(at), dry)
		b.faces[southward].setSills(southRise.Load(at), dry)
		here := depth.Load(at)
		wet := b.faces[eastward].wet(here, depth.Load(at+1)).Or(b.faces[southward].wet(here, below.Load(at)))
		// A block that has just dried takes one more round, which stops its water.
		if vec.Any(wet.Or(east.Load(at).NotEqual(zero)).Or(south.Load(at).NotEqual(zero))) {
			count++
		}
	}
	s.open = open[:count]
}

func (f *face) setSills(bedRise, dry vec.F) {
	near := vec.Larger(bedRise, vec.Of(0)).Add(dry)
	f.nearSill, f.farSill = near, vec.Select(bedRise.Greater(vec.Of(Wall/2)), bedRise, near.Sub(bedRise))
}

func (f *face) wet(near, far vec.F) vec.Mask {
	return near.Greater(f.nearSill).Or(far.Greater(f.farSill))
}

// findFriction fills in the open faces of one axis, on which the next cell is ahead and the
// one beside it aside. It also notes the fastest wave, and the deepest water that was kept waiting.
func (s *solver) findFriction(axis, ahead, aside int) {
	depth, drag, speeds, cross := vec.Over(s.depth), vec.Over(s.drag), vec.Over(s.speed[axis]), vec.Over(s.speed[1-axis])
	step, push := vec.Of(float32(s.dt)), vec.Of(float32(-gravity*s.dt/s.terrain.CellSize))
	floor, fastest := vec.Of(thinnest), vec.Of(0)
	open, waiting, closed := s.open, vec.Of(0), vec.Word(infinity).BitsToFloat32()
	for i := range open {
		at, f := open[i].at, &open[i].faces[axis&1]
		near, far := depth.Load(at).Sub(f.nearSill), depth.Load(at+ahead).Sub(f.farSill)
		h := vec.Larger(vec.Larger(near, floor), far)
		k := drag.Load(at).Add(drag.Load(at + ahead)).Mul(step).Div(vec.CubeRoot(h))
		wet, rise, last := h.Greater(floor), far.Sub(near), speeds.Load(at)
		moving := last.NotEqual(vec.Of(0))
		waiting = vec.Larger(waiting, vec.Select(moving, waiting, vec.Smaller(h, rise.Abs())))
		// A step finds friction from the last speed, so water at rest would get none, and shoot down
		// a hillside. It starts instead at about the speed that it will have after one step.
		free := push.Mul(rise)
		last = vec.Select(moving, last, vec.Keep(wet, free.Div(vec.Of(1).Add(k.Mul(free.Abs()).Div(h).Sqrt()))))
		speeds.Store(at, last)
		speed := vec.Magnitude(last)
		sideways := cross.Load(at).Add(cross.Load(at + ahead)).Add(cross.Load(at - aside).Add(cross.Load(at + ahead - aside))).Mul(vec.Of(0.25))
		excess := speed.Mul(speed).Add(sideways.Mul(sideways)).Sqrt().Sub(speed)
		f.drag, f.crossDrag = k, vec.Select(wet, excess.Mul(k).Add(floor), closed)
		fastest = vec.Larger(fastest, h.Mul(vec.Of(gravity)).Sqrt().Add(speed.Mul(vec.Of(carried))))
	}
	s.fastest, s.waiting = max(s.fastest, vec.Largest(fastest)), max(s.waiting, vec.Largest(waiting))
}
