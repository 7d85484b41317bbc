package dispatch

import (
	"math"
	"time"
)

// The leader has one core for all votes and patrols, and a large fleet can offer more than that can take. Agents then
// idle and all leases seem late, so patrols would take ever more of the time that votes need. The leader is therefore
// told how long it works. It patrols only in the time that votes leave, and cuts larger blocks if they leave too little.

const (
	// Blocks grow once the votes on single shards would take voteShare of the leader's time.
	voteShare = 0.6
	// Patrols may fill its time up to fullShare, and always have leastShare of it.
	fullShare, leastShare = 0.8, 0.1
	// However late a tick is, it catches up on at most longestStride seconds.
	longestStride = 0.02
	// It goes by about the last paceWindow seconds. Fewer than fewVotes show little of what one costs.
	paceWindow, fewVotes = 1, 50
)

// A pace sums up the leader's recent time, in seconds, and the votes that it has counted in it. All of that fades.
type pace struct {
	elapsed, onPatrols, onAllElse, votes float64
	// yields says that the last tick had no time for patrols.
	yields bool
}

// Spent says how long the leader has worked since the last call: in the last tick, and on all else.
// A dispatcher that is never told takes its time to be free.
func (d *Dispatcher) Spent(inTick, besides time.Duration) {
	switch p := &d.pace; {
	case !d.started:
	case p.yields:
		p.onAllElse += (inTick + besides).Seconds()
	default:
		p.onPatrols, p.onAllElse = p.onPatrols+inTick.Seconds(), p.onAllElse+besides.Seconds()
	}
}

// Steps returns how many looks at leases it has taken, so that a simulator can charge for them.
func (d *Dispatcher) Steps() float64 { return d.steps }

// pass lets some seconds go by, and returns for how many of them the tick should do the work.
func (p *pace) pass(seconds, stride float64) float64 {
	kept := math.Exp(-seconds / paceWindow)
	p.elapsed, p.onPatrols, p.onAllElse, p.votes = (p.elapsed+seconds)*kept, p.onPatrols*kept, p.onAllElse*kept, p.votes*kept
	p.yields = p.onPatrols > max(fullShare*p.elapsed-p.onAllElse, leastShare*p.elapsed)
	if p.onPatrols+p.onAllElse == 0 {
		return stride
	}
	return min(stride, longestStride)
}

// spread returns how many times as large the agent's block may be, for shards of some mean cost. A block's shards
// spread over the slots, so it takes little longer for that. But it is harder to place near a job's end.
//
// Sizes are rounded down, and some agents have few slots, so it takes four times the spread to halve the votes.
func (d *Dispatcher) spread(a *agent, cost float64) float64 {
	perVote := d.pace.onAllElse / (d.pace.votes + fewVotes)
	overload := perVote * d.everyone.census.capacity / cost / voteShare
	return max(min(overload*overload, float64(a.slots), float64(d.tuning.BlockShards)), 1)
}
