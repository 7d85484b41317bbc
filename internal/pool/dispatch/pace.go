package dispatch

import (
	"math"
	"time"
)

// The leader has one core for all votes and straggler checks, and a large fleet can offer more than that can take. Answers then
// queue and all leases seem late, so the checks would take ever more of the time that votes need. The leader is therefore told how long it works:
//
//   - It checks only in the time that votes leave.
//   - Each lease spends one vote of a budget, which fills as fast as the leader can count. While that is spent, no block
//     of any size is cut. So agents wait for work, and their answers never queue for long.
//   - While it is short of time or of votes, its blocks grow. They shrink only while it has time to spare.
//
// Its time is not its only limit. So it is also told when answers wait for long, whatever the cause. That shuts a gate:
// no block is cut, and no late lease is rescued, since all only seem late. journal/one-budget-of-votes.md and overload.md have the figures.

const (
	// Straggler checks may fill the leader's time up to fullShare, and always have leastShare of it.
	fullShare, leastShare = 0.8, 0.1
	// An idle leader is taken to manage flatOut times the votes that blocks are sized for, and a busy one at least leastRate times.
	flatOut, leastRate = 2, 1.0 / 8
	// The budget is budgetShare of what it can count, so that a queue drains. It holds at most budgetSeconds' worth.
	budgetShare, budgetSeconds = 0.95, 1
	// While it is short, blocks double in each doublingSeconds, up to mostDoublings times. That fades while votes take under spareShare
	// of its time. It does so only in shrinkShardTimes, or the leader would be behind again before it knew, but within longestShrink seconds.
	doublingSeconds, mostDoublings, spareShare, shrinkShardTimes, longestShrink = 3, 2, 0.7, 8, 60
	// However late a tick is, it catches up on at most longestStride seconds.
	longestStride = 0.02
	// All else goes by about the last paceWindow seconds.
	paceWindow = 1
)

// A pace sums up the leader's recent time, in seconds and answers that fade.
type pace struct {
	elapsed, onChecks, onAllElse, answers float64
	// planned is the votes a second that blocks are sized for, before their doublings.
	planned, doublings float64
	// budget is how many more leases may be sent before no block is cut.
	budget float64
	// stride is the time that this tick should do the work of. It grows only gradually: a late tick must not make the next one later.
	stride float64
	// steps counts the leases that have been looked at. The straggler check that is under way stops at stepLimit.
	steps, stepLimit float64
	// yields says that the last tick had no time for straggler checks.
	yields bool
	// overloaded says that votes alone take over fullShare, or that the leader is behind. Answers then queue in the gateways,
	// so a lease that is sent sooner ends no sooner.
	overloaded, behind bool
}

func newPace(votesPerSecond float64) pace {
	return pace{planned: votesPerSecond, budget: flatOut * votesPerSecond * budgetSeconds, stepLimit: never}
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

// SetBehind says whether most answers wait for long before they are counted.
func (d *Dispatcher) SetBehind(behind bool) { d.pace.behind = behind }

// Steps returns how many leases it has looked at, so that a simulator can charge for them.
func (d *Dispatcher) Steps() float64 { return d.pace.steps }

// pass lets some seconds go by, in a pool whose shards take about shardTime.
func (p *pace) pass(seconds, shardTime float64) {
	kept := math.Exp(-seconds / paceWindow)
	p.elapsed, p.onChecks, p.onAllElse = (p.elapsed+seconds)*kept, p.onChecks*kept, p.onAllElse*kept
	p.yields = p.behind || p.onChecks > max(fullShare*p.elapsed-p.onAllElse, leastShare*p.elapsed)
	p.overloaded = p.behind || p.onAllElse > fullShare*p.elapsed
	p.answers *= kept
	p.resize(seconds, shardTime)
	p.fillBudget(seconds)
	p.stride = min(seconds, 2*p.stride+latency)
	if p.onChecks+p.onAllElse > 0 {
		p.stride = min(p.stride, longestStride)
	}
}

func (p *pace) resize(seconds, shardTime float64) {
	if p.overloaded || p.isSpent() {
		p.doublings = min(p.doublings+seconds/doublingSeconds, mostDoublings)
	} else if p.onAllElse <= spareShare*p.elapsed {
		p.doublings *= math.Exp(-seconds / max(paceWindow, min(shrinkShardTimes*shardTime, longestShrink)))
	}
}

func (p *pace) fillBudget(seconds float64) {
	if p.elapsed > 0 {
		rate := budgetShare * p.capacity()
		p.budget = max(-rate*budgetSeconds, min(p.budget+rate*seconds, rate*budgetSeconds))
	}
}

// capacity returns how many votes a second the leader could count: those that it does, and what its idle time is worth.
// To divide them by its busy time would mistake fixed costs for those of votes, while they are few.
func (p *pace) capacity() float64 {
	busy := p.onAllElse + min(p.onChecks, leastShare*p.elapsed)
	return max((p.answers+flatOut*p.planned*max(p.elapsed-busy, 0))/max(p.elapsed, busy), leastRate*p.planned)
}

func (p *pace) isSpent() bool { return p.budget <= 0 || p.behind }

// isShort reports whether the leader has lately lacked time or votes.
func (p *pace) isShort() bool {
	const lately = 0.1 // doublings
	return p.overloaded || p.yields || p.doublings > lately
}

// growth returns how many times as large as planned the blocks should be.
func (p *pace) growth() float64 { return math.Exp2(p.doublings) }

// votesPerSecond returns the rate that blocks should be sized for now.
func (p *pace) votesPerSecond() float64 { return p.planned / p.growth() }

// spread returns how many times as large the agent's block may be. A block's shards spread over the
// slots, so it takes little longer for that. But it is harder to place near a job's end.
func (p *pace) spread(a *agent) float64 { return min(p.growth(), float64(a.Slots())) }
