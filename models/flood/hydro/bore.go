package hydro

import "github.com/tidepool-compute/tidepool/models/flood/vec"

// Nothing in the scheme spends a bore's energy, so a spike would ride on its front, as high as the cells and the step
// happen to make it, and stay in a flood that is read at its highest. So water that rises fast pushes back, as if it
// stood higher: von Neumann and Richtmyer's viscosity. Only a change feels that, so no steady flow does.

const (
	// A cell is in a bore if it rises by over leastBore, in metres, while the fastest wave crosses it.
	leastBore = 0.05
	// It pushes as if it were already as high as the rest of that rise will make it once its own wave has crossed it.
	// That is stable while α² + 2·α ≤ ½, so Alpha shrinks to this share of itself.
	boreStep = 0.3
	// Each change between the long step and the short one makes ripples several times as high, until they pass for
	// bores themselves. So the short steps last for at least boreSteps, and damp lesser changes too, by a share.
	boreSteps, lesserDamping = 32, 0.25
)

// bores is what a flood knows of them.
type bores struct {
	seen    bool // since the last whole survey
	running bool // at that survey, so that every step is shorter and damped
	until   int  // the step up to which they count as running
}

// planForBores starts a whole survey.
func (f *Flood) planForBores() {
	if f.bores.seen {
		f.bores.until = f.Steps + boreSteps
	}
	f.bores.running, f.bores.seen = f.Steps < f.bores.until, false
	if f.solver.settings.Alpha = f.river.Settings.Alpha; f.bores.running {
		f.solver.settings.Alpha *= boreStep
	}
}

// leastRise returns leastBore for one step.
func (s *solver) leastRise() float32 { return float32(leastBore * s.settings.Alpha) }

// dampBores gives some open blocks' faces the push of the last step's rise.
func (s *solver) dampBores(open []int32) {
	depth, before, faces := vec.Over(s.depth), vec.Over(s.before), vec.Over(s.faces)
	zero, least, reach := vec.Of(0), vec.Of(s.leastRise()), vec.Of(float32(s.terrain.CellSize/s.dt))
	lesser := vec.Of(lesserDamping)
	for axis, ahead := range [...]int{1, s.stride} {
		speeds := vec.Over(s.speed[axis])
		for _, block := range open {
			at := int(block)
			near, far, speed := depth.Load(at), depth.Load(at+ahead), speeds.Load(at)
			nearRise, farRise := near.Sub(before.Load(at)), far.Sub(before.Load(at+ahead))
			steep := vec.Larger(nearRise, least).Sub(vec.Larger(farRise, least))
			rise := steep.Add(nearRise.Sub(farRise).Sub(steep).Mul(lesser))
			stepsToCross := reach.Div(vec.Larger(vec.Larger(near, least), far).Mul(vec.Of(gravity)).Sqrt())
			pushed := rise.Mul(stepsToCross).Mul(faceOf(faces, at, axis).Load(push))
			speeds.Store(at, speed.Add(vec.Keep(speed.NotEqual(zero), pushed)))
		}
	}
}

// hasBore reports whether the last step showed one in some blocks.
func (s *solver) hasBore(blocks []int32) bool {
	depth, before, most := vec.Over(s.depth), vec.Over(s.before), vec.Of(0)
	for _, block := range blocks {
		most = vec.Larger(most, depth.Load(int(block)).Sub(before.Load(int(block))))
	}
	return vec.Largest(most) > s.leastRise()
}
