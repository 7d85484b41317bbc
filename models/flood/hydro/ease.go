package hydro

// The scheme carries no momentum in. So the water of an inflow that leaps piles up where it enters, until that
// has set it moving, and the pile stays in a flood that is read at its highest. Such an inflow is eased:
// it is cut into equal parts, each of which comes a little later than the last. That keeps its volume.
const (
	// The parts are spread over easePerMetre seconds for each of a cell's side, up to longestEase. On larger cells, friction leaves no pile.
	easedParts, easePerMetre, longestEase = 32, 16, 300
	// An inflow may rise by harmlessRise of its peak in that time, and no faster by harmlessLeap. Its pile is then lower than the peak's own water.
	harmlessRise, harmlessLeap = 0.5, 0.125
)

// An easedFlow is an inflow's in one flood.
type easedFlow struct {
	flow          Series
	size, seconds float64 // it has no seconds unless it leaps
	// start is its first flow, if that is its only leap. Only that much is eased, since averaging it all would blunt a sharp peak.
	start float64
}

func ease(r *River, flow Series, size float64) easedFlow {
	e, seconds := easedFlow{flow: flow, size: size}, min(easePerMetre*r.Terrain.CellSize, longestEase)
	var peak, rise, leap float64
	for _, p := range flow {
		now, justBefore := e.asWritten(p.Seconds), max(p.Seconds-float64(seconds*(harmlessLeap/harmlessRise)), 0)
		peak, rise, leap = max(peak, now), max(rise, now-e.asWritten(p.Seconds-seconds)), max(leap, now-e.asWritten(justBefore))
	}
	if rise > harmlessRise*peak || leap > harmlessLeap*peak {
		e.seconds = seconds
	} else if start := e.asWritten(0); start > harmlessLeap*peak {
		e.seconds, e.start = seconds, start
	}
	return e
}

func (e easedFlow) asWritten(seconds float64) float64 {
	if seconds < 0 {
		return 0
	}
	return e.flow.At(seconds, e.size)
}

func (e easedFlow) at(seconds float64) (flow float64) {
	if e.seconds == 0 {
		return e.asWritten(seconds)
	}
	if e.start > 0 {
		return e.asWritten(seconds) - float64(e.start*max(1-seconds/e.seconds, 0))
	}
	for part := range easedParts {
		flow += e.asWritten(seconds - float64(e.seconds*float64(part)/easedParts))
	}
	return flow / easedParts
}
