package dispatch

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A lease is one agent's part in one task.
type lease struct {
	// Its task's job and span, so that a search of an agent's leases reads nothing else.
	job  uint64
	span reduce.Block

	// What a pass over an agent's leases reads comes next, so that it shares a cache line.
	memory uint64 // that each of its shards may use
	// startedAt is when a slot came free for it, or never, and then when it was answered.
	// It moves on by the time that the lease has stood still, which excused adds up.
	startedAt float64
	// work is what its task was expected to be when it joined the agent's line.
	work   float64
	slack  float32 // as its task had then
	state  leaseState
	urgent bool
	// adopted is set if it was running before this leader knew of it.
	adopted bool
	// restarted is set once its agent has lost it, and got its full time anew. That
	// happens only once, or an agent could keep it for ever by reconnecting.
	restarted bool
	// reclaimed is set if its agent had claimed the task back before. Such a lease may answer, but is always
	// late: otherwise two agents could keep a task from all others, by letting go and claiming it in turn.
	reclaimed bool
	// late is set once another lease has been drawn to take its place.
	late bool
	// extra is set if its analyst is not charged for it.
	extra bool

	task   *task
	agent  *agent
	grant  trust.Grant
	ticket draw.TicketID // of the last that it was sent with
	// seconds is how long its shards took in all.
	seconds float32
	// reportedExtra is how much longer it has run by its agent's word than by startedAt. It is shown, and decides nothing.
	reportedExtra   float32
	sentAt, excused float64
	charged         float64 // to its analyst's share
	// rescueAt is when a rescue that found nobody may be tried again.
	rescueAt float64
}

func (l *lease) running() bool { return l.state == held && l.startedAt != never }

// width returns how many of its agent's slots the lease can use at once.
func (l *lease) width() int { return l.agent.widthOf(l.span) }

func (a *agent) widthOf(span reduce.Block) int { return int(min(span.Size(), uint64(a.Slots()))) }

func (a *agent) hasLease(job uint64, span reduce.Block) bool {
	return find(a.held, job, span) != nil || find(a.owed, job, span) != nil || find(a.uncounted, job, span) != nil
}

func (l *lease) isFor(job uint64, span reduce.Block) bool {
	return l.span == span && l.job == job
}

func find(leases []*lease, job uint64, span reduce.Block) *lease {
	if at := slices.IndexFunc(leases, func(l *lease) bool { return l.isFor(job, span) }); at >= 0 {
		return leases[at]
	}
	return nil
}

// newLease returns a lease that the caller must move to one of its agent's lists.
func (d *Dispatcher) newLease(t *task, grant trust.Grant) *lease {
	l := &lease{job: t.work.id, span: t.span, memory: t.work.contract.MemoryBytes, task: t, agent: d.agentOf(grant.Machine()), grant: grant, startedAt: never, extra: t.isExtra()}
	l.work, t.leases = cmp.Or(t.seconds(), d.guessSeconds(t)), append(t.leases, l)
	l.slack = float32(t.slack())
	t.NoteAsked(grant.Machine())
	l.charge(l.work)
	d.countSeat(l, +1)
	return l
}

// assign is [Dispatcher.newLease] for an agent that was not drawn, and so confirms nothing.
func (d *Dispatcher) assign(a *agent, t *task) *lease { return d.newLease(t, t.Assign(&a.Machine)) }

// owe queues a lease for an agent that has been drawn: urgent ones first, and then in turn.
// Near a job's end its longest go first, so that what is left to move is small. Any sooner,
// and its shortest would wait for ever on a busy agent, and hold up its finished first shards.
func (d *Dispatcher) owe(grant trust.Grant, t *task) {
	l := d.newLease(t, grant)
	a := l.agent
	l.urgent = t.urgent()
	at, ending := len(a.owed), t.work.outlook.horizon < maxWait/2*t.work.outlook.shardTime
	if ending {
		prefetchLeases[leaseHead](a.owed)
	}
	for ; at > 0 && (ending || l.urgent); at-- {
		other := a.owed[at-1]
		if l.urgent && other.givesWayTo(t) {
			continue
		}
		if other.urgent && !l.urgent || other.urgent == l.urgent && (!ending || other.job != l.job || other.work >= l.work) {
			break
		}
	}
	l.moveTo(owed, at)
	d.wantFill(a)
}

