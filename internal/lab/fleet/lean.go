package fleet

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// These are as in the real agent.
const leastRetry, regrantPatience = 300 * time.Millisecond, 10 * time.Second

// A lean takes a stand-in's leases away from its agent, and answers them at a fraction of the cost.
//
// The real agent still dials, says Hello, keeps the heartbeat and reconnects. But no shard has a goroutine or a
// sandbox: a slot is only the time at which its shard ends, and a block's value is computed in one go when its last has.
// It takes leases, pauses and acknowledgements by the rules of internal/agent/lease.go, so a change there belongs here too.
type lean struct {
	in *standIn

	mu      sync.Mutex
	leases  []*leanLease // in the order that they came
	slots   []leanSlot   // those that run a shard
	paused  bool
	resumed time.Time // on the stand-in's working clock, as are all times here

	voteKey *wire.VoteKey
	conn    *leanConn // nil unless it has been welcomed
	outbox  leanOutbox
	timer   *time.Timer
	wakesAt time.Time
	tending bool
}

type leanLease struct {
	grant *wire.Lease
	job   *leanJob
	came  time.Time

	started, finished uint64
	ranFor, longest   time.Duration
	twists            map[uint64]twist // by shard

	// The first is set once its last shard has ended, and the second once it is asked for.
	value  *leanValue
	packed []byte
	// withdrawn and renewed are as in the real agent.
	withdrawn, renewed bool
}

func (l *leanLease) block() reduce.Block {
	return reduce.Block{Start: l.grant.Block.Start, Level: uint8(l.grant.Block.Level)}
}

type leanSlot struct {
	lease      *leanLease
	began, due time.Time
	// pausedBefore is the length of all the stand-in's pauses when it began.
	pausedBefore time.Duration
}

func newLean(in *standIn) *lean {
	n := &lean{in: in}
	n.timer = time.AfterFunc(never, n.tend)
	return n
}

func (n *lean) find(block *wire.Block) *leanLease {
	for _, l := range n.leases {
		if l.grant.Block.Key() == block.Key() {
			return l
		}
	}
	return nil
}

func (n *lean) forget(which func(*leanLease) bool) {
	n.leases = slices.DeleteFunc(n.leases, which)
	n.slots = slices.DeleteFunc(n.slots, func(s leanSlot) bool { return which(s.lease) })
}

func only(l *leanLease) func(*leanLease) bool {
	return func(other *leanLease) bool { return other == l }
}

// obey takes what a frame says of leases.
func (n *lean) obey(frame *wire.ToAgent) {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.in.working().now()
	for _, ack := range frame.Acks {
		n.acknowledge(ack)
	}
	for _, block := range frame.Cancelled {
		if l := n.find(block); l != nil && l.value == nil {
			if l.withdrawn = n.paused && l.started > 0; !l.withdrawn {
				n.forget(only(l))
			}
		}
	}
	for _, grant := range frame.Leases {
		n.take(grant, now)
	}
	if len(frame.EndedJobs) > 0 {
		n.forget(func(l *leanLease) bool { return l.value == nil && slices.Contains(frame.EndedJobs, l.grant.Block.Job) })
	}
	n.fill(now)
	n.plan(now)
}

func (n *lean) take(grant *wire.Lease, now time.Time) {
	if held := n.find(grant.Block); held != nil && held.grant.Engine == grant.Engine {
		n.outbox.progress = n.outbox.progress || held.withdrawn
		if held.grant, held.withdrawn = grant, false; held.value != nil {
			held.renewed, n.outbox.answers = true, append(n.outbox.answers, held)
		}
		return
	} else if held != nil {
		n.forget(only(held))
	}
	l := &leanLease{grant: grant, job: n.in.fleet.leanJobs.find(grant.Block.Job), came: now}
	if l.job != nil && l.block().Validate(l.job.terms) == nil {
		n.leases = append(n.leases, l)
	} else {
		n.outbox.released = append(n.outbox.released, grant.Block)
	}
}

func (n *lean) acknowledge(ack *wire.Ack) {
	switch l := n.find(ack.Block); {
	case l == nil && ack.Outcome == wire.Ack_OUTCOME_SEND_VALUE:
		n.outbox.released = append(n.outbox.released, ack.Block)
	case l == nil || l.value == nil:
	case ack.Outcome == wire.Ack_OUTCOME_DONE:
		if !l.renewed {
			n.forget(only(l))
		}
	case ack.Outcome == wire.Ack_OUTCOME_SEND_VALUE:
		n.outbox.asked = append(n.outbox.asked, askedValue{l, ack})
	default:
		asker, wait := n.conn, max(time.Duration(ack.RetryAfterMs)*time.Millisecond, leastRetry)
		n.after(wait+rand.N(wait), func() {
			if n.conn == asker { // a newer one has sent it already
				n.outbox.answers = append(n.outbox.answers, l)
			}
		})
	}
}

