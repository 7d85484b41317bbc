package dispatch

import (
	"iter"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
)

type (
	// Capacity is what an agent says that it can take.
	Capacity = trust.Capacity
	// Presence is what an agent says of itself when it attaches.
	Presence = trust.Claims
)

// An agent is a worker that has been attached to this leader. The ledger's worker has its record, and
// its machine all that a draw depends on: its connection, claims and speed. The rest is its leases and their times.
type agent struct {
	trust.Machine
	// stoppedAt is when it paused or lost its connection, or never while it works.
	stoppedAt float64
	workload
	checkLine

	// Only [lease.moveTo] changes these lists, and owedWork.
	held         []*lease // sent and not answered, in the order that they run
	owed         []*lease // drawn for it and not sent, in the order that they will be
	uncounted    []*lease // answered, and not yet applied
	owedWork     float64
	loading      *work // or nil
	loadingSince float64

	// timedSpeed is what its last answers have shown. It is expected to have that, unless it is in doubt.
	timedSpeed                       float64
	visitedAt                        float64
	lastProbation                    ledger.BlockRef
	restUntil                        float64
	relapses                         int // on probation
	wantsFill                        bool
	isHungry                         bool
	isListedAsGone, isListedAsAbsent bool
	// offers counts the times that it has connected or changed its capacity, the last at offeredAt.
	offers    int
	offeredAt float64
	// exposed is set once a fault search has shown it to repeat another's lie, which needs no second search.
	exposed bool
}

// A roster is some agents that may run a job, and their sums.
type roster struct {
	*trust.Roster
	census census
}

func (d *Dispatcher) roster(group string) *roster {
	r := d.rosters[group]
	if r == nil {
		r = &roster{Roster: d.referee.Roster(group)}
		d.rosters[group] = r
		d.takeCensus(r)
	}
	return r
}

// agentOf returns one that is away for a machine that has been forgotten, which a crew or an old draw may still name.
func (d *Dispatcher) agentOf(m *trust.Machine) *agent {
	if a := d.agents[m.ID()]; a != nil && &a.Machine == m {
		return a
	}
	return &agent{Machine: *m}
}

func (d *Dispatcher) agentsOf(r *roster) iter.Seq[*agent] {
	return func(yield func(*agent) bool) {
		for _, m := range r.Machines() {
			if !yield(d.agentOf(m)) {
				return
			}
		}
	}
}

func (d *Dispatcher) agent(id ledger.WorkerID) *agent {
	if int(id) >= len(d.agents) {
		return nil
	}
	return d.agents[id]
}

// Attach says that a worker has connected, and holds some leases already. It
// replaces any earlier connection of that worker.
func (d *Dispatcher) Attach(now time.Duration, w *ledger.Worker, presence Presence, held []Lease) {
	d.now = now.Seconds()
	defer d.fillWanted()
	if missing := int(w.ID()) + 1 - len(d.agents); missing > 0 {
		d.agents = append(d.agents, make([]*agent, missing)...)
	}
	a := d.heardFrom(w.ID())
	if a == nil {
		a = &agent{stoppedAt: never, timedSpeed: d.recordedSpeed(w)}
		d.agents[w.ID()] = a
	}
	hadPaused := a.Connected() && a.Offer().Slots == 0
	d.referee.Connect(&a.Machine, w, presence)
	a.Weigh(a.timedSpeed)
	d.fit(a, hadPaused)
	a.forgetSentChecks()
	d.reconcile(a, held)
	d.wantFill(a)
}

// Detach says that a worker's connection has ended. It may well be computing
// still, or be back after a closed lid, so it keeps its leases until their jobs need them.
func (d *Dispatcher) Detach(now time.Duration, id ledger.WorkerID) {
	d.now = now.Seconds()
	a := d.agent(id)
	if a == nil || !a.Connected() {
		return
	}
	a.stoppedAt = d.now
	d.referee.Disconnect(&a.Machine)
	d.noteDeparture(a)
	d.noteAbsent(a)
}

// dismiss gives all of an agent's leases to others.
func (d *Dispatcher) dismiss(a *agent) {
	d.shed(a)
	if a != nil {
		d.reassign(slices.Concat(a.owed, a.held, a.uncounted))
		d.markHungry(a)
	}
}

// SetCapacity says that an agent can now take more, or less. With no slots it is paused, and its shards stand still.
func (d *Dispatcher) SetCapacity(now time.Duration, id ledger.WorkerID, capacity Capacity) {
	d.now = now.Seconds()
	defer d.fillWanted()
	a := d.agent(id)
	hadPaused := a.Offer().Slots == 0
	a.Weigh(a.timedSpeed)
	d.referee.Offer(&a.Machine, capacity)
	d.fit(a, hadPaused)
	if d.pace.overloaded { // its leases must wait for their straggler checks
		d.wantFill(a)
	} else {
		d.visit(a)
	}
}

func (d *Dispatcher) fit(a *agent, hadPaused bool) {
	a.offers, a.offeredAt = a.offers+1, d.now
	if a.Offer().Slots == 0 {
		d.stop(a)
		return
	}
	if a.AwaySeconds() > 0 {
		d.absences = append(d.absences, &schema.Absence{Worker: uint32(a.ID())})
	}
	d.resume(a, hadPaused)
	d.startNext(a)
}

// available reports whether the agent can be given anything now.
func (d *Dispatcher) available(a *agent) bool {
	return a.Connected() && a.Offer().Slots > 0 && !a.Banned() && !a.Left() && (d.now >= a.restUntil || a.MayVote())
}
