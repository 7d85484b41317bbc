package hydro

import "github.com/tidepool-compute/tidepool/models/flood/vec"

// The steps know nothing of the head that it takes to speed water up, so friction alone would let a gap in a bank pass
// three times what it can. Bernoulli supplies the missing limit. Water that brings a speed b to a cell, and leaves it
// over a face under a depth h, has
//
//	speed² ≤ b² + 2g·drop,  and no more than the critical flow of the head h + b²/2g.
//
// A survey raises the face's drag until both hold. That covers any shape of narrowing, and needs no search for one.
//
// What water brings is the speed that it has paid for upstream, and not just that of the face before. Real water coasts
// across a side street or a deep spot, where the scheme's slows at once. Were it charged for each recovery, every bump
// would add to a roughness that already stands for it. See journal/flood-speeding-up.md.
//
// It is carried only carriedCells further at each whole survey, which is far slower than the water goes. So it is kept as a
// multiple of the square of the speed at which water arrives, and rises with a flood at once.
const (
	// Over coastingDepths times its depth, friction takes b² toward a free gain times the square of the water's own
	// speed. So uniform flow is well inside the limit, and a river rounds the corners of its cells for nothing.
	// A Subgrid's faces average such corners out.
	coastingDepths, freeOnCells, freeOnSubgrid = 150, 3, 2
	carriedCells                               = 2
	// A jet is spent in water that is far slower, so b² is at most mostBrought times the square of the speed at which water arrives.
	mostBrought = 32
	// leeway keeps a steady flow, in which b² may be just its speed's square, off the edges of the rules in limitSpeeds.
	leeway = 1.25
	// A charge holds until the next survey, so one that followed each wave would keep a river rocking by a centimetre.
	// The longer it will hold, the less of the way a survey moves it, down to calmShare. It is dropped below leastCharge.
	calmShare, leastCharge = 0.25, 1e-4

	// freeWeir is g·head ÷ u² for the critical flow u·head, which is 1.705·head^1.5.
	freeWeir = 27.0 / 8
)

func (s *solver) freeGain() float32 {
	if s.terrain.Subgrid.Size > 0 {
		return freeOnSubgrid
	}
	return freeOnCells
}

// leaving returns the square of the speed at which water leaves a block's cells along an axis.
func leaving(speeds vec.Plane, at, ahead int, zero vec.F) vec.F {
	speed := vec.Larger(vec.Larger(speeds.Load(at), zero), zero.Sub(speeds.Load(at-ahead)))
	return speed.Mul(speed)
}

// arriving is like leaving.
func arriving(speeds vec.Plane, at, ahead int, zero vec.F) vec.F {
	speed := vec.Larger(vec.Larger(speeds.Load(at-ahead), zero), zero.Sub(speeds.Load(at)))
	return speed.Mul(speed)
}

// headAndDrop returns the depth over the face on the side that the water comes from, and how far it falls. Both are positive.
func (f face) headAndDrop(forward vec.Mask, near, far vec.F) (h, drop vec.F) {
	near, far = near.Sub(f.Load(nearSill)), far.Sub(f.Load(farSill))
	h, floor := vec.Select(forward, near, far), vec.Of(1e-6)
	return vec.Larger(h, floor), vec.Larger(h.Sub(vec.Select(forward, far, near)), floor)
}

// carrySpeeds moves what the water brings on by carriedCells. It takes s.seen for room, so noteDepths must follow.
func (s *solver) carrySpeeds(blocks []int32) {
	passed := vec.Over(s.seen)
	for range carriedCells {
		s.findPassed(blocks, passed)
		s.sumPassed(blocks, passed, eastward, 1)
		s.sumPassed(blocks, passed, southward, s.stride)
		s.averageBrought(blocks)
	}
}

