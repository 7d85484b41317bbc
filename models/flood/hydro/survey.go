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

	// Between whole surveys, a block is surveyed again once a depth has changed by this share, or by so many metres.
	changedShare, mostChange = 0.04, 0.03
)

// room returns space for as many blocks as some. It holds until the next call.
func (s *solver) room(blocks []int32) []int32 {
	s.found = slices.Grow(s.found[:0], len(blocks))
	return s.found[:len(blocks)]
}

// stableStep finds where the water has spread, and returns the longest step that it allows, if some cell is
// about to be expected metres deep, and waves may be slowed to a share of those in the deepest.
func (s *solver) stableStep(expected, slowed float64) float64 {
	s.reached.visitUnspread(s.wake)
	s.carrySpeeds(s.reached.list())
	wave := gravity * max(slowed*slowed*float64(s.noteDepths(s.reached.list())), expected, shallowestWave)
	s.slowest = float32(wave)
	if slowed == 1 && s.terrain.Subgrid.Size == 0 { // no face is then stiffer than the deepest water, but that may rise
		s.slowest = runaway * runaway
	}
	return s.settings.Alpha * s.terrain.CellSize / max(math.Sqrt(wave), float64(s.fastest))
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
		if !s.reached.spread.has(int(block)) {
			s.wake(int(block))
		}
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
// dry now stays closed until its next survey. See limitSpeeds for what is followed.
func (s *solver) survey(blocks []int32, followed float32) (open []int32) {
	if s.terrain.Subgrid.Size > 0 {
		s.findSections(blocks, eastward, 1)
		s.findSections(blocks, southward, s.stride)
		open = s.findOpen(blocks, s.room(blocks))
	} else {
		open = s.findOpen(blocks, s.room(blocks))
		s.findRelief(open, eastward, 1)
		s.findRelief(open, southward, s.stride)
	}
	s.limitSpeeds(open, eastward, 1, s.stride, followed)
	s.limitSpeeds(open, southward, s.stride, 1, followed)
	s.findFriction(open, eastward, 1, s.stride)
	s.findFriction(open, southward, s.stride, 1)
	return open
}

// findOpen returns the blocks that have a wet face. It closes the others, which a band may still be stepping.
func (s *solver) findOpen(blocks, room []int32) []int32 {
	depth, east, south := vec.Over(s.depth), vec.Over(s.speed[eastward]), vec.Over(s.speed[southward])
	below, faces, zero, closed, count := depth.From(s.stride), vec.Over(s.faces), vec.Of(0), vec.Word(infinity).BitsToFloat32(), 0
	for i := 0; i < len(blocks) && uint(count) < uint(len(room)); i++ {
		at := int(blocks[i])
		here, toEast, toSouth := depth.Load(at), faceOf(faces, at, eastward), faceOf(faces, at, southward)
		wet := toEast.wet(here, depth.Load(at+1)).Or(toSouth.wet(here, below.Load(at)))
		// A block that has just dried takes one more round, which stops its water.
		if vec.Any(wet.Or(east.Load(at).NotEqual(zero)).Or(south.Load(at).NotEqual(zero))) {
			room[count] = blocks[i]
			count++
		} else {
			toEast.Store(crossDrag, closed)
			toSouth.Store(crossDrag, closed)
		}
	}
	return room[:count]
}

func (f face) wet(near, far vec.F) vec.Mask {
	return near.Greater(f.Load(nearSill)).Or(far.Greater(f.Load(farSill)))
}
