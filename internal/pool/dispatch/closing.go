package dispatch

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

const (
	// An agent is present for presentFor seconds after it last offered a slot, and its owner
	// counts as one of the pool's for rememberedFor.
	presentFor, rememberedFor = 10, 600
	// closeRetry is how many seconds a proposed closing may take to be applied.
	closeRetry = 1
)

// isPresent reports whether the agent could be asked to vote on the job, now or in a moment.
func (d *Dispatcher) isPresent(a *agent, w *work) bool {
	if !a.MayVote() || !d.offeredWithin(a, presentFor) {
		return false
	}
	return a.mayRun(w) || !a.offer.open && inGroup(a.Worker, w)
}

func inGroup(worker *ledger.Worker, w *work) bool {
	group := w.job.Order().Group
	return group == "" || group == worker.Group()
}

// closeIfAllHeard asks the ledger to close a block's vote if nobody is left who could add to it.
// See [quorum.Closing]. It follows each count of a block, and each vain search for an agent.
func (d *Dispatcher) closeIfAllHeard(t *task) {
	n, w := &t.need, t.work
	unheard := func(a *agent) bool { return d.isPresent(a, w) && !t.hasHeard(a) }
	switch {
	case n.closable == 0 || !d.started || d.now < n.closeAgainAt:
	case slices.ContainsFunc(w.fleet(), unheard) || slices.ContainsFunc(d.away, unheard):
	case n.otherClass && !d.odds(w).Dominant(n.firstClass) && !d.otherClassesAreOutvoted(t):
	case n.missingVouched > 0 && slices.ContainsFunc(d.arbiters, func(a *agent) bool { return d.couldArbitrate(a, t) }):
	case d.now >= d.ledSince+presentFor && (n.closable >= quorum.Full || d.twoWillDo(t)) || d.heardEveryWorker(t):
		n.closeAgainAt = d.now + closeRetry
		request := &schema.Close{Job: w.id, Start: t.span.Start, Level: uint32(t.span.Level), Seen: d.ledger.Pool().Applied}
		d.out.Propose(&schema.Command{Op: &schema.Command_Close{Close: request}})
	}
}

// stopAwaitingTheAbsent is for a task whose lease is with an agent that has gone, and that nobody
// else can take. While it seems to have its leases, nothing else would close it or ask a backer again.
func (d *Dispatcher) stopAwaitingTheAbsent(t *task) {
	if t.place < 0 || t.side || t.firstIndex == 0 {
		return
	}
	for _, l := range t.leases {
		switch a := l.agent; {
		case d.offeredWithin(a, presentFor):
		case !a.attached && !d.offeredWithin(a, rememberedFor):
			d.reassign([]*lease{l})
			return
		default:
			d.closeIfAllHeard(t)
		}
	}
}

// otherClassesAreOutvoted reports whether every machine of another class has voted on the task, and they
// have too few owners to be told from liars. One large machine that lies could otherwise stop a small pool.
func (d *Dispatcher) otherClassesAreOutvoted(t *task) bool {
	b, owners := t.work.job.Block(t.span), map[uint32]bool{}
	for _, a := range t.work.fleet() {
		if a.offer.class == t.need.firstClass || !d.countsForClass(a, t.work) {
			continue
		}
		if owners[a.Owner()] = true; b.AnswerOf(a.Worker) == nil || len(owners) >= quorum.Full {
			return false
		}
	}
	return true
}

func (t *task) hasHeard(a *agent) bool { return t.hasHeardWorker(a.Worker) }

func (t *task) hasHeardWorker(w *ledger.Worker) bool {
	return slices.Contains(t.barred, w.Owner()) || slices.Contains(t.backers, w.Owner()) || slices.Contains(t.voided, w.ID())
}

// heardEveryWorker saves a new leader from waiting for agents to return, if there are no others.
func (d *Dispatcher) heardEveryWorker(t *task) bool {
	unheard := func(w *ledger.Worker) bool { return w.MayVote() && inGroup(w, t.work) && !t.hasHeardWorker(w) }
	return !slices.ContainsFunc(d.ledger.Workers(), unheard) && (t.need.closable >= quorum.Full || d.twoWillDo(t))
}

// twoWillDo reports whether two backers may close the task's block.
//
// A pool of five owners or more withstands two who are wrong alike. They must not win just because
// the others are away for a while, so they wait until those have been gone for long. A smaller pool
// withstands one, so two who agree are right. But two strangers alone are no pool: either a third
// owner has been found wrong, or the two have earned trust beside one.
func (d *Dispatcher) twoWillDo(t *task) bool {
	owners, hasThird := map[uint32]bool{}, t.need.contested
	for _, worker := range d.ledger.Workers() {
		a := d.agent(worker.ID())
		switch {
		case !inGroup(worker, t.work):
		case len(worker.Verdicts()) > 0 && !worker.MayVote() || slices.Contains(t.voided, worker.ID()):
			hasThird = hasThird || !slices.Contains(t.barred, worker.Owner())
		case worker.Banned():
		case a == nil && d.now < d.ledSince+rememberedFor, a != nil && d.offeredWithin(a, rememberedFor):
			if owners[worker.Owner()] = true; len(owners) > draw.FewOwners {
				return false
			}
		}
	}
	return hasThird || !slices.ContainsFunc(d.ledger.Count(t.work.job.Block(t.span), nil).Voters, func(v ledger.Voter) bool {
		return v.Role != quorum.Voided && d.ledger.Standing(v.Worker) != ledger.Trusted
	})
}

// waitsForVoters says in words what kind of vote a job lacks, if more owners alone would not be the answer.
func (d *Dispatcher) waitsForVoters(w *work) string {
	if w.job.Order().Vouched && !slices.ContainsFunc(d.arbiters, func(a *agent) bool { return d.isPresent(a, w) }) {
		return "it asks for vouched votes, and no vouched machine that can run it is at work: see `tidepool worker vouch`"
	}
	for _, t := range w.waiting[:min(len(w.waiting), maxFailedDraws)] {
		switch n := &t.need; {
		case t.place < 0 || len(t.leases) > 0:
		case n.contested && len(n.arbiters) > 0:
			return fmt.Sprintf("nobody agrees with a vouched machine on %v: it needs another owner or another vouched machine, or a ban of the faulty one", t.span)
		case d.avoidsClass(t) && !d.otherClassIsAtWork(t):
			return fmt.Sprintf("%v needs a vote from another class of machine, and none is at work", t.span)
		case n.contested:
			return fmt.Sprintf("its voters disagree on %v, and it needs agents of more owners to decide", t.span)
		}
	}
	return ""
}

func (d *Dispatcher) otherClassIsAtWork(t *task) bool {
	return slices.ContainsFunc(t.work.fleet(), func(a *agent) bool {
		return a.offer.open && a.offer.class != t.need.firstClass && d.isPresent(a, t.work)
	})
}