// findPassed finds the b² with which water leaves each cell, and clears s.brought.
func (s *solver) findPassed(blocks []int32, passed vec.Plane) {
	depth, brought, east, south := vec.Over(s.depth), vec.Over(s.brought), vec.Over(s.speed[eastward]), vec.Over(s.speed[southward])
	fed, zero, free, coasted := vec.Over(s.fed), vec.Of(0), vec.Of(s.freeGain()), vec.Of(float32(s.terrain.CellSize/coastingDepths))
	for _, block := range blocks {
		at := int(block)
		h, had := vec.Larger(depth.Load(at), zero), brought.Load(at).Mul(arriving(east, at, 1, zero).Add(arriving(south, at, s.stride, zero)).Add(fed.Load(at)))
		own := leaving(east, at, 1, zero).Add(leaving(south, at, s.stride, zero))
		kept := own.Mul(free).Add(vec.Keep(had.Greater(zero), had.Sub(own.Mul(free)).Mul(h).Div(h.Add(coasted))))
		passed.Store(at, vec.Larger(kept, own))
		brought.Store(at, zero)
	}
}

// sumPassed adds to s.brought each flow of an axis times its b². A crest has charged its water for the fall onto it, which counts too.
func (s *solver) sumPassed(blocks []int32, passed vec.Plane, axis, ahead int) {
	depth, brought, flows, faces, ground := vec.Over(s.depth), vec.Over(s.brought), vec.Over(s.flow[axis]), vec.Over(s.faces), vec.Over(s.ground)
	zero := vec.Of(0)
	for _, block := range blocks {
		at := int(block)
		flow, paid := flows.Load(at), zero
		if onCrest := groundOf(ground, at, axis).Load(crest).Greater(zero); vec.Any(onCrest) {
			h, drop := faceOf(faces, at, axis).headAndDrop(flow.Greater(zero), depth.Load(at), depth.Load(at+ahead))
			paid = vec.Keep(onCrest, spentOn(h, drop).Mul(vec.Of(2*gravity)))
		}
		brought.Store(at, brought.Load(at).Add(vec.Larger(zero.Sub(flow), zero).Mul(passed.Load(at+ahead).Add(paid))))
		brought.Store(at+ahead, brought.Load(at+ahead).Add(vec.Larger(flow, zero).Mul(passed.Load(at).Add(paid))))
	}
}

// averageBrought divides those sums by the flows. Water that comes by no face counts as uniform flow, at the speed of its [Source].
// If it has none, as when it rains, that is the cell's own speed, and a cell whose water is mostly such has no limit.
func (s *solver) averageBrought(blocks []int32) {
	brought, east, south := vec.Over(s.brought), vec.Over(s.speed[eastward]), vec.Over(s.speed[southward])
	eastFlow, southFlow, fed := vec.Over(s.flow[eastward]), vec.Over(s.flow[southward]), vec.Over(s.fed)
	zero, floor, free, most := vec.Of(0), vec.Of(thinnest), vec.Of(s.freeGain()), vec.Of(mostBrought)
	for _, block := range blocks {
		at := int(block)
		w, e, n, so := eastFlow.Load(at-1), eastFlow.Load(at), southFlow.Load(at-s.stride), southFlow.Load(at)
		in := vec.Larger(w, zero).Add(vec.Larger(zero.Sub(e), zero)).Add(vec.Larger(n, zero).Add(vec.Larger(zero.Sub(so), zero)))
		added := vec.Larger(e.Sub(w).Add(so.Sub(n)), zero)
		own := leaving(east, at, 1, zero).Add(leaving(south, at, s.stride, zero))
		isFed := fed.Load(at).Greater(zero)
		mean := brought.Load(at).Add(added.Mul(vec.Select(isFed, fed.Load(at), own)).Mul(free)).Div(in.Add(added).Add(floor))
		came := arriving(east, at, 1, zero).Add(arriving(south, at, s.stride, zero)).Add(fed.Load(at))
		brought.Store(at, vec.Keep(in.Greater(added).Or(isFed), vec.Smaller(mean.Div(came.Add(floor)), most)))
	}
}

