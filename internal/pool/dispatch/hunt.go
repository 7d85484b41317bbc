package dispatch

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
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
	work *work
	liar *ledger.Worker
	// It was caught on block with the answer blockLie, at a date in Unix seconds.
	block    reduce.Block
	blockLie []byte
	caughtAt int64
	index    uint64 // of that catch in the log
	stage    huntStage

	// span is the smallest range so far on which the liar answered lie.
	span reduce.Block
	lie  []byte
	// While narrowing: the parts of span that may yet show the lie.
	parts map[reduce.Block]*part

	// While sampling or sweeping: the agents that the stage has yet to consider, and its probes' count.
	unasked      []*agent
	asked, heard int
	probed       map[ledger.WorkerID]bool
	repeated     bool
	suspects     []*agent // have repeated the lie, and await their lease of the block

	probes   []*task // for parts, and for suspects
	deadline float64
}

// A part holds the answers so far for a part of a hunt's range.
type part struct{ liars, others []byte }

type huntStage uint8

const (
	unbegun huntStage = iota
	narrowing
	sampling
	sweeping
	over
)

const (
	// A range is narrowed to one of 2^narrowLevels parts at a time. Each goes to
	// the liar and to partWitnesses others, in case one has gone.
	narrowLevels, partWitnesses = 4, 2
	// One in huntSample workers gets the range, but at least minHuntSample of them: that
	// finds a bug that one in 500 shares six times in seven, whatever the fleet's size.
	huntSample, minHuntSample = 40, 1000
	// A long job spends up to sampleCredit of its credit on a larger sample, since each
	// machine that a hunt misses may use up some of the job's risk budget.
	sampleCredit = 0.125
	// Workers on the liar's platform, if it is rare, are samePlatformBoost times as likely to get it.
	samePlatformBoost = 4
	// A stage has told all that it will once huntQuorum of its probes are answered,
	// or after huntPatience times their expected time.
	huntQuorum, huntPatience = 0.9, 3
	// The budget saves up for at most huntSavings seconds.
	huntSavings = 24 * 3600
)

func (d *Dispatcher) fundHunts(elapsed float64) {
	rate := d.tuning.HuntShare * d.everyone.census.capacity
	d.huntBudget = min(d.huntBudget+rate*elapsed, rate*huntSavings)
}

// inheritSavings gives a new leader's first hunt the budget that one leader would have saved since the first worker joined.
func (d *Dispatcher) inheritSavings(h *hunt) {
	if !d.hasSavings {
		d.hasSavings = true
		d.fundHunts(max(float64(h.caughtAt-d.ledger.Workers()[0].Joined())-(d.now-d.ledSince), 0))
	}
}

// huntCredit returns what the job's remaining time will add to the budget.
func (d *Dispatcher) huntCredit(w *work) float64 {
	return d.tuning.HuntShare * w.roster.census.capacity * min(w.outlook.horizon, huntSavings)
}

// isNewFault reports whether a catch tells a running job of a fault that no hunt had found.
// A machine that has never been right cannot earn the trust that would make its like dangerous.
func (d *Dispatcher) isNewFault(c ledger.Catch) bool {
	return d.workByID[c.Job.ID()] != nil && c.Job.Running() && !d.isExposed(c.Worker) && c.Worker.ConfirmedShards() > 0
}

func (d *Dispatcher) isExposed(w *ledger.Worker) bool {
	a := d.agent(w.ID())
	return a != nil && a.exposed
}

// resumeHunts is for a job that comes from another leader, or was paused or stopped. The log
// has its catches, but not how far their hunts had come. So all of them begin again.
func (d *Dispatcher) resumeHunts(j *ledger.Job) {
	for _, c := range d.ledger.CatchesIn(j) {
		if d.isNewFault(c) {
			d.addHunt(c)
		}
	}
}

