package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A claim is a lease that an agent says it holds, and whose ticket is good.
type claim struct {
	Lease
	proof trust.Proof
}

// reconcile squares the leases that an agent reports with those on record, and adopts or cancels each of the others.
func (d *Dispatcher) reconcile(a *agent, reported []Lease) {
	// False claims are cancelled before anything else is sent, since a gateway shows an agent the jobs that it still holds.
	claims := make([]claim, 0, len(reported))
	for _, r := range reported {
		if proof, valid := d.referee.Check(&a.Machine, r.Job, r.Span, r.Engine, r.Ticket); valid {
			claims = append(claims, claim{r, proof})
		} else {
			d.out.Cancel(a.ID(), r.Job, r.Span)
		}
	}
	// What it lacks is sent again, not drawn again: reconnecting is no way to shed a lease.
	for _, l := range a.held {
		if !slices.ContainsFunc(claims, func(c claim) bool { return l.isFor(c.Job, c.Span) }) {
			if l.running() && !l.restarted {
				l.startedAt, l.restarted = min(d.now, a.stoppedAt), true
			}
			d.transmit(l)
		}
	}
	for _, c := range claims {
		switch known := find(a.held, c.Job, c.Span) != nil || find(a.uncounted, c.Job, c.Span) != nil; {
		case !known && !d.adopt(a, c):
			d.out.Cancel(a.ID(), c.Job, c.Span)
		case d.workByID[c.Job] != nil:
			d.out.Keep(c.Job)
		}
	}
}

// adopt takes on a lease from an earlier leader, or one that had expired, if it is still of use.
func (d *Dispatcher) adopt(a *agent, c claim) bool {
	d.wake(c.Job)
	w := d.workByID[c.Job]
	if w == nil || c.proof.IsProbe() || !a.MayVote() || find(a.owed, c.Job, c.Span) != nil {
		return false
	}
	t := d.taskFor(w, c.Span)
	if t == nil {
		return false
	}
	defer d.supply(t) // a task from the backlog needs that, even if this lease is of no use
	grant, counts := t.Adopt(c.proof)
	if !counts {
		return false
	}
	l := d.newLease(t, grant)
	l.ticket, l.sentAt, l.adopted = draw.TicketID(c.Ticket), d.now, true
	l.reclaimed = slices.Contains(t.claimants, a.ID())
	l.late = l.reclaimed
	if !l.reclaimed {
		t.claimants = append(t.claimants, a.ID())
	}
	l.moveTo(held, len(a.held))
	d.startNext(a)
	d.withdrawSurplus(t)
	return true
}

// taskFor finds or makes the task for a block. It returns nil if the block needs no runs, or has been cut in another way.
func (d *Dispatcher) taskFor(w *work, span reduce.Block) *task {
	switch t := w.taskAt(span); {
	case t != nil:
		return t
	case w.uncut.has(span):
		w.uncut.remove(span)
		return d.addTask(w, span)
	case len(w.backlog.spans) > 0:
		return d.reopen(w, span)
	}
	return nil
}
