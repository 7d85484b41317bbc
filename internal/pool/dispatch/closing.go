package dispatch

import "github.com/tidepool-compute/tidepool/internal/pool/schema"

// closeIfAllHeard asks the ledger to close a block's vote if nobody is left who could add to it.
// It follows each count of a block, and each vain search for an agent.
func (d *Dispatcher) closeIfAllHeard(t *task) {
	if !d.started {
		return
	}
	request := t.Closing(t.trouble.bars, t.isUnable)
	if request != nil {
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
		switch {
		case d.referee.HasLeft(&l.agent.Machine):
			d.reassign([]*lease{l})
			return
		case d.referee.IsAbsent(&l.agent.Machine):
			d.closeIfAllHeard(t)
		}
	}
}

// waitsForVoters says in words what kind of vote a job lacks, if more owners alone would not be the answer.
func (w *work) waitsForVoters() string {
	why := w.trust.Lacks()
	for _, t := range w.firstWaiting() {
		if why == "" && t.place >= 0 && len(t.leases) == 0 {
			why = t.Lacks()
		}
	}
	return why
}