// addHunt holds the job's seal from now on, unless it has a hunt for that lie already.
func (d *Dispatcher) addHunt(c ledger.Catch) {
	w, lie := d.workByID[c.Job.ID()], c.Job.Block(c.Span).AnswerOf(c.Worker).GetHash()
	if d.tuning.HuntShare == 0 || slices.ContainsFunc(w.hunts, func(h *hunt) bool { return h.block == c.Span && bytes.Equal(h.blockLie, lie) }) {
		return
	}
	h := &hunt{work: w, liar: c.Worker, caughtAt: c.Verdict.Time, index: c.Verdict.Index, block: c.Span, blockLie: lie, span: c.Span, lie: lie, probed: map[ledger.WorkerID]bool{}}
	w.hunts = append(w.hunts, h)
	if d.started {
		d.begin(h)
	}
}

func (d *Dispatcher) begin(h *hunt) {
	d.inheritSavings(h)
	h.stage = narrowing
	d.narrow(h)
}

// narrow has the liar and others run each part of the hunt's range.
func (d *Dispatcher) narrow(h *hunt) {
	d.endProbes(h)
	h.parts = map[reduce.Block]*part{}
	level := h.span.Level - min(h.span.Level, narrowLevels)
	for start := h.span.Start; start < h.span.End(); start += 1 << level {
		span := reduce.Block{Start: start, Level: level}
		h.parts[span] = &part{}
		if !h.track(d.probe(h, d.agent(h.liar.ID()), span, true)) {
			d.widen(h)
			return
		}
		for range partWitnesses {
			trial := &task{work: h.work, span: span, region: h.work.regionOf(span.Start), side: true, hunt: h}
			h.work.trust.Open(&trial.Block, span)
			if other := d.choose(trial).Machine(); other != nil {
				h.track(d.probe(h, d.agentOf(other), span, true))
			}
		}
	}
	h.deadline = d.now + d.patience(h, h.span, min(h.liar.Speed(), h.work.roster.census.medianSpeed))
}

func (d *Dispatcher) patience(h *hunt, span reduce.Block, speed float64) float64 {
	const steps = 4 // each of them a round trip and a commit
	return huntPatience*float64(span.Size())*h.work.shardSeconds()/speed + steps*latency
}

// probe gives an agent a side task, if it can. Its answer is a vote unless isProbe is set.
func (d *Dispatcher) probe(h *hunt, a *agent, span reduce.Block, isProbe bool) *task {
	if a == nil || !d.available(a) || !d.mayTake(a, h.work) || a.hasLease(h.work.id, span) {
		return nil
	}
	t := h.work.list(&task{span: span, side: true, hunt: h, pressing: h.stage == narrowing || !isProbe})
	d.huntBudget -= t.seconds()
	grant := t.Probe(&a.Machine)
	if !isProbe {
		grant = t.Assign(&a.Machine)
	}
	l := d.newLease(t, grant)
	l.urgent = t.pressing
	a.addOwed(0, l)
	d.fill(a)
	return t
}

func (h *hunt) track(probe *task) bool {
	if probe != nil {
		h.probes = append(h.probes, probe)
	}
	return probe != nil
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
	switch {
	case !v.Probe:
	case h.stage == narrowing:
		d.hearPart(h, l, v)
	case l.task.span == h.span && l.agent.Worker != h.liar:
		h.heard++
		if bytes.Equal(v.Hash, h.lie) {
			h.repeated, l.agent.exposed = true, true
			h.suspects = append(h.suspects, l.agent)
			h.deadline = max(h.deadline, d.now+d.patience(h, h.block, l.agent.Speed()))
		}
	}
}

func (d *Dispatcher) hearPart(h *hunt, l *lease, v *schema.Vote) {
	span := l.task.span
	p, answer := h.parts[span], append([]byte{}, v.Hash...) // empty for a failure
	switch {
	case p == nil:
		return
	case l.agent.Worker == h.liar:
		p.liars = answer
	default:
		p.others = answer
	}

	switch {
	case p.liars == nil || p.others == nil:
	case bytes.Equal(p.liars, p.others):
		// A lie that its own teller does not repeat was a passing fault, which no other machine shares.
		delete(h.parts, span)
		if len(h.parts) == 0 {
			h.stage = over
			d.endProbes(h)
		}
	case span.Level > 0:
		h.span, h.lie = span, p.liars
		d.narrow(h)
	default:
		h.span, h.lie = span, p.liars
		d.widen(h)
	}
}

