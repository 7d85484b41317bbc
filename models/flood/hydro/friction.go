package hydro

import "github.com/tidepool-compute/tidepool/models/flood/vec"

const (
	// Waves of speed c in a current (u, v) are stable while 2c² + (|u| + |v|)·x ≤ x², where x is the cell ÷ the step.
	// Alpha stands for the 1/√2 in that, and 0.354 for the rest of the current's factor. [rippleDamping] needs a quarter more.
	carried = 0.44
	// A current breaks into roll waves unless waves outrun it by 1.054 times.
	outruns = 1.1
	// A step that is longer than a face's waves allow is made safe with this much to spare, as its water may rise.
	spare = 0.9
)

// findRelief starts the open faces of one axis, for findFriction to finish.
func (s *solver) findRelief(open []int32, axis, ahead int) {
	depth, speeds, faces, ground := vec.Over(s.depth), vec.Over(s.speed[axis]), vec.Over(s.faces), vec.Over(s.ground)
	zero, one, floor, dry := vec.Of(0), vec.Of(1), vec.Of(thinnest), vec.Of(s.dry)
	plain, perMetre := vec.Of(s.relief), vec.Of(float32(1/s.terrain.CellSize))
	for _, block := range open {
		at := int(block)
		f, g, near, far := faceOf(faces, at, axis), groundOf(ground, at, axis), depth.Load(at), depth.Load(at+ahead)
		staircase, weir := vec.Larger(g.Load(crest), zero), zero
		if vec.Any(staircase.Greater(zero)) {
			overNear, overFar, last := near.Sub(f.Load(nearSill)), far.Sub(f.Load(farSill)), speeds.Load(at)
			h, fall := vec.Larger(vec.Larger(overNear, floor), overFar), overNear.Sub(overFar)
			approach := h.Add(vec.Select(vec.Select(last.NotEqual(zero), last, fall).Greater(zero), f.Load(nearSill), f.Load(farSill)))
			drop := vec.Larger(fall.Abs(), floor)
			spent := spentOn(h, drop)
			weir = overCrest(h, spent, gained(h, h.Sub(spent), approach, one), one).Mul(drop).Mul(staircase).Mul(perMetre)
		}
		f.Store(drag, g.Load(roughness).Mul(eased(f.shallowness(near, far, dry), reliefOf(staircase, plain, one), one)))
		f.Store(weirDrag, weir)
		f.Store(stiffness, one)
	}
}

// spentOn returns how far water falls to a crest under a head. It stands there as
// high as that beyond it, but no less than two thirds of the head.
func spentOn(head, drop vec.F) vec.F { return vec.Smaller(drop, head.Mul(vec.Of(1.0/3))) }

// gained returns the share of its u² that water has gained in climbing a crest, on which it stands so deep.
func gained(head, over, approach, one vec.F) vec.F {
	slower := over.Div(approach)
	return vec.Smaller(one.Sub(slower.Mul(slower)), one.Sub(head.Div(approach)).Mul(vec.Of(4)))
}

// overCrest returns g·head ÷ u² for the most flow u·head that a weir passes, or else for critical flow.
func overCrest(head, spent, gained, one vec.F) vec.F {
	faster := head.Div(head.Sub(spent))
	return vec.Larger(gained.Mul(faster).Mul(faster).Mul(head).Div(spent.Add(spent)), one)
}

// shallowness returns the depth over the face's higher bed, as a share of the deeper cell's.
func (f face) shallowness(near, far, dry vec.F) vec.F {
	return vec.Larger(vec.Larger(near.Sub(f.Load(nearSill)).Add(dry), dry), far.Sub(f.Load(farSill)).Add(dry)).Div(vec.Larger(vec.Larger(near, dry), far))
}

// reliefOf returns a face's Face.Relief, given that of one on no crest.
func reliefOf(crest, plain, one vec.F) vec.F { return vec.Larger(vec.Smaller(crest, one), plain) }

// eased returns the share of its friction that is left to a face. See Face.
func eased(r, relief, one vec.F) vec.F { return one.Sub(relief.Mul(one.Sub(r.Mul(r).Mul(r)))) }

// findFriction fills in the open faces of one axis, on which the next cell is ahead and the
// one beside it aside. It also notes the fastest wave, and the deepest water that was kept waiting.
func (s *solver) findFriction(open []int32, axis, ahead, aside int) {
	depth, speeds, cross := vec.Over(s.depth), vec.Over(s.speed[axis]), vec.Over(s.speed[1-axis])
	faces, crossFlow, turning := vec.Over(s.faces), vec.Over(s.flow[1-axis]), float32(s.settings.Turning)
	step, perCell := vec.Of(float32(s.dt)), vec.Of(float32(s.dt/s.terrain.CellSize))
	zero, one, floor, closed := vec.Of(0), vec.Of(1), vec.Of(thinnest), vec.Word(infinity).BitsToFloat32()
	fastest, waiting := zero, zero
	slowest, limit := vec.Of(s.slowest), vec.Of(float32(spare*s.settings.Alpha*s.terrain.CellSize/s.dt))
	for _, block := range open {
		at := int(block)
		f := faceOf(faces, at, axis)
		near, far := depth.Load(at).Sub(f.Load(nearSill)), depth.Load(at+ahead).Sub(f.Load(farSill))
		h, fall := vec.Larger(vec.Larger(near, floor), far), near.Sub(far)
		friction := f.Load(drag).Mul(step).Div(vec.CubeRoot(h))
		k, wet, last := vec.Larger(friction, f.Load(weirDrag).Mul(step)), h.Greater(floor), speeds.Load(at)
		moving := last.NotEqual(zero)
		if resting := vec.Select(moving, zero, vec.Keep(wet, h)); vec.Any(resting.Greater(zero)) {
			waiting = vec.Larger(waiting, vec.Smaller(resting, fall.Abs()))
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
		// The face's waves have these speeds, squared: by nature, at the least, and at the most that this step allows.
		velocity, stiff := speed.Mul(speed).Add(sideways.Mul(sideways)), f.Load(stiffness)
		current := speed.Add(sideways.Abs()).Mul(vec.Larger(stiff, one)).Mul(vec.Of(carried))
		natural := h.Mul(stiff).Mul(vec.Of(gravity))
		least, most := vec.Smaller(natural, vec.Larger(slowest, velocity.Mul(vec.Of(outruns*outruns)))), limit.Mul(limit.Sub(current).Sub(current))
		light := vec.Smaller(natural, vec.Larger(least, most)).Div(natural) // 1 ÷ its inertia
		f.Store(push, light.Mul(perCell).Mul(vec.Of(gravity)))
		f.Store(drag, k.Mul(light))
		f.Store(crossDrag, vec.Select(wet, velocity.Sqrt().Sub(speed).Mul(friction).Mul(light).Add(floor), closed))
		fastest = vec.Larger(fastest, current.Add(current.Mul(current).Add(least).Sqrt()))
	}
	s.fastest, s.waiting = max(s.fastest, vec.Largest(fastest)), max(s.waiting, vec.Largest(waiting))
}
