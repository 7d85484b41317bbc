package dispatch

import (
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// askForRecount has the ledger go on with its recounts, one command at a time, so that votes get their turns.
func (d *Dispatcher) askForRecount() {
	if d.ledger.Recounting() && !d.recountAsked {
		d.recountAsked = true
		d.out.Propose(&schema.Command{Op: &schema.Command_Recount{Recount: true}})
	}
}

// observeRecount takes on the blocks that a raised assurance has reopened.
func (d *Dispatcher) observeRecount(outcome ledger.Outcome) {
	d.recountAsked = d.recountAsked && !outcome.Recounted
	for _, ref := range outcome.Reopened {
		w := d.wake(ref.Job.ID())
		if w == nil || ref.Job.VotesDropped() {
			continue
		}
		if b := ref.Job.Block(ref.Span); reopened(b) && w.taskAt(ref.Span) == nil {
			w.backlog.add(ref.Span)
		} else {
			d.reconsider(ref)
		}
	}
	if outcome.Recounted {
		d.askForRecount() // a job that is all but sealed waits for the last step
	}
}
