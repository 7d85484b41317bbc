package dispatch

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A job that is paused, stopped or cancelled may have a million leases, and to end them all at once would hold
// the leader for a second. Its agents hear at once that the job has no more. But a large job's leases stay on record until
// a sweep of the fleet comes by, or until their agents are next dealt with.

func (d *Dispatcher) retire(w *work) {
	d.dropWork(w)
	if !d.IsChecking(w.id) {
		d.out.Retire(w.id)
	}
}

func (d *Dispatcher) dropWork(w *work) {
	w.retired = true
	if len(w.tasks) > leasesPerCall {
		d.unswept = d.agents
	}
	for 0 < len(w.tasks) && len(w.tasks) <= leasesPerCall {
		d.dropTask(w.tasks[0])
	}
	d.work.remove(w)
	d.queue.leave(w.id)
	d.stir(w.heads)
	d.offer(w)
	d.count(w)
	delete(d.workByID, w.id)
	d.discharge(w)
}

func (d *Dispatcher) sweep() {
	for leases := 0; len(d.unswept) > 0 && leases < leasesPerCall; d.unswept = d.unswept[1:] {
		if a := d.unswept[0]; a != nil {
			leases += 1 + len(a.held) + len(a.owed)
			d.shed(a)
			d.wantFill(a)
		}
	}
}

// shed withdraws the agent's leases of retired jobs. It comes before all else that is done with an agent.
func (d *Dispatcher) shed(a *agent) {
	if len(d.unswept) == 0 || a == nil {
		return
	}
	for _, l := range slices.Concat(a.owed, a.held, a.uncounted) {
		if l.task.work.retired {
			d.withdraw(l)
		}
	}
}

// heardFrom returns the agent that a message or a command is about, or nil.
func (d *Dispatcher) heardFrom(id ledger.WorkerID) *agent {
	a := d.agent(id)
	d.shed(a)
	return a
}
