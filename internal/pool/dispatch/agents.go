package dispatch

import (
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// Capacity is what an agent says that it can take. It bounds what the agent is
// sent, so a false claim costs only the agent.
type Capacity struct {
	Slots       int
	MemoryBytes uint64
	DiskBytes   uint64
}

// Presence is what an agent says of itself when it attaches.
type Presence struct {
	Capacity Capacity
	Platform string
	Version  string
	// Cached says that it downloads through its office's cache.
	Cached bool
}

// An agent is a worker that has been attached to this leader.
type agent struct {
	*ledger.Worker
	owner uint32 // its worker's, which draws would otherwise fetch from far away in memory
	Presence
	offer     offer
	isArbiter bool
	attached  bool
	places    [2]int // in the roster of all agents, and in its group's
	// stoppedAt is when it paused or lost its connection, or never while it works.
	stoppedAt float64
	// slots is what it has when it works. Its running leases fill busySlots of them, or could use more.
	slots, busySlots int
	aside            int    // of its held leases, which wait for a load
	booked           uint64 // the memory of those that run

	held               []*lease // sent and not answered, in the order that they run
	owed               []*lease // drawn for it and not sent, in the order that they will be
	uncounted          []*lease // answered, and not yet applied
	heldWork, owedWork float64
	loads              []load

	// timedSpeed is what its last answers have shown, and speed what it is expected to have now.
	timedSpeed, speed float64
	visitedAt         float64
	lastProbation     ledger.BlockRef
	shun              shun
	restUntil         float64
	isAway            bool
	isHungry          bool
	// exposed is set once a hunt has shown it to repeat another's lie, which needs no second hunt.
	exposed bool
}

// Owner returns the number of whoever answers for the agent.
func (a *agent) Owner() uint32 { return a.owner }

// machines counts those that each owner has attached, by the owner's number.
type machines []int32

func (m *machines) add(owner uint32) {
	*m = append(*m, make(machines, max(int(owner)+1-len(*m), 0))...)
	(*m)[owner]++
}

func (m machines) of(owner uint32) int {
	if int(owner) >= len(m) {
		return 0
	}
	return int(m[owner])
}

// A roster lists agents so that one can be picked at random.
type roster struct {
	agents []*agent
	place  int // which of an agent's places is in this roster
	census census
}

func (r *roster) add(a *agent) {
	a.places[r.place] = len(r.agents)
	r.agents = append(r.agents, a)
	r.census.stale++
}

func (r *roster) remove(a *agent) {
	last := r.agents[len(r.agents)-1]
	last.places[r.place] = a.places[r.place]
	r.agents[a.places[r.place]] = last
	r.agents = r.agents[:len(r.agents)-1]
	r.census.stale++
}

func (d *Dispatcher) roster(group string) *roster {
	r := d.rosters[group]
	if r == nil {
		r = &roster{place: min(len(group), 1)}
		d.rosters[group] = r
		d.takeCensus(r)
	}
	return r
}

func (d *Dispatcher) rostersOf(a *agent) []*roster {
	if a.Group() == "" {
		return []*roster{d.everyone}
	}
	return []*roster{d.everyone, d.roster(a.Group())}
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
	if missing := int(w.ID()) + 1 - len(d.agents); missing > 0 {
		d.agents = append(d.agents, make([]*agent, missing)...)
	}
	a := d.heardFrom(w.ID())
	if a == nil {
		a = &agent{Worker: w, owner: w.Owner(), slots: 1, stoppedAt: never}
		d.machines.add(w.Owner())
		a.timedSpeed, d.agents[w.ID()] = d.recordedSpeed(a), a
	}
	hadPaused := a.attached && a.Capacity.Slots == 0
	a.Presence, a.speed = presence, a.timedSpeed
	if !a.attached {
		a.attached = true
		for _, r := range d.rostersOf(a) {
			r.add(a)
		}
	}
	d.noteOffer(a)
	d.fit(a, hadPaused)
	d.reconcile(a, held)
	d.fill(a)
}

// reconcile squares the leases that an agent reports with those on record.
func (d *Dispatcher) reconcile(a *agent, reported []Lease) {
	// False claims are cancelled before anything else is sent, since a gateway shows an agent the jobs that it still holds.
	reported = slices.DeleteFunc(slices.Clone(reported), func(r Lease) bool {
		_, valid := d.openTicket(a.ID(), r)
		if !valid {
			d.out.Cancel(a.ID(), r.Job, r.Span)
		}
		return !valid
	})
	// What it lacks is sent again, not drawn again: reconnecting is no way to shed a lease.
	for _, l := range a.held {
		if !slices.ContainsFunc(reported, func(r Lease) bool { return l.isFor(r.Job, r.Span) }) {
			if l.running() && !l.restarted {
				l.startedAt, l.restarted = min(d.now, a.stoppedAt), true
			}
			d.transmit(l)
		}
	}
	for _, r := range reported {
		if find(a.held, r.Job, r.Span) == nil && find(a.uncounted, r.Job, r.Span) == nil && !d.adopt(a, r) {
			d.out.Cancel(a.ID(), r.Job, r.Span)
		}
	}
}

// adopt takes on a lease from an earlier leader, or one that had expired, if it is still of use.
func (d *Dispatcher) adopt(a *agent, reported Lease) bool {
	d.wake(reported.Job)
	w := d.workByID[reported.Job]
	drawn, _ := d.openTicket(a.ID(), reported)
	if w == nil || drawn == draw.Probe || !a.MayVote() || find(a.owed, reported.Job, reported.Span) != nil {
		return false
	}
	t := w.taskAt(reported.Span)
	if t == nil && w.uncut.claim(reported.Span) {
		t = d.addTask(w, reported.Span)
	}
	if t == nil && len(w.backlog.spans) > 0 {
		if t = d.reopen(w, reported.Span); t != nil {
			defer d.supply(t) // even if this lease is of no use
		}
	}
	if t == nil || !t.counts(drawn) {
		return false
	}
	if w.crew != nil {
		w.crew.join(a) // an earlier leader let it in
	}
	l := d.newLease(a, t, drawn)
	l.state, l.look, l.ticket = held, d.look(t), draw.TicketID(reported.Ticket)
	l.sentAt, l.adopted = d.now, true
	if l.reclaimed = slices.Contains(t.claimants, a.ID()); l.reclaimed {
		l.late = true
	} else {
		t.claimants = append(t.claimants, a.ID())
	}
	a.held = append(a.held, l)
	d.startNext(a)
	d.withdrawSurplus(t)
	d.supply(t)
	return true
}

// Detach says that a worker's connection has ended. It may well be computing
// still, or be back after a closed lid, so it keeps its leases until their jobs need them.
func (d *Dispatcher) Detach(now time.Duration, id ledger.WorkerID) {
	d.now = now.Seconds()
	a := d.agent(id)
	if a == nil || !a.attached {
		return
	}
	a.attached, a.stoppedAt = false, d.now
	d.noteOffer(a)
	for _, r := range d.rostersOf(a) {
		r.remove(a)
	}
	if !a.isAway {
		a.isAway, d.away = true, append(d.away, a)
	}
}

// forgetAway leaves the agents that may be back in a moment.
func (d *Dispatcher) forgetAway() {
	d.away = slices.DeleteFunc(d.away, func(a *agent) bool {
		a.isAway = !a.attached && d.now-a.stoppedAt < ReconnectSeconds
		return !a.isAway
	})
}

// dismiss gives all of an agent's leases to others.
func (d *Dispatcher) dismiss(a *agent) {
	if d.shed(a); a != nil {
		d.reassign(slices.Concat(a.owed, a.held, a.uncounted))
		d.markHungry(a)
	}
}

// SetCapacity says that an agent can now take more, or less. With no slots it is paused, and its shards stand still.
func (d *Dispatcher) SetCapacity(now time.Duration, id ledger.WorkerID, capacity Capacity) {
	d.now = now.Seconds()
	a := d.agent(id)
	hadPaused := a.Capacity.Slots == 0
	a.Capacity, a.speed = capacity, a.timedSpeed
	d.noteOffer(a)
	d.fit(a, hadPaused)
	d.visit(a)
}

func (d *Dispatcher) fit(a *agent, hadPaused bool) {
	d.shortenRests(a)
	if a.Capacity.Slots == 0 {
		d.stop(a)
		return
	}
	a.slots = a.Capacity.Slots
	d.resume(a, hadPaused)
	d.startNext(a)
}

// available reports whether the agent can be given anything now.
func (d *Dispatcher) available(a *agent) bool {
	return a.attached && a.Capacity.Slots > 0 && !a.Banned() && d.now >= a.restUntil
}

// mayRun reports whether the agent is allowed to see the job, and is large enough for it.
func (a *agent) mayRun(w *work) bool {
	group := w.job.Order().Group
	return (group == "" || group == a.Group()) &&
		a.Capacity.MemoryBytes >= w.contract.MemoryBytes && a.Capacity.DiskBytes >= w.diskBytes
}
