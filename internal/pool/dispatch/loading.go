package dispatch

import (
	"math"
	"slices"
)

// A load is an agent fetching or compiling what a job needs. Its leases of that job
// then stand aside, and leave its slots to other jobs. It gets no more of them meanwhile.
type load struct {
	work  *work
	since float64
}

// loadingSince returns when the agent began to load a job, or never.
func (a *agent) loadingSince(w *work) float64 {
	for _, l := range a.loads {
		if l.work == w {
			return l.since
		}
	}
	return never
}

func (l *lease) standsAside() bool {
	return len(l.agent.loads) > 0 && l.agent.loadingSince(l.task.work) != never
}

func (d *Dispatcher) beginLoad(a *agent, w *work) {
	if a.loadingSince(w) == never {
		a.loads = append(a.loads, load{w, d.now})
	}
}

// endLoad notes that the agent has had what the job needs for some seconds.
func (d *Dispatcher) endLoad(a *agent, w *work, ago float64) {
	since := a.loadingSince(w)
	if since == never {
		return
	}
	a.forgetLoad(w)
	seconds := max(d.now-ago-since, 0)
	w.usualLoad.add(seconds)
	w.crew.noteLoaded(a, seconds)
	for _, l := range a.held {
		if l.task.work == w {
			d.excuse(l, seconds)
		}
	}
}

func (a *agent) forgetLoad(w *work) {
	a.loads = slices.DeleteFunc(a.loads, func(l load) bool { return l.work == w })
}

// loadLeft returns how much longer the agent should need until it has what the job needs.
func (d *Dispatcher) loadLeft(a *agent, w *work) float64 {
	switch since := a.loadingSince(w); {
	case since != never:
		return w.usualLoad.left(d.now - since)
	case w.crew.mustLoad(a):
		seconds := w.usualLoad.seconds
		for _, ahead := range a.loads {
			seconds += max(ahead.work.usualLoad.left(d.now-ahead.since), w.usualLoad.seconds)
		}
		return seconds
	}
	return 0
}

// isReadyFor reports whether the agent should be sent a lease of the job now. It downloads for one
// job at a time, since two downloads at once would both end as late as the second does in turn.
func (a *agent) isReadyFor(w *work) bool {
	return (len(a.loads) == 0 || a.loadingSince(w) == never && !w.crew.mustLoad(a)) && a.hasMemoryFor(w)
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
