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

	// Between whole surveys, a block is surveyed again once a depth has changed by this share, or by so many metres.
	changedShare, mostChange = 0.03, 0.02
)

// room returns space for as many blocks as some. It holds until the next call.
func (s *solver) room(blocks []int32) []int32 {
	s.found = slices.Grow(s.found[:0], len(blocks))
	return s.found[:len(blocks)]
}

// stableStep finds where the water has spread, and returns the longest step that it
// allows, if some cell is about to be expected metres deep.
func (s *solver) stableStep(expected float64) float64 {
	s.reached.visitUnspread(s.wake)
	s.deepest = max(s.noteDepths(s.reached.list()), float32(expected), shallowestWave)
	wave := math.Sqrt(gravity * float64(s.deepest))
	return s.settings.Alpha * s.terrain.CellSize / max(wave, float64(s.fastest))
}

// noteDepths returns the greatest.
func (s *solver) noteDepths(blocks []int32) float32 {
	depth, seen, deepest := vec.Over(s.depth), vec.Over(s.seen), vec.Of(0)
	for _, block := range blocks {
		at := int(block)
		here := depth.Load(at)
		deepest = vec.Larger(deepest, here)
		seen.Store(at, here)
	}
	return vec.Largest(deepest)
}

// markChanges marks the blocks that own a face of a cell whose depth has changed.
func (s *solver) markChanges(blocks []int32) {
	for _, block := range s.findChanged(blocks, s.room(blocks)) {
		s.wake(int(block))
		s.reached.marked.add(int(block))
		s.reached.marked.add(int(block) - 1)
		s.reached.marked.add(int(block) - s.stride)
	}
}

func (s *solver) findChanged(blocks, room []int32) []int32 {
	depth, seen, count := vec.Over(s.depth), vec.Over(s.seen), 0
	// A cell that has not woken its neighbours must be noticed before a face of it is wet.
	share, least, most, unsigned := vec.Of(changedShare), vec.Of(s.dry/4), vec.Of(mostChange), vec.Word(1<<31-1)
	for i := 0; i < len(blocks) && uint(count) < uint(len(room)); i++ {
		at := int(blocks[i])
		here, was := depth.Load(at), seen.Load(at)
		change := here.Sub(was).ToBits().And(unsigned).BitsToFloat32()
		if vec.Any(change.Greater(most).Or(change.Greater(least).And(change.Greater(was.Mul(share))))) {
			seen.Store(at, here)
			room[count] = blocks[i]
			count++
		}
	}
	return room[:count]
}

// survey prepares some blocks for steps of s.dt, and returns those that have a wet face. A face that is
// dry now stays closed until its next survey.
func (s *solver) survey(blocks []int32) (open []int32) {
	if s.terrain.Subgrid.Size > 0 {
		s.findSections(blocks, eastward, 1)
		s.findSections(blocks, southward, s.stride)
		open = s.findOpen(blocks, s.room(blocks))
	} else {
		open = s.findOpen(blocks, s.room(blocks))
		s.findRelief(open, eastward, 1)
		s.findRelief(open, southward, s.stride)
	}
	s.findFriction(open, eastward, 1, s.stride)
	s.findFriction(open, southward, s.stride, 1)
	return open
}

func (s *solver) findOpen(blocks, room []int32) []int32 {
	depth, east, south := vec.Over(s.depth), vec.Over(s.speed[eastward]), vec.Over(s.speed[southward])
	below, faces, zero, count := depth.From(s.stride), vec.Over(s.faces), vec.Of(0), 0
	for i := 0; i < len(blocks) && uint(count) < uint(len(room)); i++ {
		at := int(blocks[i])
		here := depth.Load(at)
		wet := faceOf(faces, at, eastward).wet(here, depth.Load(at+1)).Or(faceOf(faces, at, southward).wet(here, below.Load(at)))
		// A block that has just dried takes one more round, which stops its water.
		if vec.Any(wet.Or(east.Load(at).NotEqual(zero)).Or(south.Load(at).NotEqual(zero))) {
			room[count] = blocks[i]
			count++
		}
	}
	return room[:count]
}

func (f face) wet(near, far vec.F) vec.Mask {
	return near.Greater(f.Load(nearSill)).Or(far.Greater(f.Load(farSill)))
}

// findRelief starts each face's drag as its g·n², eased by the step in its bed.
func (s *solver) findRelief(open []int32, axis, ahead int) {
	depth, faces, ground, dry, one := vec.Over(s.depth), vec.Over(s.faces), vec.Over(s.ground), vec.Of(s.dry), vec.Of(1)
	for _, block := range open {
		at := int(block)
		f, g := faceOf(faces, at, axis), groundOf(ground, at, axis)
		f.Store(drag, g.Load(roughness).Mul(eased(f.shallowness(depth.Load(at), depth.Load(at+ahead), dry), g.Load(relief), one)))
	}
}

