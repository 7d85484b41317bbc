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

// Prefetches reports whether the fleet is so large that prefetching pays.
func (d *Dispatcher) Prefetches() bool { return len(d.agents) > prefetch.Few }

// A reach says how much of an agent's work is about to be read.
type reach int

const (
	toGlance reach = iota // the leases that it got last, which show whether it has room or time
	toSend                // all that it holds, and the next that it is owed
	toQueue               // how long all that it holds will take
	toVisit               // all its leases, and all of their tasks
)

// leases returns those of the agent's that the reach covers.
func (r reach) leases(a *agent) (held, owed []*lease) {
	switch r {
	case toGlance:
		return a.held[max(min(a.slots, len(a.held))-1, 0):], a.owed[max(len(a.owed)-1, 0):]
	case toSend, toQueue:
		return a.held, a.owed[:min(len(a.owed), 1)]
	}
	return a.held, a.owed
}

// The heads of a lease and a task are as large as their first fields, which are all that a forecast reads. A patrol reads the task's front.
type (
	leaseHead [72]byte
	taskHead  [48]byte
	taskFront [128]byte
)

func prefetchAgents(agents []*agent, reach reach) {
	for _, a := range agents {
		prefetch.Of(a)
	}
	for _, a := range agents {
		held, _ := reach.leases(a)
		prefetch.Of(a.Worker)
		prefetch.Items(held)
		prefetch.Items(a.owed)
		if reach == toSend {
			prefetch.Items(a.uncounted[:cap(a.uncounted)])
		}
	}
	for _, a := range agents {
		a.Prefetch()
		held, owed := reach.leases(a)
		prefetchLeases(held)
		prefetchLeases(owed)
	}
	for _, a := range agents {
		switch held, owed := reach.leases(a); reach {
		case toGlance:
			prefetchLeases(a.owed[:min(len(a.owed), 1)])
			prefetchTasks[taskHead](held[:min(len(held), 1)])
		case toSend:
			prefetchTasks[task](owed)
		case toQueue:
			prefetchTasks[taskHead](held)
		case toVisit:
			prefetchTasks[taskFront](held)
			prefetchTasks[taskFront](owed)
		}
	}
}

func prefetchLeases(leases []*lease) {
	for _, l := range leases {
		prefetch.As[leaseHead](l)
	}
}

func prefetchTasks[Part any](leases []*lease) {
	for _, l := range leases {
		prefetch.As[Part](l.task)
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
	others := make([]*agent, 0, prefetch.Batch) // most have paused or resumed
	for _, hint := range hints {
		if hint.Block.Job == nil {
			others = append(others, d.agents[hint.Worker])
		} else {
			agents, blocks = append(agents, d.agents[hint.Worker]), append(blocks, hint.Block)
		}
	}
	prefetchAgents(agents, toSend)
	prefetchAgents(others, toVisit)
	for i, a := range agents {
		if l := find(a.held, blocks[i].Job.ID(), blocks[i].Span); l != nil {
			prefetch.Of(l.task)
		}
		held, _ := toGlance.leases(a)
		prefetchTasks[taskHead](held)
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

// prefetchPatrol asks for some tasks, and for all that the visits to their agents will read.
func (d *Dispatcher) prefetchPatrol(tasks []*task, visitedBefore float64) {
	if len(tasks) == 0 {
		return
	}
	for _, t := range tasks {
		prefetch.As[taskFront](t)
	}
	for _, t := range tasks {
		prefetchLeases(t.leases)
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
}

// prefetchPicks asks for the agents that a task's earlier draws have passed over.
func (d *Dispatcher) prefetchPicks(picks []trust.Grant) {
	if len(picks) == 0 || !d.Prefetches() {
		return
	}
	agents := make([]*agent, 0, maxCandidates)
	for _, p := range picks {
		agents = append(agents, d.agentOf(p.Machine()))
	}
	prefetchAgents(agents, toQueue)
}

// A lookahead is a source of random numbers that knows its next few. They are as secret as before.
type lookahead struct {
	source rand.Source
	next   [4 * prefetch.Batch]uint64 // a ring
	// used counts the numbers that it has given out, and prefetched those whose agents have been asked for.
	used, prefetched uint
	// glances counts the last looks in a row that needed no more than a glance at their agents.
	glances int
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
// as fractions: its place among the agents, and the weight that it needs. A ticket takes two as well, so some are asked for in vain.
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
	}
	for _, m := range met {
		prefetch.Of(m)
	}
	agents, reach := make([]*agent, 0, samples), toQueue
	for i, m := range met {
		if needs[i] <= draw.Weight(m) {
			agents = append(agents, d.agentOf(m))
		}
	}
	if l.glances > low {
		reach = toGlance
	}
	prefetchAgents(agents, reach)
}
