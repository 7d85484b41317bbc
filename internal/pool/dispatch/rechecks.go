package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// One catch can reopen blocks in thousands of small sealed jobs. If each had a [work] at once,
// every tick would look at them all, and running jobs would get almost none of its time. So they take turns.
const (
	rechecksAtOnce = 16
	// One that is not done after recheckTurn seconds goes on, and lets another start. It may wait long for voters.
	recheckTurn = 2
)

// rechecks has the sealed jobs that wait for their turns.
type rechecks struct {
	queue  []*ledger.Job // it may also have some that wait no longer
	queued map[uint64]bool
}

// recheck is for a sealed job that has blocks to run again, and no work.
func (d *Dispatcher) recheck(j *ledger.Job) {
	switch r := &d.rechecks; {
	case r.queued[j.ID()]:
	case d.freeRecheckTurns() > 0:
		d.addWork(j)
	default:
		r.queue, r.queued[j.ID()] = append(r.queue, j), true
	}
}

func (d *Dispatcher) freeRecheckTurns() int {
	free := rechecksAtOnce
	for _, w := range d.work {
		if w.job.Sealed() && d.now < w.began+recheckTurn {
			free--
		}
	}
	return free
}

// moveUpRechecks lets a job that a running one rests on go ahead of the rest.
func (d *Dispatcher) moveUpRechecks() {
	r := &d.rechecks
	if len(r.queue) == 0 {
		return
	}
	for _, w := range slices.Clone(d.work) {
		if source := w.job.SourceInDoubt(); source != nil {
			d.wakeRecheck(source.ID())
		}
	}
	for ; len(r.queue) > 0 && d.freeRecheckTurns() > 0; r.queue = r.queue[1:] {
		d.wakeRecheck(r.queue[0].ID())
	}
}

func (d *Dispatcher) wakeRecheck(job uint64) {
	if !d.rechecks.queued[job] {
		return
	}
	delete(d.rechecks.queued, job)
	if j := d.ledger.Job(job); j.Sealed() && j.Unsettled() > 0 {
		d.addWork(j)
	}
}