// shallowness returns the depth over the face's higher bed, as a share of the deeper cell's.
func (f face) shallowness(near, far, dry vec.F) vec.F {
	return vec.Larger(vec.Larger(near.Sub(f.Load(nearSill)).Add(dry), dry), far.Sub(f.Load(farSill)).Add(dry)).Div(vec.Larger(vec.Larger(near, dry), far))
}

// eased returns the share of its friction that is left to a face. See Face.
func eased(r, relief, one vec.F) vec.F { return one.Sub(relief.Mul(one.Sub(r.Mul(r).Mul(r)))) }

// findFriction fills in the open faces of one axis, on which the next cell is ahead and the
// one beside it aside. It also notes the fastest wave, and the deepest water that was kept waiting.
func (s *solver) findFriction(open []int32, axis, ahead, aside int) {
	depth, speeds, cross := vec.Over(s.depth), vec.Over(s.speed[axis]), vec.Over(s.speed[1-axis])
	faces, ground, crossFlow, turning := vec.Over(s.faces), vec.Over(s.ground), vec.Over(s.flow[1-axis]), float32(s.settings.Turning)
	step, perCell := vec.Of(float32(s.dt)), vec.Of(float32(s.dt/s.terrain.CellSize))
	zero, one, floor, closed := vec.Of(0), vec.Of(1), vec.Of(thinnest), vec.Word(infinity).BitsToFloat32()
	fastest, waiting := zero, zero
	for _, block := range open {
		at := int(block)
		f, staircase := faceOf(faces, at, axis), groundOf(ground, at, axis).Load(crest)
		near, far := depth.Load(at).Sub(f.Load(nearSill)), depth.Load(at+ahead).Sub(f.Load(farSill))
		h, fall := vec.Larger(vec.Larger(near, floor), far), near.Sub(far)
		drop := fall.Abs()
		friction := f.Load(drag).Mul(step).Div(vec.CubeRoot(h))
		k, wet, last := friction, h.Greater(floor), speeds.Load(at)
		moving := last.NotEqual(zero)
		if vec.Any(staircase.Greater(zero)) {
			approach := h.Add(vec.Select(vec.Select(moving, last, fall).Greater(zero), f.Load(nearSill), f.Load(farSill)))
			// The water over the crest is as deep as that beyond it, but no less than two thirds of the head.
			spent := vec.Smaller(vec.Larger(drop, floor), h.Mul(vec.Of(1.0/3)))
			over := h.Sub(spent)
			slower, faster := over.Div(approach), h.Div(over)
			gained := vec.Smaller(one.Sub(slower.Mul(slower)), one.Sub(h.Div(approach)).Mul(vec.Of(4)))
			weir := gained.Mul(faster).Mul(faster).Mul(h).Div(spent.Add(spent))
			k = vec.Larger(k, vec.Larger(weir, one).Mul(vec.Larger(drop, floor)).Mul(staircase).Mul(perCell))
		}
		if resting := vec.Select(moving, zero, vec.Keep(wet, h)); vec.Any(resting.Greater(zero)) {
			waiting = vec.Larger(waiting, vec.Smaller(resting, drop))
			// A step finds friction from the last speed, so water at rest would get none, and shoot down
			// a hillside. It starts instead at about the speed that it will have after one step.
			free := fall.Mul(perCell).Mul(vec.Of(gravity))
			last = vec.Select(moving, last, vec.Keep(wet, free.Div(one.Add(k.Mul(free.Abs()).Div(h).Sqrt()))))
			speeds.Store(at, last)
		}
		speed := vec.Magnitude(last)
		a, b, c, d := cross.Load(at), cross.Load(at+ahead), cross.Load(at-aside), cross.Load(at+ahead-aside)
		sideways := a.Add(b).Add(c.Add(d)).Mul(vec.Of(0.25))
		if turning != 0 {
			qa, qb := vec.Magnitude(crossFlow.Load(at)), vec.Magnitude(crossFlow.Load(at+ahead))
			qc, qd := vec.Magnitude(crossFlow.Load(at-aside)), vec.Magnitude(crossFlow.Load(at+ahead-aside))
			byFlow := a.Mul(qa).Add(b.Mul(qb)).Add(c.Mul(qc).Add(d.Mul(qd))).Div(qa.Add(qb).Add(qc.Add(qd)).Add(floor))
			sideways = sideways.Add(byFlow.Sub(sideways).Mul(vec.Of(turning)))
		}
		excess := speed.Mul(speed).Add(sideways.Mul(sideways)).Sqrt().Sub(speed)
		f.Store(drag, k)
		f.Store(crossDrag, vec.Select(wet, excess.Mul(friction).Add(floor), closed))
		fastest = vec.Larger(fastest, h.Mul(vec.Of(gravity)).Sqrt().Add(speed.Mul(vec.Of(carried))))
	}
	s.fastest, s.waiting = max(s.fastest, vec.Largest(fastest)), max(s.waiting, vec.Largest(waiting))
}
