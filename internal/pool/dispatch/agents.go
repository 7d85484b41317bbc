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
}

// An agent is a worker that has been attached to this leader.
type agent struct {
	*ledger.Worker
	Presence
	offer      offer
	isArbiter  bool
	attached   bool
	detachedAt float64
	places     [2]int // in the roster of all agents, and in its group's

	held      []*lease // sent and not answered, in the order that they run
	owed      []*lease // drawn for it and not sent, in the order that they will be
	uncounted []*lease // answered, and not yet applied

	speed         float64 // what it is expected to have now
	loadedJobs    [4]uint64
	lastProbation ledger.BlockRef
	restUntil     float64
	isHungry      bool
	isAway        bool
	// exposed is set once a hunt has shown it to repeat another's lie, which needs no second hunt.
	exposed bool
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
	a := d.agents[w.ID()]
	if a == nil {
		a = &agent{Worker: w}
		d.agents[w.ID()] = a
	}
	a.Presence = presence
	d.believe(a)
	if !a.attached {
		a.attached = true
		for _, r := range d.rostersOf(a) {
			r.add(a)
		}
	}
	d.noteOffer(a)
	d.reconcile(a, held)
	d.fit(a)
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
		l.timed = false
		if !slices.ContainsFunc(reported, func(r Lease) bool { return l.isFor(r.Job, r.Span) }) {
			if l.running() && !l.restarted {
				l.startedAt, l.restarted = d.now, true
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
	l := d.newLease(a, t, drawn)
	l.state, l.look, l.ticket = held, d.look(t), draw.TicketID(reported.Ticket)
	if l.reclaimed = slices.Contains(t.claimants, a.ID()); l.reclaimed {
		l.late = true
	} else {
		t.claimants = append(t.claimants, a.ID())
	}
	a.held = append(a.held, l)
	d.startNext(a, false)
	d.withdrawSurplus(t)
	d.supply(t)
	return true
}

// Detach says that a worker's connection has ended. It may well be computing
// still, so the leases that it holds get a little time.
func (d *Dispatcher) Detach(now time.Duration, id ledger.WorkerID) {
	d.now = now.Seconds()
	a := d.agent(id)
	if a == nil || !a.attached {
		return
	}
	a.attached, a.detachedAt = false, d.now
	d.noteOffer(a)
	for _, r := range d.rostersOf(a) {
		r.remove(a)
	}
	if !a.isAway {
		a.isAway, d.away = true, append(d.away, a)
	}
	d.reassign(a.owed)
}

func (d *Dispatcher) expireAway() {
	d.away = slices.DeleteFunc(d.away, func(a *agent) bool {
		if !a.attached {
			if d.now < a.detachedAt+d.tuning.ReconnectGrace.Seconds() {
				return false
			}
			d.expiredShards += a.heldShards()
			d.dismiss(a)
		}
		a.isAway = false
		return true
	})
}

func (a *agent) heldShards() (shards uint64) {
	for _, l := range a.held {
		shards += l.task.span.Size()
	}
	return shards
}

// dismiss gives all of an agent's leases to others.
func (d *Dispatcher) dismiss(a *agent) {
	if a != nil {
		d.reassign(slices.Concat(a.owed, a.held, a.uncounted))
		d.markHungry(a)
	}
}

// SetCapacity says that an agent can now take more, or less.
func (d *Dispatcher) SetCapacity(now time.Duration, id ledger.WorkerID, capacity Capacity) {
	d.now = now.Seconds()
	a := d.agent(id)
	a.Capacity = capacity
	d.noteOffer(a)
	for _, r := range d.rostersOf(a) {
		r.census.stale++
	}
	d.fit(a)
}

// fit squares an agent's leases with its slots. With none, a lease would never start, and so never be overdue.
func (d *Dispatcher) fit(a *agent) {
	if a.Capacity.Slots == 0 {
		d.reassign(slices.Concat(a.owed, a.held))
	}
	d.startNext(a, false)
	d.fill(a)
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

// load notes that the agent is about to run a job, and reports whether it had
// lately. If not, its time will include fetching and compiling the kernel.
func (a *agent) load(job uint64) (loaded bool) {
	if slices.Contains(a.loadedJobs[:], job) {
		return true
	}
	copy(a.loadedJobs[1:], a.loadedJobs[:])
	a.loadedJobs[0] = job
	return false
}

// doubt takes an agent to be slow until it next answers. One that has gone
// without a word would otherwise look idle, and attract the most pressing work.
func (a *agent) doubt() { a.speed = min(a.speed, a.Speed()/doubtFactor) }

const doubtFactor = 8

// believe returns an agent to its measured speed. A new one is taken to be ordinary.
func (d *Dispatcher) believe(a *agent) {
	if a.speed = a.Speed(); a.TimedBlocks() == 0 {
		a.speed = d.everyone.census.medianSpeed
	}
}
