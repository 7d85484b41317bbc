package dispatch

import (
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
)

// Nothing in this file changes anything but the time. Package prefetch explains it.

// The heads of a lease and a task are as large as their first fields, which are all that a forecast reads.
type (
	leaseHead [72]byte
	taskHead  [128]byte
)

// PrefetchWorkers asks for what hearing some attached workers will read.
func (d *Dispatcher) PrefetchWorkers(ids []ledger.WorkerID) {
	agents := make([]*agent, 0, prefetch.Batch)
	for _, id := range ids {
		if a := d.agent(id); a != nil {
			agents = append(agents, a)
		}
	}
	d.prefetchAgents(agents)
}

// PrefetchBlocks asks for some blocks and their tasks.
func (d *Dispatcher) PrefetchBlocks(refs []ledger.BlockRef) {
	if w := d.workByID[refs[0].Job.ID()]; w != nil {
		for _, ref := range refs {
			prefetch.Of(w.byStart.at(ref.Span.Start))
		}
	}
	d.ledger.PrefetchBlocks(refs)
}

// prefetchVoters asks for the agents and tasks of the leases that some votes end.
func (d *Dispatcher) prefetchVoters(votes []*schema.Vote) {
	w := d.workByID[votes[0].Job]
	for _, v := range votes {
		prefetch.Of(d.agent(ledger.WorkerID(v.Worker)))
		if w != nil {
			prefetch.Of(w.byStart.at(v.Start))
		}
	}
	for _, v := range votes {
		if a := d.agent(ledger.WorkerID(v.Worker)); a != nil {
			prefetch.Items(a.uncounted)
		}
	}
}

// prefetchAgents asks for some agents, their workers, the leases that they hold, and the next that each is owed.
func (d *Dispatcher) prefetchAgents(agents []*agent) {
	if len(d.agents) <= prefetch.Few {
		return
	}
	for _, a := range agents {
		prefetch.Of(a)
	}
	for _, a := range agents {
		prefetch.Of(a.Worker)
		prefetch.Items(a.held)
		prefetch.Items(a.owed)
		prefetch.Items(a.uncounted[:cap(a.uncounted)])
	}
	for _, a := range agents {
		a.Prefetch()
		for _, l := range a.held {
			prefetch.As[leaseHead](l)
		}
		if len(a.owed) > 0 {
			prefetch.Of(a.owed[0])
		}
	}
}

// prefetchForecast asks for what it takes to say when some of an agent's leases will end.
func (d *Dispatcher) prefetchForecast(leases []*lease) {
	if len(d.agents) <= prefetch.Few {
		return
	}
	for _, l := range leases {
		prefetch.Of(l)
	}
	for _, l := range leases {
		prefetch.As[taskHead](l.task)
	}
}
