package fleetsim

import (
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

const (
	// peerDelay is the way from one coordinator to another.
	peerDelay = time.Millisecond
	// A follower that is behind applies an entry in each catchUpTime.
	catchUpTime = time.Millisecond
)

// A follower is a coordinator that never leads. It has a ledger of its own, and runs the cells that the leader gives it.
type follower struct {
	leader *leader
	name   string
	core   *coordinator.Core // nil while it is down
	store  store
	ticks  int
	// applying says that its next entry has a timer.
	applying bool

	lagsUntil, cutOffUntil, hangsUntil time.Duration
	// stalled are the steps that have come while it hangs.
	stalled []func()
}

// A committed entry is kept for the followers.
type committed struct {
	bytes []byte
	at    time.Duration
}

// bootFollowers starts each from a copy of the leader's store, since a warm pool's records are not in the log.
func (l *leader) bootFollowers() {
	l.core.Checkpoint(l.store)
	l.historyStart = l.core.Ledger().Pool().Applied
	for number := range l.sim.config.Followers {
		f := &follower{leader: l, name: fmt.Sprint("c", number+2), store: newStore()}
		_ = l.store.Scan(nil, func(key, value []byte) error { // it never fails
			f.store.Set(key, value)
			return nil
		})
		l.followers = append(l.followers, f)
		f.boot()
		l.sim.every(l.sim.config.Delays.Tick, func() {
			if !f.hangs() {
				f.do(f.tick)
			}
		})
	}
}

func (f *follower) boot() {
	l, s := f.leader, f.leader.sim
	config := s.coreConfig()
	config.Relay = func(message *schema.Relay) {
		if s.now >= f.cutOffUntil {
			s.After(peerDelay, func() { l.core.HearRelay(message) })
		}
	}
	if l.shelf != nil {
		config.Objects = l.shelf
	}
	f.core = coordinator.NewCore(config)
	f.core.SetLog(f)
	if err := f.core.Load(f.store); err != nil {
		panic(err)
	}
	l.dial()
	f.catchUp()
}

// Propose implements [coordinator.Log].
func (*follower) Propose([]byte, func(any, error)) { panic("a follower cannot add to the log") }

// Read implements [coordinator.Log].
func (*follower) Read(done func(error)) { done(replica.ErrNotLeader) }

// Status implements [coordinator.Log].
func (f *follower) Status() replica.Status { return replica.Status{Name: f.name, Term: f.leader.term} }

func (f *follower) hangs() bool { return f.leader.sim.now < f.hangsUntil }

// do takes a step, once the follower does not hang.
func (f *follower) do(step func()) {
	if f.core == nil {
		return
	}
	for f.stalled = append(f.stalled, step); len(f.stalled) > 0 && !f.hangs(); {
		step, f.stalled = f.stalled[0], f.stalled[1:]
		step()
	}
}

func (f *follower) tick() {
	l, core := f.leader, f.core
	core.Tick()
	for _, chore := range core.Chores() {
		chore.Run(keeper.Keeper{Store: f.store, Objects: l.shelf}.Ask)
		l.sim.After(l.sim.config.Delays.Fold, func() {
			if f.core == core {
				f.do(func() { core.FinishChore(chore) })
			}
		})
	}
	if f.ticks++; f.ticks%checkpointTicks == 0 {
		core.Checkpoint(f.store)
	}
}

// catchUp has it apply the next entry when that is due, and so on.
func (f *follower) catchUp() {
	l, s, core := f.leader, f.leader.sim, f.core
	if core == nil || f.applying {
		return
	}
	applied := core.Ledger().Pool().Applied
	if applied == l.core.Ledger().Pool().Applied {
		return
	}
	next := l.history[applied-l.historyStart]
	due := max(next.at+peerDelay, f.cutOffUntil)
	if s.now < f.lagsUntil {
		due = next.at + lag
	} else if due < s.now-peerDelay {
		due = s.now + catchUpTime
	}
	f.applying = true
	s.After(max(due-s.now, 0), func() {
		if f.core == core {
			f.do(func() {
				core.Apply(applied+1, next.bytes, f.store)
				f.applying = false
				f.catchUp()
			})
		}
	})
}

// crash has it start again from its last checkpoint, and so apply again what it had acted on.
func (f *follower) crash(outage time.Duration) {
	l := f.leader
	if f.core == nil {
		return
	}
	f.core, f.applying, f.stalled = nil, false, nil
	for _, k := range l.links {
		if k.follower == f {
			defer l.hangUp(k)
		}
	}
	l.sim.After(outage, f.boot)
}
