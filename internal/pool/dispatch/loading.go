package dispatch

import "math"

// An agent that fetches or compiles what a job needs is loading it. Its leases of that job then
// stand aside, and leave its slots to other jobs. It gets no more of them meanwhile.
// Only one load is followed at a time, and any other counts as running.

func (l *lease) standsAside() bool { return l.agent.loading != nil && l.agent.loading == l.task.work }

func (d *Dispatcher) beginLoad(a *agent, w *work) {
	if a.loading == nil {
		a.loading, a.loadingSince = w, d.now
	}
}

// endLoad notes that the agent has had what the job needs for some seconds.
func (d *Dispatcher) endLoad(a *agent, w *work, ago float64) {
	if a.loading != w {
		return
	}
	a.loading = nil
	seconds := max(d.now-ago-a.loadingSince, 0)
	w.usualLoad.add(seconds)
	w.crew.noteLoaded(a, seconds)
	for _, l := range a.held {
		if l.task.work == w {
			d.excuse(l, seconds)
		}
	}
}

// loadLeft returns how much longer the agent should need until it has what the job needs.
func (d *Dispatcher) loadLeft(a *agent, w *work) float64 {
	switch {
	case a.loading == w:
		return w.usualLoad.left(d.now - a.loadingSince)
	case !w.crew.mustLoad(a):
		return 0
	case a.loading != nil:
		return max(d.loadLeft(a, a.loading), w.usualLoad.seconds) + w.usualLoad.seconds
	}
	return w.usualLoad.seconds
}

// isReadyFor reports whether the agent should be sent a lease of the job now. It downloads for one
// job at a time, since two downloads at once would both end as late as the second does in turn.
func (a *agent) isReadyFor(w *work) bool {
	return (a.loading == nil || a.loading != w && !w.crew.mustLoad(a)) && a.hasMemoryFor(w)
}

// A usual is the geometric mean of how long some kind of wait has lately been.
type usual struct{ seconds, count float64 }

func (u *usual) add(seconds float64) {
	const gain = 0.05
	u.count++
	u.seconds = math.Pow(u.seconds, 1-max(gain, 1/u.count)) * math.Pow(max(seconds, latency), max(gain, 1/u.count))
}

// left returns how much longer such a wait should last. One that has outlasted the usual is often much longer.
func (u usual) left(waited float64) float64 {
	return max(u.seconds-waited, overdueFactor*(waited-u.seconds))
}
