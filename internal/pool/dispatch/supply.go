package dispatch

import (
	"cmp"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
)

const (
	// A pool is warm once trustedShare of its agents are trusted.
	trustedShare = 0.8
	// samplesPerTry bounds the agents that a draw samples for each one that it may try.
	samplesPerTry = 8
	// A draw that confirms nothing gets freeTries tries, since its looks cost nothing.
	freeTries = 32
	// maxPassedOver keeps a fleet in which nobody is ready from being searched whole for every task.
	maxPassedOver = 64
	// A job whose tasks find nobody tries again after retryInterval seconds, and
	// stops for that long after maxFailedDraws in a row.
	retryInterval  = 0.1
	maxFailedDraws = 8
)

// supply draws agents for a task until it has as many leases as it needs votes.
func (d *Dispatcher) supply(t *task) {
	if !t.waiting && !d.drawFor(t) {
		t.waiting, t.work.waiting = true, append(t.work.waiting, t)
	}
}

func (d *Dispatcher) drawFor(t *task) (done bool) {
	for t.place >= 0 && !t.side && t.lacking() > 0 {
		if !d.started || d.now < t.work.retryAt || t.span.Start >= t.work.runsTo() {
			return false
		}
		picked := d.choose(t)
		if picked.agent == nil {
			if picked.agent = d.anyEligible(t, d.urn(t)); picked.agent == nil {
				picked.agent = d.anyEligible(t, draw.Urn[*agent]{Agents: t.work.roster.agents, Eligible: func(a *agent) bool { return d.lastResort(a, t) }})
			}
			if picked.agent == nil {
				t.work.retryAt = d.now + retryInterval
				d.closeIfAllHeard(t)
				return false
			}
			picked.look = d.look(t)
		}
		d.owe(picked, t)
	}
	return true
}

func (d *Dispatcher) retryWaiting(w *work, most int) {
	if d.now < w.retryAt {
		return
	}
	for tries, failures := min(len(w.waiting), most), 0; tries > 0 && failures < maxFailedDraws; tries-- {
		t := w.waiting[0]
		w.waiting, t.waiting, w.retryAt = w.waiting[1:], false, 0
		t.readmit()
		d.supply(t)
		if !t.waiting {
			failures = 0
		} else if t.span.Start < w.runsTo() {
			failures++
		}
	}
}

// drawOf returns what a lease that is drawn for the task now is good for.
func (d *Dispatcher) drawOf(t *task) draw.Purpose {
	if t.firstIndex == 0 {
		return draw.NotDrawn
	}
	return draw.Purpose(d.ledger.Pool().Applied)
}

// A pick is an agent that a draw has found, and at which of its task's looks.
type pick struct {
	agent *agent
	look  int
}

// choose picks an agent for a task at random, from busy and idle ones alike. For
// most of a job the first that it looks at is picked. Near the end it passes
// over those that would finish too late, which favours the idle and the fast. So
// the ledger is told of every look, and counts each as a chance for plotters.
//
// Those that were passed over are paid for, and may have time by now. So they come first in the task's next draw.
func (d *Dispatcher) choose(t *task) (best pick) {
	work, maxTries, bestFinish := d.workToPlace(t), drawTries, never
	mean := t.meanSeconds()
	t.long = t.work.outlook.headStart && !t.side && mean > 0 && work > longShare*mean
	allowed, urn := t.allowed(work), d.urn(t)
	if t.firstIndex == 0 && len(t.leases) > 0 {
		allowed, maxTries = min(allowed, t.atBest(work)), freeTries // a second try at a first vote is pressing
	}
	consider := func(p pick) {
		d.steps += p.agent.stepsToQueue()
		if finish := d.finishOn(p.agent, t, work); best.agent == nil || finish < bestFinish {
			best, bestFinish, p = p, finish, best
		}
		if p.agent != nil && t.firstIndex != 0 {
			t.passedOver = append(t.passedOver, p)
		}
	}
	goodEnough := func() bool {
		return best.agent != nil && (bestFinish <= allowed || !d.affordsLook(t) && best.look <= t.chances && bestFinish <= d.worthAThirdVote(t, work))
	}

	earlier := t.passedOver
	t.passedOver = earlier[:0]
	d.prefetchPicks(earlier)
	for _, p := range earlier {
		if urn.Eligible(p.agent) {
			consider(p)
		}
	}
	if goodEnough() {
		return best
	}
	tries := 0
	if t.firstIndex != 0 {
		maxTries = max(min(maxTries, maxLooks-len(t.passedOver)), 1)
	}
	d.prefetchDraws(t, urn.Agents)
	for a, look := range urn.Sample(samplesPerTry * max(maxTries, drawTries)) {
		d.prefetchDraws(t, urn.Agents)
		if !d.preferred(a, t) {
			continue
		}
		if best.agent == nil && d.surelyInTime(a, t, work, allowed) {
			d.lookahead.glances++
			d.steps += a.stepsToQueue()
			return pick{agent: a, look: look}
		}
		d.lookahead.glances = 0
		consider(pick{agent: a, look: look})
		if tries++; goodEnough() || tries == maxTries {
			break
		}
	}
	return best
}

