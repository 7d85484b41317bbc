package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// This file has what the log is told of fault searches, and what they learn from it.

// observeSearches comes before the dispatcher follows the jobs that a command has changed.
func (d *Dispatcher) observeSearches(command *schema.Command, outcome ledger.Outcome) {
	if w := d.workByID[command.GetSearched().GetJob()]; w != nil && d.proposed(command) {
		w.reportSearchesAt = 0
	}
	switch news := command.GetWiden(); {
	case outcome.Err != nil:
	case command.GetFinish() != nil:
		d.searchOnAfterSeal(d.workByID[command.GetFinish().Job])
	case news != nil:
		for _, c := range d.ledger.CatchesIn(d.ledger.Job(news.Job)) {
			if uint32(c.Worker.ID()) == news.Worker && c.Verdict.Index == news.Verdict && d.proposed(command) == news.SenderOnly {
				d.followCatch(c)
			}
		}
	}
}

// announceSearch has the other cells widen it too, and a later holder of this one.
func (d *Dispatcher) announceSearch(s *faultSearch) {
	if !s.announced && d.ledger.LogsSearches() {
		s.announced = true
		d.proposeWidening(s, false)
	}
}

// searchOnAfterSeal begins again the searches that a job did not wait for to the end. On a busy fleet, their probes may not even have started.
func (d *Dispatcher) searchOnAfterSeal(w *work) {
	if w == nil || !d.ledger.LogsSearches() {
		return
	}
	for _, s := range w.searches {
		if !s.hasHeardEnough() {
			d.proposeWidening(s, true)
		}
	}
}

func (d *Dispatcher) proposeWidening(s *faultSearch, senderOnly bool) {
	d.out.Propose(&schema.Command{Op: &schema.Command_Widen{Widen: &schema.Widening{
		Job: s.work.id, Worker: uint32(s.catch.Worker.ID()), Verdict: s.catch.Verdict.Index, SenderOnly: senderOnly,
		Range: &schema.FaultRange{Start: s.span.Start, Level: uint32(s.span.Level), Lie: s.lie, Repeated: s.repeated},
	}}})
}

// reportSearches tells the log once the job need wait for none of this cell's.
func (d *Dispatcher) reportSearches(w *work) {
	if d.now >= w.reportSearchesAt && w.job.SearchingIn(d.cell) && !d.Searching(w.id) && d.ledger.Pool().Halted == "" {
		w.reportSearchesAt = d.now + reportPatience
		d.out.Propose(&schema.Command{Op: &schema.Command_Searched{Searched: &schema.Searched{Job: w.id, Through: d.ledger.Pool().Applied}}})
	}
}

// Searching reports whether a job should wait to be sealed, because a fault search may yet void some of its votes.
// A paused job has no searches. They begin again when it is resumed.
func (d *Dispatcher) Searching(job uint64) bool {
	if w := d.workByID[job]; w != nil {
		return slices.ContainsFunc(w.searches, d.holdsSeal)
	}
	j := d.ledger.Job(job)
	return j != nil && d.tuning.SearchShare > 0 && slices.ContainsFunc(d.ledger.CatchesIn(j), func(c ledger.Catch) bool {
		_, owed := d.ledger.SearchOwed(c, d.cell)
		return owed
	})
}

// SearchedThrough returns a log index up to which all catches in a job have had their searches. Only rules that log no searches use it.
func (d *Dispatcher) SearchedThrough(job uint64) uint64 {
	w := d.workByID[job]
	if w == nil {
		return 0
	}
	index := d.ledger.Pool().Applied
	for _, s := range w.searches {
		if d.holdsSeal(s) {
			index = min(index, s.catch.Verdict.Index-1)
		}
	}
	return index
}