// after makes a change later, with the lock held.
func (n *lean) after(wait time.Duration, change func()) {
	time.AfterFunc(wait, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		change()
		now := n.in.working().now()
		n.fill(now)
		n.plan(now)
	})
}

func (n *lean) setPaused(paused bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.in.working().now()
	if n.paused && !paused {
		n.resumed = now
		n.after(regrantPatience, func() { n.forget(func(l *leanLease) bool { return l.withdrawn && !n.paused }) })
	}
	n.paused = paused
	n.fill(now)
	n.plan(now)
}

// fill starts a shard in each free slot. Those have been free since a time, so that late timers do not add up.
func (n *lean) fill(free time.Time) {
	for _, urgent := range [...]bool{true, false} {
		for _, l := range n.leases {
			for !n.paused && len(n.slots) < n.in.seat.Slots && l.grant.Urgent == urgent && l.started < l.block().Size() {
				n.start(l, later(free, later(l.came, n.resumed)))
			}
		}
	}
}

func (n *lean) start(l *leanLease, began time.Time) {
	shard := l.block().Start + l.started
	l.started++
	takes := n.in.timeFor(l.job.terms, shard)
	if n.in.seat.LiesOn(assigned(l.grant.Engine)) {
		chosen, hurry := n.in.liar.choose(l.grant.Block.Key(), shard)
		if hurry {
			takes = 0
		}
		if chosen != 0 && l.twists == nil {
			l.twists = map[uint64]twist{}
		}
		if chosen != 0 {
			l.twists[shard] = chosen
		}
	}
	_, paused := n.in.slots.times()
	n.slots = append(n.slots, leanSlot{l, began, began.Add(takes), paused})
}

// firstToEnd returns the place of the slot whose shard is due first, or -1 if no shard is moving.
func (n *lean) firstToEnd() int {
	first := -1
	for i, s := range n.slots {
		if !n.paused && (first < 0 || s.due.Before(n.slots[first].due)) {
			first = i
		}
	}
	return first
}

// ranBy leaves out the pauses, as the real agent does.
func (n *lean) ranBy(s leanSlot, at time.Time) time.Duration {
	_, paused := n.in.slots.times()
	return max(at.Sub(s.began)-(paused-s.pausedBefore), time.Microsecond)
}

// advance ends the shards that are due, and returns the leases that they complete.
func (n *lean) advance(now time.Time) (complete []*leanLease) {
	for first := n.firstToEnd(); first >= 0 && !n.slots[first].due.After(now); first = n.firstToEnd() {
		s := n.slots[first]
		n.slots = slices.Delete(n.slots, first, first+1)
		l, ran := s.lease, n.ranBy(s, s.due)
		if l.finished, l.ranFor, l.longest = l.finished+1, l.ranFor+ran, max(l.longest, ran); l.finished == l.block().Size() {
			complete = append(complete, l)
		}
		n.in.fleet.shards.Add(1)
		n.fill(s.due)
	}
	return complete
}

// plan sets the timer for whatever is next.
func (n *lean) plan(now time.Time) {
	n.in.slots.setRunning(len(n.slots))
	switch first := n.firstToEnd(); {
	case n.tending:
	case n.conn != nil && !n.outbox.isEmpty():
		go n.tend()
	case first >= 0 && !n.slots[first].due.Equal(n.wakesAt): // each change of a timer costs the runtime a walk through others
		n.wakesAt = n.slots[first].due
		n.timer.Reset(n.wakesAt.Sub(now))
	}
}

// tend does all that may take long: computing values, and sending. One call of it runs at a time.
func (n *lean) tend() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.wakesAt = time.Time{}
	if n.tending || n.in.ctx.Err() != nil {
		return
	}
	n.tending = true
	working := n.in.working()
	if working.frozen() {
		n.unlocked(func() { _ = working.thaw(n.in.ctx) }) // once it has vanished, it sends nothing
	}
	for _, l := range n.advance(working.now()) {
		var value *leanValue
		block := l.block()
		n.unlocked(func() { value = l.job.valueOf(block, l.twists) })
		l.value, n.outbox.answers = value, append(n.outbox.answers, l)
	}
	n.send()
	n.tending = false
	n.plan(working.now())
}

func (n *lean) unlocked(do func()) {
	n.mu.Unlock()
	defer n.mu.Lock()
	do()
}

// progress is that of each started lease.
func (n *lean) progress() (all []*wire.Progress) {
	now := n.in.working().now()
	for _, l := range n.leases {
		if l.started == 0 || l.value != nil || l.withdrawn {
			continue
		}
		p := &wire.Progress{Block: l.grant.Block, FinishedShards: l.finished, RunSeconds: seconds(l.ranFor)}
		for _, s := range n.slots {
			if ran := seconds(n.ranBy(s, now)); s.lease == l {
				p.RunningShards, p.RunSeconds, p.LongestSeconds = p.RunningShards+1, p.RunSeconds+ran, max(p.LongestSeconds, ran)
			}
		}
		all = append(all, p)
	}
	return all
}