// spareInNeck returns what more b² water has in a [Terrain.Neck]. Before it, the water had only that share of its speed,
// and what it had paid for beyond this grows with the speed's square, as if the channel were no narrower.
// Water that is still speeding up has nothing beyond it, and pays as it would anywhere.
func spareInNeck(paid, speed, neck vec.F) vec.F {
	share := neck.Mul(neck)
	return vec.Larger(paid.Div(share.Add(vec.Of(thinnest))).Sub(speed.Mul(speed)), vec.Of(0)).Mul(vec.Of(1).Sub(share))
}

// limitSpeeds raises the least drag of the open faces of one axis, where water leaves a cell faster than it has paid for.
//
// That drag is the one which would hold the present drop to the allowed speed. One that was found
// from the present speed would swing from survey to survey. Each face's charge moves toward it by the share that is followed.
func (s *solver) limitSpeeds(open []int32, axis, ahead, aside int, followed float32) {
	depth, brought, speeds, cross := vec.Over(s.depth), vec.Over(s.brought), vec.Over(s.speed[axis]), vec.Over(s.speed[1-axis])
	faces, ground, zero, one, floor, slack := vec.Over(s.faces), vec.Over(s.ground), vec.Of(0), vec.Of(1), vec.Of(thinnest), vec.Of(leeway)
	charges, fed := vec.Over(s.charge[axis]), vec.Over(s.fed)
	for _, block := range open {
		at := int(block)
		last := speeds.Load(at)
		forward := last.Greater(zero)
		paid := vec.Select(forward, brought.Load(at).Mul(arriving(speeds, at, ahead, zero).Add(arriving(cross, at, aside, zero)).Add(fed.Load(at))),
			brought.Load(at+ahead).Mul(arriving(speeds, at+ahead, ahead, zero).Add(arriving(cross, at+ahead, aside, zero)).Add(fed.Load(at+ahead))))
		if neck := zero.Sub(groundOf(ground, at, axis).Load(crest)); vec.Any(neck.Greater(zero)) {
			paid = paid.Add(vec.Keep(neck.Greater(zero), spareInNeck(paid, last, neck)))
		}
		along := vec.Select(forward, leaving(speeds, at, ahead, zero), leaving(speeds, at+ahead, ahead, zero)).Add(floor)
		across := vec.Select(forward, leaving(cross, at, aside, zero), leaving(cross, at+ahead, aside, zero))
		own := along.Add(across)
		gains := own.Mul(slack).Greater(paid).And(last.NotEqual(zero)).And(paid.Greater(zero))
		was := charges.Load(at)
		if !vec.Any(gains.Or(was.Greater(vec.Of(leastCharge)))) {
			continue
		}
		f, head := faceOf(faces, at, axis), paid.Mul(vec.Of(1/(2*gravity)))
		h, drop := f.headAndDrop(forward, depth.Load(at), depth.Load(at+ahead))
		// Each of these is the drop ÷ the head of an allowed speed. A wave's drop speeds water up in time, and not
		// along its way, so the second is held near what a steady flow would need.
		energy := one.Add(head.Div(h))
		choked := drop.Mul(vec.Of(2 * freeWeir)).Div(energy.Mul(energy).Mul(energy).Mul(h))
		drowned := vec.Smaller(drop.Div(head.Add(drop)), vec.Larger(one.Sub(paid.Div(own)), zero).Mul(slack))
		// The limit is on the whole velocity. No face is taken to have under half of its square, or the slower would be shut.
		staircase := one.Add(vec.Smaller(across.Div(along), one))
		if s.terrain.Subgrid.Size > 0 { // a crest's width already allows for its slant
			staircase = vec.Select(groundOf(ground, at, axis).Load(crest).Greater(zero), one, staircase)
		}
		charge := was.Add(vec.Keep(gains, staircase.Mul(vec.Larger(choked, drowned))).Sub(was).Mul(vec.Of(followed)))
		charges.Store(at, charge)
		f.Store(weirDrag, vec.Larger(f.Load(weirDrag), charge.Mul(h).Mul(vec.Of(float32(0.5/s.terrain.CellSize)))))
	}
}
