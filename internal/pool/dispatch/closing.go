package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// An agent is silent once it has run a block that others have answered for silentFactor times as long as that should take, and silentSeconds more.
const silentFactor, silentSeconds = 16, 600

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

// stopAwaitingTheAbsent is for a task whose lease is with an agent that has gone or is silent, and that nobody
// else can take. While it seems to have its leases, nothing else would close it or ask a backer again.
func (d *Dispatcher) stopAwaitingTheAbsent(t *task) {
	d.referIfHeldUp(t)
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
		case d.now-t.openedAt > silentSeconds && slices.ContainsFunc(l.agent.held, d.isUnanswered):
			r := t.work.rests[l.agent.ID()]
			r.silent = true
			t.work.rests[l.agent.ID()] = r
			d.closeIfAllHeard(t)
		}
	}
}

// isUnanswered goes by an ordinary block too, since a liar can claim any time for its own.
func (d *Dispatcher) isUnanswered(l *lease) bool {
	t := l.task
	return l.running() && t.firstIndex != 0 && d.ran(l) > silentSeconds+silentFactor*max(t.seconds(), t.meanSeconds())/l.agent.timedSpeed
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
