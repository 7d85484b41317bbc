package dispatch

import (
	"math/bits"
	"math/rand/v2"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
)

// Nothing in this file changes anything but the time. Package prefetch explains it.

// Prefetches reports whether the fleet is so large that prefetching pays.
func (d *Dispatcher) Prefetches() bool { return len(d.agents) > prefetch.Few }

// A reach says how much of an agent's work is about to be read.
type reach int

const (
	toQueue reach = iota // how long its running leases will take
	toSend               // also the next lease that it is owed
	toVisit              // all its leases, and all of their tasks
)

func prefetchAgents(agents []*agent, reach reach) {
	owedOf := func(a *agent) []*lease {
		if reach == toVisit {
			return a.owed
		}
		return a.owed[:min(len(a.owed), 1)]
	}
	for _, a := range agents {
		prefetch.Of(a)
	}
	for _, a := range agents {
		prefetch.Of(a.Worker)
		prefetch.Items(a.held)
		prefetch.Items(a.uncounted[:cap(a.uncounted)])
		prefetch.Items(owedOf(a))
		if reach == toQueue {
			prefetch.Items(a.owed)
		}
	}
	for _, a := range agents {
		a.Prefetch()
		for _, leases := range [...][]*lease{a.held, a.uncounted, owedOf(a)} {
			for _, l := range leases {
				prefetch.Of(l)
			}
		}
		if reach == toQueue && len(a.owed) > 1 {
			prefetch.Of(a.owed[len(a.owed)-1])
		}
	}
	for _, a := range agents {
		for _, l := range a.held {
			l.task.prefetch(reach == toVisit)
		}
		if reach != toQueue {
			for _, l := range owedOf(a) {
				l.task.prefetch(true)
			}
		}
	}
}

// A taskHead is as large as a task's first fields, which say how long it takes.
type taskHead [64]byte

// prefetch asks for the whole task, or for what says how long it takes.
func (t *task) prefetch(whole bool) {
	if whole {
		prefetch.Of(t)
	} else {
		prefetch.As[taskHead](t)
	}
}

// A Hint says that a worker is about to be heard, and of which block, if any.
type Hint struct {
	Worker ledger.WorkerID
	Block  ledger.BlockRef
}

// Prefetch asks for what hearing some attached workers will read.
func (d *Dispatcher) Prefetch(hints []Hint) {
	agents, blocks := make([]*agent, 0, prefetch.Batch), make([]ledger.BlockRef, 0, prefetch.Batch)
	for _, hint := range hints {
		if agents = append(agents, d.agents[hint.Worker]); hint.Block.Job != nil {
			blocks = append(blocks, hint.Block)
		}
	}
	prefetchAgents(agents, toSend)
	for i, hint := range hints {
		if j := hint.Block.Job; j != nil {
			if l := find(agents[i].held, j.ID(), hint.Block.Span); l != nil {
				prefetch.Of(l.task)
			}
		}
	}
	d.ledger.PrefetchBlocks(blocks)
}

// due returns the next batch of a list if the caller has come to its start, and otherwise nothing.
func due[T any](d *Dispatcher, list []T, at int) []T {
	if at%prefetch.Batch != 0 || !d.Prefetches() {
		return nil
	}
	return list[at:min(at+prefetch.Batch, len(list))]
}

// prefetchVoters asks for the leases that some votes end.
func (d *Dispatcher) prefetchVoters(votes []*schema.Vote) {
	if len(votes) == 0 {
		return
	}
	agents := make([]*agent, 0, prefetch.Batch)
	for _, v := range votes {
		if a := d.agent(ledger.WorkerID(v.Worker)); a != nil {
			agents = append(agents, a)
			prefetch.Of(a)
		}
	}
	for _, a := range agents {
		prefetch.Items(a.uncounted)
	}
	for _, a := range agents {
		for _, l := range a.uncounted {
			prefetch.Of(l)
		}
	}
	for _, a := range agents {
		for _, l := range a.uncounted {
			prefetch.Of(l.task)
		}
	}
}

// prefetchReviewed asks for some blocks and their tasks.
func (d *Dispatcher) prefetchReviewed(refs []ledger.BlockRef) {
	if len(refs) == 0 {
		return
	}
	if w := d.workByID[refs[0].Job.ID()]; w != nil {
		for _, ref := range refs {
			prefetch.Of(w.byStart.at(ref.Span.Start))
		}
	}
	d.ledger.PrefetchBlocks(refs)
}

// prefetchPatrol asks for some tasks, and for all that the visits to their agents will read.
func (d *Dispatcher) prefetchPatrol(tasks []*task, visitedBefore float64) {
	if len(tasks) == 0 {
		return
	}
	for _, t := range tasks {
		prefetch.Of(t)
	}
	for _, t := range tasks {
		for _, l := range t.leases {
			prefetch.Of(l.agent)
		}
	}
	agents := make([]*agent, 0, prefetch.Batch)
	for _, t := range tasks {
		for _, l := range t.leases {
			if l.agent.visitedAt <= visitedBefore {
				agents = append(agents, l.agent)
			}
		}
	}
	prefetchAgents(agents, toVisit)

	// A visit also asks how far the other runs of each task have come.
	others := make([]*lease, 0, prefetch.Batch)
	for _, a := range agents {
		for _, leases := range [...][]*lease{a.held, a.owed} {
			for _, l := range leases {
				if len(l.task.leases) > 1 {
					others = append(others, l.task.leases...)
				}
			}
		}
	}
	for _, l := range others {
		prefetch.Of(l)
	}
	for _, l := range others {
		prefetch.Of(l.agent)
	}
}

// prefetchPicks asks for the agents that a task's earlier draws have passed over.
func (d *Dispatcher) prefetchPicks(picks []pick) {
	if len(picks) == 0 || !d.Prefetches() {
		return
	}
	agents := make([]*agent, 0, maxLooks)
	for _, p := range picks {
		agents = append(agents, p.agent)
	}
	prefetchAgents(agents, toQueue)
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

// prefetchDraws asks for the agents that the next samples will meet. A sample takes two numbers,
// and the first, as a fraction, is its place among the agents. A ticket takes two as well, so some are asked for in vain.
func (d *Dispatcher) prefetchDraws(among []*agent) {
	const samples, low = prefetch.Batch / 2, 3
	l := d.lookahead
	if len(among) <= prefetch.Few || l.prefetched >= l.used+2*low && (l.prefetched-l.used)%2 == 0 {
		return
	}
	if l.prefetched < l.used || (l.prefetched-l.used)%2 != 0 {
		l.prefetched = l.used
	}
	var agents [samples]*agent
	for i := range agents {
		place, _ := bits.Mul64(*l.at(l.prefetched), uint64(len(among)))
		agents[i], l.prefetched = among[place], l.prefetched+2
	}
	prefetchAgents(agents[:], toQueue)
}
