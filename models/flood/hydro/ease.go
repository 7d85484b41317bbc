package hydro

// The scheme carries no momentum in. So the water of an inflow that leaps piles up where it enters, until that
// has set it moving, and the pile stays in a flood that is read at its highest. Such an inflow is eased:
// it is cut into equal parts, each of which comes a little later than the last. That keeps its volume.
const (
	// The parts are spread over easePerMetre seconds for each of a cell's side, up to longestEase. On larger cells, friction leaves no pile.
	easedParts, easePerMetre, longestEase = 32, 16, 300
	// harmlessLeap is the share of its peak by which an inflow may rise in that time. Its pile is then lower than the peak's own water.
	harmlessLeap = 0.5
)

// An easedFlow is an inflow's in one flood.
type easedFlow struct {
	flow          Series
	size, seconds float64 // it has no seconds unless it leaps
}

func ease(r *River, flow Series, size float64) easedFlow {
	e, seconds := easedFlow{flow: flow, size: size}, min(easePerMetre*r.Terrain.CellSize, longestEase)
	var peak, leap float64
	for _, p := range flow {
		now := e.asWritten(p.Seconds)
		peak, leap = max(peak, now), max(leap, now-e.asWritten(p.Seconds-seconds))
	}
	if leap > harmlessLeap*peak {
		e.seconds = seconds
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
	for part := range easedParts {
		flow += e.asWritten(seconds - float64(e.seconds*float64(part)/easedParts))
	}
	return flow / easedParts
}