func (d *Dispatcher) workToPlace(t *task) float64 { return cmp.Or(d.likelySeconds(t), d.lastCost) }

// finishOn returns in how many seconds the agent would have done some work of a task.
func (d *Dispatcher) finishOn(a *agent, t *task, work float64) float64 {
	q := d.queueOf(a)
	return d.holdUp(a, t.work) + q.finish(t, work)
}

// affordsLook reports whether one more look would leave the task's quorum as it is.
func (d *Dispatcher) affordsLook(t *task) bool {
	looks, price := d.looksOf(t)
	return looks == nil || t.chances == 0 || looks.Total()+price <= t.chances
}

// runsAreCheap reports whether more runs of the task would cost the job next to nothing:
// because slots are idle, or because it is one of the few that are so long or so late.
func (t *task) runsAreCheap(work float64) bool {
	return t.work.roster.census.idleShare > idleEnough || work > rarelyLong*t.meanSeconds() || t.holdsUpEarlyLook()
}

// worthAThirdVote returns how late a run must be for that to cost more than another vote would.
func (d *Dispatcher) worthAThirdVote(t *task, work float64) float64 {
	if t.runsAreCheap(work) {
		return 0
	}
	return t.allowed(work) + lateShardTimes*t.work.outlook.shardTime
}

// anyEligible searches the agents from a random one, for when a draw has found nobody.
// Where many are eligible but none is ready, it soon settles for any.
func (d *Dispatcher) anyEligible(t *task, urn draw.Urn[*agent]) (fallback *agent) {
	candidates := urn.Agents
	first := d.random.IntN(max(len(candidates), 1))
	for i, passed := 0, 0; i < len(candidates) && passed < maxPassedOver; i++ {
		a := candidates[(first+i)%len(candidates)]
		if !urn.Eligible(a) {
			continue
		}
		switch passed++; {
		case d.preferred(a, t) && a.speed == a.timedSpeed:
			return a
		case fallback == nil:
			fallback = a
		}
	}
	return fallback
}

// holdsTwinOf reports whether the agent has the task's block under another task. One of the two would be a side task.
func (a *agent) holdsTwinOf(t *task) bool {
	return (t.side || t.work.sideSpans[t.span] > 0) && a.hasLease(t.work.id, t.span)
}

// preferred reports whether the agent is fast enough to try a task on which others have run out of time.
func (d *Dispatcher) preferred(a *agent, t *task) bool {
	return t.trouble.wantedAtOnce() == 0 || a.speed >= t.work.roster.census.medianSpeed
}

func (d *Dispatcher) mostlyTrusted(w *work) bool {
	return w.roster.census.trustedShare >= trustedShare
}

// swamped reports whether the agent owes more than it can do before a block has waited too long.
func (a *agent) swamped() bool { return len(a.owed) >= maxWait*a.slots }
