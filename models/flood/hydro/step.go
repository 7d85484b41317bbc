package hydro

import "github.com/tidepool-compute/tidepool/models/flood/vec"

// step advances the water by the last survey's step. Nearly all of a flood's time is spent here.
func (s *solver) step() {
	s.moveFaces()
	s.moveDepths()
}

// moveFaces and moveDepths call nothing and cannot panic. Go's WebAssembly is much quicker so.
func (s *solver) moveFaces() {
	depth, east, south := vec.Over(s.depth), vec.Over(s.speed[eastward]), vec.Over(s.speed[southward])
	below, eastFlow, southFlow := depth.From(s.stride), vec.Over(s.flow[eastward]), vec.Over(s.flow[southward])
	push := vec.Of(float32(gravity * s.dt / s.terrain.CellSize))
	open := s.open
	for i := range open {
		b := &open[i]
		at := b.at
		here := depth.Load(at)
		f, next, last := &b.faces[eastward], depth.From(at).Load(1), east.Load(at)
		free := f.unchecked(last, here, next, push)
		eastDepth := f.upwind(free, here, next)
		toEast := f.resist(last, free, eastDepth)

		f, next, last = &b.faces[southward], below.Load(at), south.Load(at)
		free = f.unchecked(last, here, next, push)
		southDepth := f.upwind(free, here, next)
		toSouth := f.resist(last, free, southDepth)

		east.Store(at, toEast)
		eastFlow.Store(at, toEast.Mul(eastDepth))
		south.Store(at, toSouth)
		southFlow.Store(at, toSouth.Mul(southDepth))
	}
}

// unchecked returns the speed that the water would reach without friction.
func (f *face) unchecked(speed, near, far, push vec.F) vec.F {
	return speed.Sub(push.Mul(far.Sub(f.farSill).Sub(near.Sub(f.nearSill))))
}

// upwind returns the depth over the face, on the side that the water comes from.
func (f *face) upwind(speed, near, far vec.F) vec.F {
	forward := speed.Greater(vec.Of(0))
	sill := vec.Select(forward, f.nearSill, f.farSill)
	return vec.Larger(vec.Select(forward, near, far), sill).Sub(sill)
}

// resist returns the speed u that friction leaves of the free one:
//
//	u·(h + crossDrag + drag·|u|) = free·h
//
// It takes one step of Newton's method from the last speed. Simply using the last speed
// for |u|, as the papers do, makes a shallow flow alternate between too fast and too slow.
func (f *face) resist(last, free, h vec.F) vec.F {
	drag := f.drag.Mul(vec.Magnitude(last))
	return free.Mul(h).Add(drag.Mul(last)).Div(h.Add(drag.Add(drag).Add(f.crossDrag)))
}

func (s *solver) moveDepths() {
	depth, east, south := vec.Over(s.depth), vec.Over(s.flow[eastward]), vec.Over(s.flow[southward])
	perCell, stride := vec.Of(float32(s.dt/s.terrain.CellSize)), s.stride
	for _, block := range s.reached.blocks {
		at := int(block)
		lost := east.Load(at).Sub(east.Load(at - 1)).Add(south.Load(at).Sub(south.Load(at - stride)))
		depth.Store(at, depth.Load(at).Sub(lost.Mul(perCell)))
	}
}
