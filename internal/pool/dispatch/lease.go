package dispatch

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/reduce"
)

type leaseState uint8

// A lease is in the list of its agent that has the same name.
const (
	owed leaseState = iota
	held
	uncounted
	ended
)

// notStarted is the start time of a lease that waits for a slot.
var notStarted = math.Inf(1)

// A lease is one agent's part in one task.
type lease struct {
	// Its task's job and span, so that a search of an agent's leases reads nothing else.
	job  uint64
	span reduce.Block

	task   *task
	agent  *agent
	drawn  draw.Purpose
	ticket draw.TicketID // of the last that it was sent with
	look   int           // its agent's place among those that its task's draws have looked at
	state  leaseState
	urgent bool

	// startedAt is when a slot came free for it, and then when it was answered.
	startedAt float64
	// timed is false if anything but its own work may have filled its time, and
	// extra is about how long that was.
	timed bool
	extra float64
	// seconds is how long it took, if it was timed.
	seconds float32
	// restarted is set once its agent has lost it, and got its full time anew. That
	// happens only once, or an agent could keep it for ever by reconnecting.
	restarted bool
	// reclaimed is set if its agent had claimed the task back before. Such a lease may answer, but is always
	// late: otherwise two agents could keep a task from all others, by letting go and claiming it in turn.
	reclaimed bool
	// late is set once another lease has been drawn to take its place.
	late    bool
	charged float64 // to its analyst's share
}

func (l *lease) running() bool { return l.state == held && l.startedAt != notStarted }

func (l *lease) isFor(job uint64, span reduce.Block) bool {
	return l.span == span && l.job == job
}

func find(leases []*lease, job uint64, span reduce.Block) *lease {
	if at := slices.IndexFunc(leases, func(l *lease) bool { return l.isFor(job, span) }); at >= 0 {
		return leases[at]
	}
	return nil
}

func without(leases []*lease, l *lease) []*lease {
	at := slices.Index(leases, l)
	return slices.Delete(leases, at, at+1)
}

// newLease returns a lease that the caller must put in one of its agent's lists.
func (d *Dispatcher) newLease(a *agent, t *task, drawn draw.Purpose) *lease {
	l := t.blankLease()
	*l = lease{job: t.work.id, span: t.span, task: t, agent: a, drawn: drawn, startedAt: notStarted}
	t.leases = append(t.leases, l)
	l.charge(cmp.Or(t.seconds(), d.lastCost))
	return l
}

// owe queues a lease for an agent that has been drawn: urgent ones first, and
// then the longest, so that what is left to move at the end of a job is small.
func (d *Dispatcher) owe(picked pick, t *task) {
	a := picked.agent
	l := d.newLease(a, t, d.drawOf(t))
	l.urgent, l.look = d.urgent(t), picked.look
	seconds := t.seconds()
	at := slices.IndexFunc(a.owed, func(other *lease) bool {
		if l.urgent != other.urgent {
			return l.urgent
		}
		return other.task.work == t.work && other.task.seconds() < seconds
	})
	if at < 0 {
		at = len(a.owed)
	}
	a.owed = slices.Insert(a.owed, at, l)
	d.fill(a)
}

// send hands a lease to its agent.
func (d *Dispatcher) send(l *lease) {
	a, at := l.agent, len(l.agent.held)
	l.state, l.urgent = held, d.urgent(l.task)
	if l.urgent {
		d.cutIn(l)
		if queued := slices.IndexFunc(a.held, func(other *lease) bool { return !other.running() && !other.urgent }); queued >= 0 {
			at = queued
		}
	}
	a.held = slices.Insert(a.held, at, l)
	d.startNext(a, true)
	d.transmit(l)
}

func (d *Dispatcher) transmit(l *lease) {
	job, span := l.job, l.span
	ticket := d.currentTickets().Issue(d.random, uint32(l.agent.ID()), job, span, l.drawn)
	l.ticket = draw.TicketID(ticket)
	d.out.Lease(l.agent.ID(), Lease{Job: job, Span: span, Ticket: ticket, Urgent: l.urgent})
}

// cutIn follows what an agent with no free slot does with an urgent lease, if it
// is in a block of several shards: it starts the lease after the shard in hand,
// and goes back to the block afterwards.
func (d *Dispatcher) cutIn(urgent *lease) {
	a := urgent.agent
	interruptible := func(l *lease) bool { return l.running() && !l.urgent && l.task.span.Size() > 1 }
	if len(a.held) < a.Capacity.Slots || !slices.ContainsFunc(a.held, interruptible) {
		return
	}
	urgent.startedAt, urgent.extra = d.now, d.wait(a, true)
	a.load(urgent.task.work.id)
	for _, l := range a.held {
		if interruptible(l) {
			l.timed = false
			l.extra += a.expects(urgent.task) / float64(a.Capacity.Slots)
		}
	}
}

// startNext follows the agent as it fills its free slots.
func (d *Dispatcher) startNext(a *agent, timed bool) {
	free := a.Capacity.Slots
	for _, l := range a.held {
		if l.running() {
			free--
		}
	}
	for _, l := range a.held {
		if free > 0 && !l.running() {
			l.startedAt, l.timed = d.now, a.load(l.job) && timed
			free--
		}
	}
}

// end takes a lease off all lists, without a word to its agent.
func (d *Dispatcher) end(l *lease) {
	switch a := l.agent; l.state {
	case owed:
		a.owed = without(a.owed, l)
		l.charge(0)
	case held:
		l.charge(min(l.charged, max(0, d.now-l.startedAt-l.extra)*a.speed))
		a.held = without(a.held, l)
		d.startNext(a, false)
		d.markHungry(a)
	case uncounted:
		a.uncounted = without(a.uncounted, l)
	case ended:
		return
	}
	l.state = ended
	t := l.task
	t.leases = without(t.leases, l)
	if t.side && len(t.leases) == 0 {
		t.work.removeTask(t)
	}
}

// withdraw ends a lease, and tells its agent if it is working on it.
func (d *Dispatcher) withdraw(l *lease) {
	if l.running() && l.task.seconds() > 0 && d.overdueBy(l) > 0 {
		l.agent.doubt()
	}
	if l.state == held && l.agent.attached {
		d.out.Cancel(l.agent.ID(), l.task.work.id, l.task.span)
	}
	d.end(l)
}

// reassign withdraws leases, and finds others to do their work.
func (d *Dispatcher) reassign(leases []*lease) {
	leases = slices.Clone(leases)
	for _, l := range leases {
		d.withdraw(l)
	}
	for _, l := range leases {
		d.supply(l.task)
	}
}
