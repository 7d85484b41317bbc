package hydro

import "github.com/tidepool-compute/tidepool/models/flood/vec"

// step advances the water by the last survey's step. Nearly all of a flood's time is spent here.
func (s *solver) step() {
	s.moveFaces()
	s.moveDepths()
}

func (s *solver) moveFaces() {
	depth, east, south := vec.Over(s.depth), vec.Over(s.speed[eastward]), vec.Over(s.speed[southward])
	below, eastFlow, southFlow := depth.From(s.stride), vec.Over(s.flow[eastward]), vec.Over(s.flow[southward])
	push := vec.Of(float32(gravity * s.dt / s.terrain.CellSize))
	open := s.open
	for i := range open {
		b := &open[i]
		at := b.at
		here := depth.Load(at)
		f, next := &b.faces[eastward], depth.From(at).Load(1)
		free := f.unchecked(east.Load(at), here, next, push)
		h := f.upwind(free, here, next)
		u := f.resist(free, h)
		east.Store(at, u)
		eastFlow.Store(at, u.Mul(h))

		f, next = &b.faces[southward], below.Load(at)
		free = f.unchecked(south.Load(at), here, next, push)
		h = f.upwind(free, here, next)
		u = f.resist(free, h)
		south.Store(at, u)
		southFlow.Store(at, u.Mul(h))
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

// resist returns the speed u that friction leaves of the free one. It is the root of
//
//	u·(h + 2·crossDrag + drag·|u|) = free·h
//
// in the form that loses no digits.
func (f *face) resist(free, h vec.F) vec.F {
	free = free.Mul(h)
	linear := h.Mul(vec.Of(0.5)).Add(f.crossDrag)
	return free.Div(linear.Add(linear.Mul(linear).Add(f.drag.Mul(free.Abs())).Sqrt()))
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
