package fleetsim

import (
	"math"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// never is when a machine that has left wakes up.
const never = time.Duration(math.MaxInt64 / 2)

// A machine treats its leases as the real agent does: in the order that they
// came, one to a slot, with urgent ones cutting in between two shards.
type machine struct {
	sim *Sim
	*seat
	id ledger.WorkerID

	runs    []*run
	running int
	loaded  []uint64 // jobs
	paused  bool

	attached    bool
	session     uint32
	silent      bool // its gateway has given up on it
	frozenUntil time.Duration
	inbox       []message // what came while it was frozen
	lied        bool
}

// A run is a lease in a machine's hands, until it is acknowledged or cancelled.
type run struct {
	dispatch.Lease
	machine *machine
	next    uint64 // shard
	twist   twist
	running bool
	due     time.Duration
	// renewed says that its answer has gone again under a new ticket, so one acknowledgement is for the old.
	renewed bool
	// first says that nobody had answered its block when it was leased.
	first bool
}

func (r *run) finished() bool { return r.next == r.Span.End() }

func (m *machine) frozen() bool { return m.sim.now < m.frozenUntil }

func (m *machine) presence() dispatch.Presence {
	capacity := dispatch.Capacity{Slots: m.Slots, MemoryBytes: math.MaxUint32, DiskBytes: math.MaxUint32}
	if m.paused {
		capacity.Slots = 0
	}
	return dispatch.Presence{Capacity: capacity, Platform: m.PlatformName()}
}

func (m *machine) find(lease dispatch.Lease) *run {
	for _, r := range m.runs {
		if r.Span == lease.Span && r.Job == lease.Job {
			return r
		}
	}
	return nil
}

func (m *machine) receive(msg message) {
	switch r := m.find(msg.lease); {
	case msg.kind == leaseMessage:
		m.take(r, msg.lease)
	case r == nil:
		if msg.kind == resendMessage {
			m.send(releaseMessage, msg.lease, 0)
		}
	case msg.kind == cancelMessage && !r.finished():
		m.forget(r)
	case msg.kind == ackMessage && r.finished():
		if !r.renewed {
			m.forget(r)
		}
		r.renewed = false
	case msg.kind == resendMessage && r.finished():
		m.send(answerMessage, r.Lease, r.twist)
	}
	m.fillSlots()
}

func (m *machine) take(held *run, lease dispatch.Lease) {
	switch {
	case held != nil:
		if held.Lease = lease; held.finished() {
			held.renewed = true
			m.send(answerMessage, lease, held.twist)
		}
	case m.paused || m.plots() && m.sim.plot.drops(m, lease):
		m.send(releaseMessage, lease, 0)
	default:
		j := m.sim.job(lease.Job)
		j.frontier = max(j.frontier, lease.Span.End())
		m.runs = append(m.runs, &run{Lease: lease, machine: m, next: lease.Span.Start, first: !j.answered[lease.Span.Start]})
	}
}

func (m *machine) forget(r *run) {
	m.stop(r)
	at := slices.Index(m.runs, r)
	m.runs = slices.Delete(m.runs, at, at+1)
}

func (m *machine) stop(r *run) {
	if r.running {
		r.running = false
		m.running--
	}
}

func (m *machine) release(r *run) {
	m.forget(r)
	m.send(releaseMessage, r.Lease, 0)
}

func (m *machine) fillSlots() {
	for m.running < m.Slots {
		r := m.firstInLine()
		switch {
		case r == nil:
			return
		case m.paused:
			m.release(r)
		default:
			m.startShard(r)
		}
	}
}

func (m *machine) firstInLine() (first *run) {
	for _, r := range m.runs {
		switch {
		case r.running || r.finished():
		case r.Urgent:
			return r
		case first == nil:
			first = r
		}
	}
	return first
}

func (m *machine) startShard(r *run) {
	s := m.sim
	takes := m.rhythm.Finish(s.now, float64(s.job(r.Job).seconds[r.next])) - s.now
	if m.Liars != nil {
		takes = m.lie(r, takes)
	}
	if !slices.Contains(m.loaded, r.Job) {
		m.loaded = append(m.loaded[max(0, len(m.loaded)-maxLoaded):], r.Job)
		takes += s.config.Delays.Load
	}
	r.running, r.due = true, s.now+takes+s.exponential(s.config.Delays.Jitter)
	m.running++
	s.timers.push(timer{at: r.due, run: r})
}

// maxLoaded is about how many kernels an agent keeps compiled.
const maxLoaded = 8

func (m *machine) endShard(r *run) {
	switch {
	case !r.running || r.due >= never:
	case r.due > m.sim.now: // a freeze has put it off
		m.sim.timers.push(timer{at: r.due, run: r})
	default:
		m.stop(r)
		j := m.sim.job(r.Job)
		if j.Computed++; r.first {
			j.fresh++
		}
		if r.next++; r.finished() {
			m.lied = m.lied || r.twist != 0
			m.send(answerMessage, r.Lease, r.twist)
		}
		m.fillSlots()
	}
}
