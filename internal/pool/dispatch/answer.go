package dispatch

import (
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
	"github.com/tidepool-compute/tidepool/reduce"
)

// An Answer is what an agent says came of a lease.
type Answer struct {
	Lease Lease
	// Hash is that of the block's value, unless Failure is set.
	Hash    contract.Hash
	Failure *schema.Failure
	// ValueBytes is the size of that value.
	ValueBytes uint64
	// Abstains says that the agent could not finish the shard in Failure. That is no vote.
	Abstains bool
	// Seconds is how long the block's shards ran in all, and LongestSeconds how long the longest did. Zero is unknown.
	Seconds, LongestSeconds float64
}

const (
	// An agent that gives a lease back rests from that job for releaseRest seconds, doubled each time in a row.
	releaseRest, maxReleaseDoublings = 0.25, 10
)

// Answer takes an attached worker's answer, and returns the vote to put in the
// log, or nil if there is none. The caller adds the value if [ledger.Ledger.NeedsValue]
// says so. It may get the value first, and give the same answer again.
func (d *Dispatcher) Answer(now time.Duration, id ledger.WorkerID, answer Answer) *schema.Vote {
	d.now = now.Seconds()
	defer d.fillWanted()
	a, job, span := d.heardFrom(id), answer.Lease.Job, answer.Lease.Span
	proof, valid := d.referee.Check(&a.Machine, job, span, answer.Lease.Engine, answer.Lease.Ticket)
	if !valid || !answer.fits(span) {
		return nil
	}
	if proof.IsProbe() && (d.hearCheck(a, answer, proof) || d.isOfNoUse(a, job, span)) {
		return nil
	}
	d.wake(job)
	v := answer.vote()

	a.Weigh(a.timedSpeed)
	l, taken := find(a.held, job, span), false
	switch {
	case answer.Abstains:
		if l != nil {
			d.abstain(l, answer.Failure)
		}
		return nil
	case l != nil:
		// With an earlier lease's ticket, it may be an answer that was counted before.
		v.Awaited = l.ticket == draw.TicketID(answer.Lease.Ticket)
		d.endLoad(a, l.task.work, answer.LongestSeconds)
		d.clock(l, answer)
		d.take(l)
		taken = true
	default:
		l = find(a.uncounted, job, span)
	}
	if l != nil {
		v.Seconds = l.seconds
	} else {
		d.lateAnswers++
	}
	d.referee.Stamp(v, proof, d.circumstances(job, span))
	if taken {
		d.hear(l, v)
	}
	if taken && !d.pace.overloaded { // or else its next lease goes out with the acknowledgement, in one frame
		d.wantFill(a)
	}
	return v
}

// isOfNoUse is for a probe. One of a sealed job is a check that was cancelled, or another leader's, and would only have its page read back.
func (d *Dispatcher) isOfNoUse(a *agent, job uint64, span reduce.Block) bool {
	j := d.ledger.Job(job)
	return j != nil && j.Sealed() && !a.hasLease(job, span)
}

func (d *Dispatcher) circumstances(job uint64, span reduce.Block) (c trust.Circumstances) {
	w := d.workByID[job]
	if w == nil {
		return c
	}
	c.Job, c.Slots = w.trust, w.slots()
	if t := w.taskAt(span); t != nil {
		c.Block, c.GaveUp = &t.Block, t.trouble.bars
	}
	return c
}

func (a Answer) vote() *schema.Vote {
	v := &struct { // one allocation
		schema.Vote
		hash contract.Hash
	}{hash: a.Hash}
	v.Failure = a.Failure
	if v.Failure == nil {
		v.Hash = v.hash[:]
	}
	return &v.Vote
}

func (a Answer) fits(span reduce.Block) bool {
	if a.Failure == nil || a.Failure.Shard == nil {
		return !a.Abstains
	}
	return span.Start <= *a.Failure.Shard && *a.Failure.Shard < span.End()
}

// take moves an answered lease out of its slot.
func (d *Dispatcher) take(l *lease) {
	a := l.agent
	l.moveTo(uncounted, len(a.uncounted))
	l.startedAt, l.late, a.leasedAt = d.now, l.reclaimed, d.now
	delete(l.task.work.rests, a.ID())
	l.task.work.setbacks.count, l.task.work.answeredAt = 0, d.now
	d.pace.answers++
	d.fundChecks(l)
	d.startNext(a)
}

// hear looks at the answer to a side task.
func (d *Dispatcher) hear(l *lease, v *schema.Vote) {
	switch t := l.task; {
	case t.search != nil:
		d.hearProbe(t.search, l, v)
	case t.side && !l.agent.MayVote():
		d.hearProbation(l, v)
	}
}

// closeLeases ends the leases behind the votes that the ledger has applied, and returns their agents.
func (d *Dispatcher) closeLeases(outcome ledger.Outcome) (freed []*agent) {
	freed = make([]*agent, 0, len(outcome.Votes))
	for i, v := range prefetch.Ahead(outcome.Votes, d.prefetchVoters) {
		a := d.heardFrom(ledger.WorkerID(v.Worker))
		if a == nil || slices.Contains(outcome.NeedValue, i) {
			continue
		}
		if l := find(a.uncounted, v.Job, ledger.SpanOf(v)); l != nil {
			freed = append(freed, a)
			d.end(l)
			if v.Probe {
				d.supply(l.task) // no review follows a probe, and its ticket may have answered a later lease of the block
			}
		}
	}
	return freed
}

// Release says that an attached worker gives a lease back without an answer.
func (d *Dispatcher) Release(now time.Duration, id ledger.WorkerID, job uint64, span reduce.Block) {
	d.now = now.Seconds()
	defer d.fillWanted()
	a := d.heardFrom(id)
	l := find(a.held, job, span)
	if l == nil {
		l = find(a.uncounted, job, span)
	}
	if l == nil {
		d.releaseCheck(a, job, span)
		return
	}
	w := l.task.work
	d.releases++
	// All that it held when the trouble began will come back, and counts as once.
	if last := w.rests[id]; last.releases == 0 || l.sentAt > last.since {
		w.rests[id] = rest{since: d.now, until: d.now + releaseRest*float64(int(1)<<min(last.releases, maxReleaseDoublings)), releases: last.releases + 1, offers: a.offers}
	}
	if l.task.isTooLargeFor(a) {
		d.cutAgain(l.task)
	} else {
		l.task.troubled().noteRelease(id)
		d.drop(l)
	}
	d.reassign(slices.DeleteFunc(slices.Clone(a.owed), func(owed *lease) bool { return owed.task.work != w }))
}

// A rest keeps an agent from one job, and no other: a job that no machine can load must not stop the pool.
type rest struct {
	since, until float64
	releases     int // in a row
	offers       int // that its agent had made
}

// mayTake reports whether the agent can be given some of the job now.
func (d *Dispatcher) mayTake(a *agent, w *work) bool {
	return w.trust.Admits(&a.Machine) && !d.isResting(a, w)
}

// isResting cuts a rest short after a new connection or offer, which may have mended what made the agent give work back.
func (d *Dispatcher) isResting(a *agent, w *work) bool {
	r := w.rests[a.ID()]
	return d.now < r.until && (r.offers == a.offers || d.now < a.offeredAt+releaseRest)
}

// drop ends a lease that its agent did not see through.
func (d *Dispatcher) drop(l *lease) {
	d.droppedBy = append(d.droppedBy, uint32(l.agent.ID()))
	d.end(l)
	d.supply(l.task)
	d.wantFill(l.agent)
}
