package dispatch

import (
	"bytes"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// On a noisy fleet a lone wrong answer catches nobody, though it may come of a bug that others share. Most are passing
// faults, and a search for each would use up the funds. So the worker first runs the block again, and only the same answer starts one.

// A job's finished searches are logged every slipReportPeriod seconds.
const slipReportPeriod = 1

func (d *Dispatcher) followSlip(slip ledger.Catch) {
	w := d.wake(slip.Job.ID())
	if w == nil || !d.needsSearch(slip) {
		return
	}
	if s, isNew := d.searchFor(w, slip); isNew {
		s.mayBePassing, s.isResumed = true, slip.Verdict.Index < d.ledger.Pool().Applied || !d.started
		d.beginSearch(s)
	}
}

func (d *Dispatcher) repeatSlip(s *faultSearch) {
	if s.work.trust.HasFewOwners() {
		return
	}
	sent := d.probe(s, d.agent(s.catch.Worker.ID()), s.span, true)
	s.deadline = d.probeDeadline(s, s.span, s.catch.Worker.Speed())
	if !sent && s.isResumed { // its worker may have repeated it to the last leader
		s.mayBePassing = false
		d.widen(s)
	}
}

// reportSlips logs which slips and catches a new leader need not search after.
func (d *Dispatcher) reportSlips(w *work) {
	if d.now < w.slipsReportedAt+slipReportPeriod || d.ledger.Pool().Halted != "" {
		return
	}
	w.slipsReportedAt = d.now
	through := d.SearchedThrough(w.id)
	for _, s := range w.searches {
		if len(s.awaited) > 0 { // even if the seal would no longer wait for it
			through = min(through, s.catch.Verdict.Index-1)
		}
	}
	logged := w.job.CatchesSearchedThrough()
	hasNews := d.ledger.RulesVersion() >= 7 && w.job.Running() && logged < w.lastCatch && logged < through
	if slips := d.ledger.SlipsIn(w.job); hasNews || len(slips) > 0 && slips[0].Verdict.Index <= through {
		d.out.Propose(&schema.Command{Op: &schema.Command_Searched{Searched: &schema.Searched{Job: w.id, Through: through}}})
	}
}

func (d *Dispatcher) hearSlipAgain(s *faultSearch, v *schema.Vote) {
	if !bytes.Equal(v.Hash, s.blockLie) {
		return
	}
	if s.mayBePassing = false; s.span.Level > 0 {
		d.narrow(s)
	} else {
		d.widen(s)
	}
}
