package dispatch

import (
	"math/bits"
	"math/rand/v2"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
)

// Nothing in this file changes anything but the time. Package prefetch explains it.

// The heads of a lease and a task are as large as their first fields, which are all that a pass over them reads.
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

// prefetchAgents asks for what giving some agents their next leases will read.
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
		prefetch.Items(a.owed[:min(len(a.owed), 1)])
	}
	for _, a := range agents {
		a.Prefetch()
		prefetchLeases[leaseHead](a.held)
		prefetchLeases[lease](a.owed[:min(len(a.owed), 1)])
	}
}

func prefetchLeases[Part any](leases []*lease) {
	for _, l := range leases {
		prefetch.As[Part](l)
	}
}

// prefetchLine asks for what a visit reads of some leases.
func prefetchLine(leases []*lease) {
	prefetchLeases[lease](leases)
	for _, l := range leases {
		prefetch.As[taskHead](l.task)
	}
}

// prefetchHolders asks for the way from some tasks to their agents.
func prefetchHolders(tasks []*task) {
	for _, t := range tasks {
		prefetch.As[taskHead](t)
	}
	for _, t := range tasks {
		prefetchLeases[lease](t.leases)
	}
	for _, t := range tasks {
		for _, l := range t.leases {
			prefetch.Of(l.agent)
		}
	}
}

// A lookahead is a source of random numbers that knows its next few. They are as secret as before.
type lookahead struct {
	source rand.Source
	next   [4 * prefetch.Batch]uint64 // a ring
	// used counts the numbers that it has given out, and prefetched those whose agents have been asked for.
	used, prefetched uint
}

func newLookahead(source rand.Source) *lookahead {
	l := &lookahead{source: source}
	for i := range l.next {
		l.next[i] = source.Uint64()
	}
	return l
}

func (l *lookahead) at(place uint) *uint64 { return &l.next[place%uint(len(l.next))] }

func (l *lookahead) Uint64() uint64 {
	next := l.at(l.used)
	number := *next
	*next, l.used = l.source.Uint64(), l.used+1
	return number
}

// prefetchDraws asks for the agents that the next samples will meet. A sample takes two
// numbers, as fractions: its place among the agents, and the weight that it needs. A ticket takes two as well, so some are asked for in vain.
func (d *Dispatcher) prefetchDraws(draw *trust.Draw) {
	const samples, low = prefetch.Batch / 2, 3
	l, among := d.lookahead, draw.Among()
	if len(among) <= prefetch.Few || l.prefetched >= l.used+2*low && (l.prefetched-l.used)%2 == 0 {
		return
	}
	if l.prefetched < l.used || (l.prefetched-l.used)%2 != 0 {
		l.prefetched = l.used
	}
	var met [samples]*trust.Machine
	var needs [samples]float64
	for i := range met {
		place, _ := bits.Mul64(*l.at(l.prefetched), uint64(len(among)))
		met[i], needs[i] = among[place], float64(*l.at(l.prefetched + 1)%(1<<53))/(1<<53)
		l.prefetched += 2
		prefetch.Of(met[i])
	}
	agents := make([]*agent, 0, samples)
	for i, m := range met {
		if needs[i] <= draw.Weight(m) {
			agents = append(agents, d.agentOf(m))
			prefetch.Of(d.agentOf(m))
			prefetch.Of(m.Worker)
		}
	}
	for _, a := range agents {
		a.Prefetch()
	}
}
