package hydro

const (
	// mostSteps between whole surveys make them a fortieth of the work.
	mostSteps = 128

	// The pace slows if water had stood this many metres deep at a closed face,
	// or if the stable step had shrunk by this share.
	longestWait, mostShrinking = 0.1, 0.03
	// The step is found again once a wave is faster than it allows by outrun, which takes the usual
	// Alpha to 1/√2. A pass is cut short if one might be faster by brieflyOutrun at its end.
	outrun, brieflyOutrun = 1.01, 1.05
)

// pace decides how many steps share a survey.
//
// A whole survey sets the time step, so it comes more often while that is shrinking.
//
// Water crosses only the faces that were wet at their last survey, so a front gains at most
// a cell for each. With a fixed pace, the first wave down a dry channel is held back, piles
// up, and spills over banks that it should never reach. So the blocks whose depths have changed are
// surveyed in between: at every step while a front is running, and once in a pass while a flood creeps or holds.
type pace struct {
	steps, dt float64
	front     int // steps between surveys of the changes
	// The fastest wave, what it gained in each step of the last pass, and the most that the step allows.
	wave, gain, allowed float64
}

// next returns the number of steps of dt until the next whole survey. They are stable for waves up to a speed.
func (p *pace) next(dt, stable float64) int {
	p.allowed = stable
	late := (p.dt/dt - 1) / mostShrinking
	p.steps, p.dt = max(min(p.steps/max(late, 0.01), p.steps+1, mostSteps), 1), dt
	return int(p.steps)
}

// restart goes back to the pace of a flood's first step. The coming pass is the last of its survey.
func (p *pace) restart() { p.steps, p.front, p.allowed = 0, 1, -1 }

// pass returns the number of steps in the next pass, or zero if a wave has outrun the step.
func (p *pace) pass() int {
	if !(p.wave <= outrun*p.allowed) {
		return 0
	}
	return int(max(min((brieflyOutrun*p.allowed-p.wave)/max(p.gain, thinnest), stepsPerPass), 1))
}

// follow takes the fastest wave after a pass of some steps, and the deepest water that was kept waiting in it.
func (p *pace) follow(steps int, wave float64, waiting float32) {
	p.wave, p.gain = wave, (wave-p.wave)/float64(steps)
	if waiting < longestWait/2 {
		p.front = min(2*p.front, stepsPerPass)
	}
	for ; waiting > longestWait && p.front > 1; waiting /= 2 {
		p.front /= 2
	}
}

// seconds returns the time between the last two whole surveys.
func (p *pace) seconds() float64 { return p.steps * p.dt }
