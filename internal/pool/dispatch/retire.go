package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A job that is paused, stopped or cancelled may have a million leases, and to end them all at once
// would hold the leader for a second. Its agents hear at once that the job has no more. But its tasks are
// dropped a few at each tick, and an agent sheds what it still has of them before anything else is done with it.

func (d *Dispatcher) retire(w *work) {
	w.retired, d.retiring = true, append(d.retiring, w)
	d.dropTasks(w, leasesPerCall)
	d.work = slices.DeleteFunc(d.work, func(other *work) bool { return other == w })
	delete(d.workByID, w.id)
	d.discharge(w)
	d.out.Retire(w.id)
	w.job.Shrink()
}

func (d *Dispatcher) goOnRetiring() {
	if len(d.retiring) > 0 {
		d.dropTasks(d.retiring[0], leasesPerCall)
		d.toFeed = float64(len(d.hungry))
	}
}

// finishRetiring is for a job that is resumed, whose new leases must not be taken for its old ones.
func (d *Dispatcher) finishRetiring(job uint64) {
	if w := d.retiringWork(job); w != nil {
		d.dropTasks(w, len(w.tasks))
	}
}

func (d *Dispatcher) retiringWork(job uint64) *work {
	if at := slices.IndexFunc(d.retiring, func(w *work) bool { return w.id == job }); at >= 0 {
		return d.retiring[at]
	}
	return nil
}

func (d *Dispatcher) dropTasks(w *work, most int) {
	for ; most > 0 && len(w.tasks) > 0; most-- {
		d.dropTask(w.tasks[len(w.tasks)-1])
	}
	if len(w.tasks) == 0 {
		d.retiring = slices.DeleteFunc(d.retiring, func(other *work) bool { return other == w })
	}
}

// shed withdraws the agent's leases of retired jobs.
func (d *Dispatcher) shed(a *agent) {
	if len(d.retiring) == 0 || a == nil {
		return
	}
	for _, leases := range [][]*lease{a.owed, a.held, a.uncounted} {
		for _, l := range slices.Backward(slices.Clone(leases)) {
			if d.retiringWork(l.job) != nil {
				d.withdraw(l)
			}
		}
	}
}

// heardFrom returns the agent that a message or a command is about, or nil.
func (d *Dispatcher) heardFrom(id ledger.WorkerID) *agent {
	a := d.agent(id)
	d.shed(a)
	return a
}
