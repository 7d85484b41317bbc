package hydro

import "github.com/tidepool-compute/tidepool/models/flood/vec"

// A step lets the current carry the depth of its start, at the speed of its middle. That half step of lag feeds the
// ripples that run across a current. If the current crosses a share U of a cell in a step, and a wave a share C, they
// grow by about U·C²/3 in each, however short it is. Friction calms them in shallow water and on large cells. In a
// long, deep channel they would grow to decimetres. So there a cell pushes as if a share of its last rise had come
// again. No steady flow feels that, and it fades with the square of the step. See journal/flood-ripples.md.

const (
	// rippleDamping is that share, for each U.
	rippleDamping = 0.2
	// A ripple has begun once two neighbours rise by leastRipple apart in a step, in metres. That is well
	// above a float's rounding, and so small that it cannot reach a centimetre before the next whole survey.
	leastRipple = 2e-5
)

// findRippling appends the open blocks in which a ripple has begun, and friction may be too weak to calm it.
func (s *solver) findRippling(open, rippling []int32) []int32 {
	depth, before, faces := vec.Over(s.depth), vec.Over(s.before), vec.Over(s.faces)
	perCell, least := vec.Of(float32(s.dt/s.terrain.CellSize)), vec.Of(leastRipple)
	for _, block := range open {
		at := int(block)
		here := depth.Load(at)
		for axis, ahead := range [...]int{1, s.stride} {
			f := faceOf(faces, at, axis)
			apart := here.Sub(before.Load(at)).Sub(depth.Load(at + ahead).Sub(before.Load(at + ahead)))
			// Growth and friction are both in proportion to the current, so that cancels.
			share := vec.Larger(here, f.Load(nearSill)).Sub(f.Load(nearSill)).Mul(perCell)
			if vec.Any(vec.Magnitude(apart).Greater(least).And(share.Mul(share).Mul(f.Load(push)).Greater(f.Load(drag)))) {
				rippling = append(rippling, block)
				break
			}
		}
	}
	return rippling
}

// dampRipples gives some blocks' faces the push of the last step's rise. A face at rest is left so, since it may be closed.
func (s *solver) dampRipples(blocks []int32) {
	depth, before, faces := vec.Over(s.depth), vec.Over(s.before), vec.Over(s.faces)
	east, south, stride := vec.Over(s.speed[eastward]), vec.Over(s.speed[southward]), s.stride
	perSpeed, zero, unsigned := vec.Of(float32(rippleDamping*s.dt/s.terrain.CellSize)), vec.Of(0), vec.Word(1<<31-1)
	for _, block := range blocks {
		at := int(block)
		u, v, rise := east.Load(at), south.Load(at), depth.Load(at).Sub(before.Load(at))
		share := u.ToBits().And(unsigned).BitsToFloat32().Add(v.ToBits().And(unsigned).BitsToFloat32()).Mul(perSpeed)
		toEast := rise.Sub(depth.Load(at + 1).Sub(before.Load(at + 1))).Mul(share).Mul(faceOf(faces, at, eastward).Load(push))
		east.Store(at, u.Add(vec.Keep(u.NotEqual(zero), toEast)))
		toSouth := rise.Sub(depth.Load(at + stride).Sub(before.Load(at + stride))).Mul(share).Mul(faceOf(faces, at, southward).Load(push))
		south.Store(at, v.Add(vec.Keep(v.NotEqual(zero), toSouth)))
	}
}
