package dispatch

import (
	"math"
	"time"
)

// The leader has one core for all votes and straggler checks, and a large fleet can offer more than that can take. Agents then
// idle and all leases seem late, so the checks would take ever more of the time that votes need. The leader is therefore
// told how long it works. It checks only in the time that votes leave, and cuts larger blocks if they leave too little.

const (
	// Straggler checks may fill the leader's time up to fullShare, and always have leastShare of it.
	fullShare, leastShare = 0.8, 0.1
	// While all else alone takes over fullShare, blocks double in each doublingSeconds, up to mostDoublings times. Otherwise they shrink,
	// but slowly, or the leader would soon be behind again.
	doublingSeconds, halvingSeconds, mostDoublings = 3, 30, 2
	// However late a tick is, it catches up on at most longestStride seconds.
	longestStride = 0.02
	// It goes by about the last paceWindow seconds.
	paceWindow = 1
)

// A pace sums up the leader's recent time, in seconds that fade.
type pace struct {
	elapsed, onChecks, onAllElse float64
	doublings                    float64 // of blocks' sizes
	// stride is the time that this tick should do the work of. It grows only gradually: a late tick must not make the next one later.
	stride float64
	// steps counts the leases that have been looked at. The straggler check that is under way stops at stepLimit.
	steps, stepLimit float64
	// yields says that the last tick had no time for straggler checks. All ticks have had some for checkedFor seconds.
	yields     bool
	checkedFor float64
	// overloaded says that votes alone take over fullShare. Answers then queue in the gateways,
	// so a lease that is sent sooner ends no sooner.
	overloaded bool
}

// Spent says how long the leader has worked since the last call: in the last tick, and on all else.
// A dispatcher that is never told takes its time to be free.
func (d *Dispatcher) Spent(inTick, besides time.Duration) {
	switch p := &d.pace; {
	case !d.started:
	case p.yields:
		p.onAllElse += (inTick + besides).Seconds()
	default:
		p.onChecks, p.onAllElse = p.onChecks+inTick.Seconds(), p.onAllElse+besides.Seconds()
	}
}

// Steps returns how many leases it has looked at, so that a simulator can charge for them.
func (d *Dispatcher) Steps() float64 { return d.pace.steps }

// pass lets some seconds go by.
func (p *pace) pass(seconds float64) {
	kept := math.Exp(-seconds / paceWindow)
	p.elapsed, p.onChecks, p.onAllElse = (p.elapsed+seconds)*kept, p.onChecks*kept, p.onAllElse*kept
	p.yields = p.onChecks > max(fullShare*p.elapsed-p.onAllElse, leastShare*p.elapsed)
	if p.checkedFor += seconds; p.yields {
		p.checkedFor = 0
	}
	p.overloaded = p.onAllElse > fullShare*p.elapsed
	if p.overloaded {
		p.doublings = min(p.doublings+seconds/doublingSeconds, mostDoublings)
	} else {
		p.doublings = max(p.doublings-seconds/halvingSeconds, 0)
	}
	p.stride = min(seconds, 2*p.stride+latency)
	if p.onChecks+p.onAllElse > 0 {
		p.stride = min(p.stride, longestStride)
	}
}

// spread returns how many times as large the agent's block may be. A block's shards spread over the
// slots, so it takes little longer for that. But it is harder to place near a job's end.
func (p *pace) spread(a *agent) float64 { return min(math.Exp2(p.doublings), float64(a.slots)) }