// givesWayTo reports whether an owed lease was urgent only until another job came, such as that of an urgent task.
// It must not make that task's confirmers late, since each that is replaced gives colluders another chance.
func (l *lease) givesWayTo(t *task) bool { return l.urgent && l.job != t.work.id && !l.task.urgent() }

// send hands a lease to its agent.
func (d *Dispatcher) send(l *lease) {
	a, at := l.agent, len(l.agent.held)
	l.urgent, l.sentAt, a.leasedAt = l.task.urgent(), d.now, d.now
	d.pace.budget--
	d.suspendChecks(l)
	for l.urgent && at > 0 && !a.held[at-1].running() && !a.held[at-1].urgent {
		at--
	}
	l.moveTo(held, at)
	if w := l.task.work; w.crew.mustLoad(a) {
		d.beginLoad(a, w)
	}
	if a.isFull() {
		a.noteWaiting(l)
	} else {
		d.startNext(a)
	}
	d.transmit(l)
}

func (d *Dispatcher) transmit(l *lease) {
	ticket := l.grant.Ticket()
	l.ticket = draw.TicketID(ticket)
	d.out.Lease(l.agent.ID(), Lease{Job: l.job, Span: l.span, Ticket: ticket, Urgent: l.urgent, Engine: l.grant.Engine()})
}

// isFull reports whether a further lease would only wait in line.
func (a *agent) isFull() bool { return a.busySlots >= a.Slots() && a.loading == nil }

func (a *agent) hasSpareMemory(bytes uint64) bool {
	return a.busySlots == 0 || a.booked+bytes <= a.Offer().MemoryBytes
}

// startNext follows the agent as it fills its free slots, as far as its memory goes.
func (d *Dispatcher) startNext(a *agent) {
	now := min(d.now, a.stoppedAt)
	a.workload = workload{}
	for _, l := range a.held {
		if l.running() {
			a.noteRunning(l, now)
		}
	}
	for _, l := range a.held {
		switch {
		case l.running():
		case a.busySlots < a.Slots() && a.hasSpareMemory(l.memory):
			l.startedAt = now
			a.noteRunning(l, now)
		default:
			a.noteWaiting(l)
		}
	}
}

// end takes a lease off all lists, without a word to its agent.
func (d *Dispatcher) end(l *lease) {
	a, t, was := l.agent, l.task, l.state
	if was == ended {
		return
	}
	l.moveTo(ended, 0)
	d.countSeat(l, -1)
	switch was {
	case owed:
		l.charge(0)
	case held:
		l.charge(min(l.charged, max(0, d.ran(l))*a.SpeedNow()*float64(l.width())))
		d.pace.budget++
		if l.standsAside() && !slices.ContainsFunc(a.held, func(other *lease) bool { return other.job == l.job }) {
			a.loading = nil
		}
		d.startNext(a)
		d.markHungry(a)
	default:
	}
	if t.side && len(t.leases) == 0 {
		t.work.removeTask(t)
	}
}

// withdraw ends a lease, and tells its agent if it is working on it.
func (d *Dispatcher) withdraw(l *lease) {
	if expected := l.agent.expects(l.task); l.running() && !l.task.work.retired && expected > 0 && d.overdueBy(l, expected) > 0 {
		l.agent.doubt()
	}
	if l.state == held && !l.agent.Connected() {
		d.expiredShards += l.span.Size()
	}
	if l.state == held && l.agent.Connected() {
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
