package pool

import (
	"bytes"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A hunt looks for machines that share a caught worker's bug, before two of them
// meet on a block. It first has the liar and others run parts of the block, to
// find the smallest range that shows the lie. It sends that range to a sample of
// the fleet, and to all if one of them repeats the lie.
//
// A hunt convicts nobody. Whoever repeats the lie is leased the whole block, and
// the ledger weighs that answer as it does any dissent.
type hunt struct {
	work  *work
	liar  *agent
	block reduce.Block
	stage huntStage

	// span is the smallest range so far on which the liar answered lie.
	span reduce.Block
	lie  []byte
	// While narrowing: the first answer for each part of span.
	parts     map[reduce.Block][]byte
	undecided int

	probes   []*task
	probed   map[WorkerID]bool
	repeated bool
	suspects []*agent // have repeated the lie, and await their lease of the block
	deadline float64
}

type huntStage uint8

const (
	narrowing huntStage = iota
	sampling
	sweeping
	over
)

const (
	// A range is narrowed to one of 2^narrowLevels parts at a time.
	narrowLevels = 4
	// One in huntSample workers gets the range, or samePlatformBoost times as many on the liar's platform.
	huntSample        = 40
	samePlatformBoost = 4
	// A stage waits huntPatience times its expected work.
	huntPatience = 6
	// The budget saves up for at most huntSavings seconds.
	huntSavings = 24 * 3600
)

func (d *Dispatcher) fundHunts(elapsed float64) {
	rate := d.tuning.HuntShare * d.everyone.census.capacity
	d.huntBudget = min(d.huntBudget+rate*elapsed, rate*huntSavings)
}

func (d *Dispatcher) startHunt(c catch) {
	w, liar := d.workByID[c.job.ID()], d.agent(c.worker.ID)
	// A machine that has never been right cannot earn the trust that would make its like dangerous.
	if w == nil || !c.job.Running() || liar == nil || liar.exposed || liar.ConfirmedShards == 0 || d.tuning.HuntShare == 0 {
		return
	}
	b, _ := c.job.lookup(c.span)
	lie := b.Answers[voteBy(b, c.worker).Answer]
	h := &hunt{work: w, liar: liar, block: c.span, span: c.span, lie: lie.Hash, probed: map[WorkerID]bool{}}
	w.hunts = append(w.hunts, h)
	d.narrow(h)
}

// narrow has the liar and one other agent run each part of the hunt's range.
func (d *Dispatcher) narrow(h *hunt) {
	d.endProbes(h)
	h.parts, h.undecided = map[reduce.Block][]byte{}, 0
	level := h.span.Level - min(h.span.Level, narrowLevels)
	for start := h.span.Start; start < h.span.End(); start += 1 << level {
		part := reduce.Block{Start: start, Level: level}
		other := d.draw(&task{work: h.work, span: part, side: true, chances: 1, barred: []uint32{h.liar.Owner}}).agent
		if other == nil || !d.probe(h, h.liar, part, probeDraw) || !d.probe(h, other, part, probeDraw) {
			d.widen(h)
			return
		}
		h.undecided++
	}
	h.deadline = d.now + d.patience(h)*max(h.work.roster.census.medianSpeed/h.liar.speed, 1)
}

func (d *Dispatcher) patience(h *hunt) float64 {
	return huntPatience*float64(h.span.Size())*h.work.shardTime() + 4*d.tuning.Latency.Seconds()
}

// probe gives an agent a side task, and reports whether it could.
func (d *Dispatcher) probe(h *hunt, a *agent, span reduce.Block, drawn draw) bool {
	if !d.available(a) || !a.mayRun(h.work) || a.hasLease(h.work.id, span) {
		return false
	}
	t := h.work.list(&task{span: span, side: true, hunt: h})
	h.probes = append(h.probes, t)
	d.huntBudget -= t.seconds()
	a.owed = slices.Insert(a.owed, 0, d.newLease(a, t, drawn))
	d.fill(a)
	return true
}

func (d *Dispatcher) endProbes(h *hunt) {
	for _, t := range h.probes {
		if len(t.leases) > 0 && t.leases[0].state != uncounted {
			d.dropTask(t)
		}
	}
	h.probes = nil
}

func (d *Dispatcher) hearProbe(h *hunt, l *lease, v *schema.Vote) {
	span := l.task.span
	switch {
	case !v.Probe:
	case h.stage == narrowing:
		d.hearPart(h, l, v)
	case span == h.span && l.agent != h.liar && bytes.Equal(v.Hash, h.lie):
		h.repeated, l.agent.exposed = true, true
		h.suspects = append(h.suspects, l.agent)
	}
}

func (d *Dispatcher) hearPart(h *hunt, l *lease, v *schema.Vote) {
	part := l.task.span
	first, heard := h.parts[part]
	switch {
	case !heard:
		h.parts[part] = v.Hash
	case bytes.Equal(first, v.Hash):
		// A lie that its own teller does not repeat was a passing fault, which no other machine shares.
		if h.undecided--; h.undecided == 0 {
			h.stage = over
		}
	default:
		if h.span, h.lie = part, first; l.agent == h.liar {
			h.lie = v.Hash
		}
		if part.Level > 0 {
			d.narrow(h)
		} else {
			d.widen(h)
		}
	}
}

// widen moves a hunt to its next stage, which probes more of the fleet, as far as the budget goes.
func (d *Dispatcher) widen(h *hunt) {
	if h.stage == narrowing {
		d.endProbes(h)
	}
	if h.stage++; h.stage == over || h.liar.exposed && h.stage == sampling {
		h.stage = over
		return
	}
	w := h.work
	// The job's remaining time will earn more.
	credit := d.tuning.HuntShare * w.roster.census.capacity * min(d.horizon(w), huntSavings)
	agents := w.roster.agents
	first := d.random.IntN(max(len(agents), 1))
	for i := 0; i < len(agents) && d.huntBudget+credit > 0; i++ {
		a := agents[(first+i)%len(agents)]
		if a.mayVote() && !h.probed[a.ID] && (h.stage == sweeping || d.sampled(h, a)) {
			h.probed[a.ID] = d.probe(h, a, h.span, probeDraw)
		}
	}
	h.deadline = d.now + d.patience(h)
}

func (d *Dispatcher) sampled(h *hunt, a *agent) bool {
	chance := 1
	if a.Platform == h.liar.Platform && h.work.roster.census.platforms[a.Platform]*samePlatformBoost < len(h.work.roster.agents) {
		chance = samePlatformBoost
	}
	return d.random.IntN(huntSample) < chance
}

func (d *Dispatcher) advanceHunts(w *work) {
	for _, h := range w.hunts {
		// A suspect's probe may be on the very block, so this waits until that is counted.
		h.suspects = slices.DeleteFunc(h.suspects, func(a *agent) bool {
			return !a.attached || !a.mayVote() || d.probe(h, a, h.block, notDrawn)
		})
		h.probes = slices.DeleteFunc(h.probes, func(t *task) bool { return t.place < 0 })
		quiet := len(h.probes)+len(h.suspects) == 0
		switch {
		case h.stage == sampling && h.repeated, h.stage == narrowing && (quiet || d.now > h.deadline):
			d.widen(h)
		case quiet:
			h.stage = over
		}
	}
	w.hunts = slices.DeleteFunc(w.hunts, func(h *hunt) bool { return h.stage == over })
}

// Hunting reports whether a job should wait to be sealed, because a hunt may yet void some of its votes.
func (d *Dispatcher) Hunting(job uint64) bool {
	w := d.workByID[job]
	return w != nil && slices.ContainsFunc(w.hunts, func(h *hunt) bool {
		return h.stage != over && (d.now <= h.deadline || h.stage == narrowing || h.awaitsSuspect(d.now-d.patience(h)))
	})
}

// awaitsSuspect reports whether one who repeated the lie has yet to vote, unless the deadline was before overdue.
func (h *hunt) awaitsSuspect(overdue float64) bool {
	return overdue <= h.deadline && (len(h.suspects) > 0 ||
		slices.ContainsFunc(h.probes, func(t *task) bool { return len(t.leases) > 0 && t.leases[0].drawn == notDrawn }))
}
