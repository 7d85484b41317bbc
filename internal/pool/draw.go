package pool

import (
	"math"
	"slices"
)

const (
	// samplesPerTry bounds the agents that a draw samples for each one that it may try.
	samplesPerTry = 8
	// A job whose tasks find nobody tries again after retryInterval seconds, and
	// stops for that long after maxFailedDraws in a row.
	retryInterval  = 0.1
	maxFailedDraws = 8
)

func (d *Dispatcher) supplyAll(w *work) {
	for _, t := range slices.Clone(w.tasks) {
		d.supply(t)
	}
}

// supply draws agents for a task until it has as many leases as it needs votes.
func (d *Dispatcher) supply(t *task) {
	if !d.started || t.waiting {
		return
	}
	if !d.drawFor(t) {
		t.waiting, t.work.waiting = true, append(t.work.waiting, t)
	}
}

func (d *Dispatcher) drawFor(t *task) (done bool) {
	for t.place >= 0 && !t.side && t.work.hopeless != t && t.lacking() > 0 {
		if d.now < t.work.retryAt {
			return false
		}
		a, _ := d.draw(t)
		if a == nil {
			a = d.anyEligible(t)
		}
		if a == nil {
			t.work.retryAt = d.now + retryInterval
			return false
		}
		d.owe(a, t, d.drawOf(t))
	}
	return true
}

func (d *Dispatcher) retryWaiting(w *work) {
	if d.now < w.retryAt {
		return
	}
	for tries, failures := len(w.waiting), 0; tries > 0 && failures < maxFailedDraws; tries-- {
		t := w.waiting[0]
		w.waiting, t.waiting, w.retryAt = w.waiting[1:], false, 0
		t.trouble.forgetReleases()
		d.supply(t)
		if failures++; !t.waiting {
			failures = 0
		}
	}
}

// drawOf returns what a lease that is drawn for the task now is good for.
func (d *Dispatcher) drawOf(t *task) draw {
	if t.firstIndex == 0 {
		return notDrawn
	}
	return draw(d.ledger.pool.Applied)
}

// draw picks an agent for a task at random, from busy and idle ones alike, and
// says in how many seconds it should finish. For most of a job the first pick
// stands. Only near the end is one passed over for finishing too late, and then
// a bounded number of times, which bounds what being idle or fast can gain.
func (d *Dispatcher) draw(t *task) (best *agent, finish float64) {
	candidates := d.roster(t.work.job.Order.Group).agents
	if len(candidates) == 0 {
		return nil, 0
	}
	allowed, urgent := d.allowed(t), d.urgent(t)
	fullChance := d.tuning.DrawCap * d.census.medianCapacity
	tries := 0
	for range samplesPerTry * d.tuning.DrawTries {
		a := candidates[d.random.IntN(len(candidates))]
		if d.random.Float64()*fullChance > a.capacity() || !d.eligible(a, t) || !d.preferred(a, t) {
			continue
		}
		wait := d.wait(a, urgent)
		if math.IsInf(wait, 1) {
			continue
		}
		if end := wait + a.expects(t); best == nil || end < finish {
			best, finish = a, end
		}
		if tries++; finish <= allowed || tries == d.tuning.DrawTries {
			break
		}
	}
	return best, finish
}

// anyEligible searches all agents, for when few may run a task. It starts at a random one.
func (d *Dispatcher) anyEligible(t *task) (fallback *agent) {
	candidates := d.roster(t.work.job.Order.Group).agents
	if len(candidates) == 0 {
		return nil
	}
	first := d.random.IntN(len(candidates))
	for i := range candidates {
		switch a := candidates[(first+i)%len(candidates)]; {
		case !d.eligible(a, t):
		case d.preferred(a, t) && !math.IsInf(d.wait(a, false), 1):
			return a
		case fallback == nil:
			fallback = a
		}
	}
	return fallback
}

// eligible reports whether the agent's vote on the task would count, and it has room.
func (d *Dispatcher) eligible(a *agent, t *task) bool {
	if !d.available(a) || !a.mayVote() || len(a.owed) >= owedPerSlot*a.Capacity.Slots || !a.mayRun(t.work) {
		return false
	}
	return !slices.Contains(t.barred, a.Owner) && !slices.Contains(t.voided, a.ID) && !t.trouble.bars(a) &&
		!slices.ContainsFunc(t.leases, func(l *lease) bool { return l.agent.Owner == a.Owner }) &&
		!a.hasLease(t.work.id, t.span)
}

// preferred reports whether drawing the agent would waste no run.
func (d *Dispatcher) preferred(a *agent, t *task) bool {
	if t.trouble.wantedAtOnce() > 0 && a.speed < d.census.medianSpeed {
		return false
	}
	return !t.needsTrusted || d.census.trustedShare < d.tuning.TrustedShare || d.ledger.Standing(a.Worker) == Trusted
}