// widen moves a hunt to its next stage, which probes more of the fleet.
func (d *Dispatcher) widen(h *hunt) {
	if h.stage == narrowing {
		d.endProbes(h)
	}
	h.stage++
	if d.isExposed(h.liar) && h.stage == sampling {
		h.stage = over
		return
	}
	agents := slices.Collect(d.agentsOf(h.work.roster))
	first := d.random.IntN(max(len(agents), 1))
	h.unasked = slices.Concat(agents[first:], agents[:first])
}

// askMore sends out some more of a stage's probes, as far as the budget goes.
func (d *Dispatcher) askMore(h *hunt) {
	w := h.work
	credit := d.huntCredit(w)
	for sent := 0; len(h.unasked) > 0 && sent < leasesPerCall; h.unasked = h.unasked[1:] {
		if d.huntBudget+credit <= 0 {
			h.unasked = nil
			return
		}
		a := h.unasked[0]
		if (h.stage == sweeping || d.sampled(h, a)) && a.MayVote() && !h.probed[a.ID()] && d.probe(h, a, h.span, true) != nil {
			h.probed[a.ID()], h.asked, sent = true, h.asked+1, sent+1
			h.deadline = d.now + d.patience(h, h.span, w.roster.census.medianSpeed/2)
		}
	}
}

func (d *Dispatcher) sampled(h *hunt, a *agent) bool {
	agents := h.work.roster.Size()
	affordable := sampleCredit * d.huntCredit(h.work) / (float64(h.span.Size()) * cmp.Or(h.work.shardSeconds(), math.MaxFloat32))
	chance := max(1.0/huntSample, max(minHuntSample, affordable)/float64(agents))
	if liar := d.agent(h.liar.ID()); liar != nil && a.Platform == liar.Platform && h.work.roster.census.platforms[a.Platform]*samePlatformBoost < agents {
		chance *= samePlatformBoost
	}
	return d.random.Float64() < chance
}

func (d *Dispatcher) advanceHunts(w *work) {
	for _, h := range w.hunts {
		// A suspect's probe may be on the very block, so this waits until that is counted.
		h.suspects = slices.DeleteFunc(h.suspects, func(a *agent) bool {
			return !a.attached || !a.MayVote() || h.track(d.probe(h, a, h.block, false))
		})
		h.probes = slices.DeleteFunc(h.probes, func(t *task) bool { return t.place < 0 })
		switch {
		case h.stage == unbegun:
			d.begin(h)
		case h.stage == sampling && h.repeated, h.stage == narrowing && (len(h.probes) == 0 || d.now > h.deadline):
			d.widen(h)
		case h.stage != over:
			d.askMore(h)
		}
	}
	w.hunts = slices.DeleteFunc(w.hunts, func(h *hunt) bool {
		return h.stage == over || h.heard >= h.asked && !h.busy()
	})
}

// busy reports whether the hunt may yet void some votes.
func (h *hunt) busy() bool {
	return h.stage <= narrowing || h.stage != over && (h.stage == sampling && h.repeated ||
		len(h.unasked)+len(h.suspects)+len(h.probes) > 0 || float64(h.heard) < huntQuorum*float64(h.asked))
}

// Hunting reports whether a job should wait to be sealed, because a hunt may yet void some of its votes.
func (d *Dispatcher) Hunting(job uint64) bool {
	w := d.workByID[job]
	return w != nil && slices.ContainsFunc(w.hunts, d.holdsSeal)
}

func (d *Dispatcher) holdsSeal(h *hunt) bool {
	return h.busy() && (h.stage == unbegun || d.now <= h.deadline || len(h.unasked) > 0)
}

// SearchedThrough returns a log index up to which all catches in a job have had their searches.
func (d *Dispatcher) SearchedThrough(job uint64) uint64 {
	w := d.workByID[job]
	if w == nil {
		return 0
	}
	index := d.ledger.Pool().Applied
	for _, h := range w.hunts {
		if d.holdsSeal(h) {
			index = min(index, h.index-1)
		}
	}
	return index
}
