package hydro

const (
	// mostSteps between surveys make them a tenth of the work.
	mostSteps = 32
	// fewestSurveys in a flood let it follow its series.
	fewestSurveys = 400

	// The pace slows if water had stood this many metres deep at a closed face,
	// or if the stable step had shrunk by this share.
	longestWait, mostShrinking = 0.1, 0.03
)

// pace decides how many steps share a survey.
//
// Water crosses only the faces that were wet at the last survey, so a front gains at most
// a cell for each. With a fixed pace, the first wave down a dry channel is held back, piles
// up, and spills over banks that it should never reach. So the pace follows the water: a survey for
// nearly every step while a front is running, and few while a flood creeps or holds.
type pace struct {
	longest   float64 // seconds between surveys
	steps, dt float64
}

// next returns the number of steps of dt until the next survey.
func (p *pace) next(dt, waiting float64) int {
	late := max(waiting/longestWait, (p.dt/dt-1)/mostShrinking)
	p.steps, p.dt = max(min(p.steps/max(late, 0.01), p.steps+1, mostSteps, p.longest/dt), 1), dt
	return int(p.steps)
}

// seconds returns the time between the last two surveys.
func (p *pace) seconds() float64 { return p.steps * p.dt }
