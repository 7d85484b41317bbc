package fleetsim

import (
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Rival is another pool's rule for when to believe an answer.
type Rival string

// The rivals. All hand out work as BOINC does: each shard is a unit, copies go
// to the next machines that ask, and late units get another near a job's end.
const (
	// Fixed2 and Fixed3 wait for that many matching answers.
	Fixed2 Rival = "fixed-2"
	Fixed3 Rival = "fixed-3"
	// Adaptive is BOINC's adaptive replication: after n valid results in a row,
	// ten or more, a machine's work is copied only one time in n.
	Adaptive Rival = "boinc"
)

const (
	adaptiveStreak = 10
	// Once accelerateFrom of a job is done, a unit whose copies have all been out
	// longer than the usual turnaround gets another.
	accelerateFrom = 0.85
)

type rival struct {
	sim   *Sim
	hosts []*host // by worker id, from 1
	// The job being run, its units that lack an answer, and those that await a host.
	job    *Job
	cut    uint64
	done   uint64
	open   map[uint64]*unit
	unsent queue[*unit]
	idle   queue[*host]

	turnarounds time.Duration
}

type host struct {
	*machine
	streak int
	held   []*unit
	idle   bool
}

type unit struct {
	shard    uint64
	quorum   int
	sentTo   []*host
	lastSent time.Duration
	out      int // copies that are unsent or unanswered
	results  []result
}

type result struct {
	host  *host
	twist twist
}

func newRival(s *Sim) *rival { return &rival{sim: s} }

func (r *rival) enrol(m *machine) {
	h := &host{machine: m}
	if r.sim.config.Warm && r.sim.now == 0 && m.everRight() {
		h.streak = adaptiveStreak
	}
	r.hosts = append(r.hosts, h)
	m.connect()
}

func (r *rival) attach(m *machine, _ []dispatch.Lease) { r.fill(r.hosts[m.id-1]) }

// detach gives up on a host's units as soon as it is silent. BOINC would wait for their deadline.
func (r *rival) detach(m *machine) {
	h := r.hosts[m.id-1]
	for _, u := range h.held {
		r.unsent.push(u)
	}
	h.held = nil
	r.feedIdle()
}

func (*rival) loading(*machine, dispatch.Lease, bool) {}
func (*rival) setCapacity(*machine)                   {}
func (*rival) release(*machine, dispatch.Lease)       {}

func (r *rival) submit(j *Job) {
	r.job, r.cut, r.done, r.turnarounds = j, 0, 0, 0
	r.open, r.unsent = map[uint64]*unit{}, queue[*unit]{}
	r.feedIdle()
}

func (r *rival) feedIdle() {
	for waiting := len(r.idle.items) - r.idle.first; waiting > 0 && r.hasWork(); waiting-- {
		h := r.idle.pop()
		h.idle = false
		r.fill(h)
	}
}

func (r *rival) hasWork() bool { return r.unsent.peek() != nil || r.job != nil && r.cut < r.job.Shards }

func (r *rival) fill(h *host) {
	for h.attached && len(h.held) < 2*h.Slots {
		u := r.next(h)
		if u == nil {
			if !h.idle {
				h.idle = true
				r.idle.push(h)
			}
			return
		}
		h.held, u.sentTo, u.lastSent = append(h.held, u), append(u.sentTo, h), r.sim.now
		h.send(leaseMessage, r.lease(u), nil)
	}
}

func (r *rival) lease(u *unit) dispatch.Lease {
	return dispatch.Lease{Job: r.job.ID, Span: reduce.Block{Start: u.shard}}
}

func (r *rival) next(h *host) *unit {
	for r.unsent.peek() != nil && r.open[(*r.unsent.peek()).shard] == nil {
		r.unsent.pop()
	}
	if u := r.unsent.peek(); u != nil && !slices.Contains((*u).sentTo, h) {
		return r.unsent.pop()
	}
	if r.job == nil || r.cut == r.job.Shards {
		return nil
	}
	u := &unit{shard: r.cut, quorum: 2, out: 1}
	switch rule := r.sim.config.Rival; {
	case rule == Fixed3:
		u.quorum = 3
	case rule == Adaptive && h.streak >= adaptiveStreak && r.sim.random.IntN(h.streak) > 0:
		u.quorum = 1
	}
	r.open[u.shard] = u
	r.cut++
	r.copy(u, u.quorum-1)
	return u
}

func (r *rival) copy(u *unit, copies int) {
	for range copies {
		u.out++
		r.unsent.push(u)
	}
}

func (r *rival) answer(m *machine, lease dispatch.Lease, answered *run) {
	h, u := r.hosts[m.id-1], r.open[lease.Span.Start]
	m.send(ackMessage, lease, nil)
	r.sim.job(lease.Job).Runs++
	if at := slices.Index(h.held, u); at >= 0 && lease.Job == r.job.ID {
		h.held = slices.Delete(h.held, at, at+1)
		r.count(u, result{h, answered.twist})
	}
	r.fill(h)
	r.feedIdle()
}

func (r *rival) count(u *unit, latest result) {
	u.out--
	u.results = append(u.results, latest)
	matching := 0
	for _, other := range u.results {
		if other.twist == latest.twist {
			matching++
		}
	}
	if matching < u.quorum {
		if u.out == 0 {
			r.copy(u, 1)
		}
		return
	}

	for _, other := range u.results {
		if other.twist != latest.twist {
			other.host.streak = 0
		} else if u.quorum > 1 {
			other.host.streak++
		}
	}
	delete(r.open, u.shard)
	for _, h := range u.sentTo {
		if at := slices.Index(h.held, u); at >= 0 {
			h.held = slices.Delete(h.held, at, at+1)
			h.send(cancelMessage, r.lease(u), nil)
			r.fill(h)
		}
	}
	r.turnarounds += r.sim.now - u.lastSent
	r.job.Wrong = r.job.Wrong || latest.twist != 0
	r.done++
	if r.job.progress(r.sim.now, r.done); r.done == r.job.Shards {
		r.job.end(r.sim.now)
	}
}

func (r *rival) tick() {
	if r.job == nil || r.job.Done() || r.cut < r.job.Shards || r.unsent.peek() != nil || float64(r.done) < accelerateFrom*float64(r.job.Shards) {
		return
	}
	var late []uint64
	for shard, u := range r.open {
		if r.sim.now-u.lastSent > r.turnarounds/time.Duration(r.done) {
			late = append(late, shard)
		}
	}
	slices.Sort(late) // so that a run repeats exactly
	for _, shard := range late {
		r.copy(r.open[shard], 1)
	}
	r.feedIdle()
}
