package poolsim

import (
	"math/rand/v2"
	"time"
)

// A load makes a pool's parts slow, or gives them too much to do. Nothing is lost by it, so every promise
// must hold as it does on a calm pool. It has draws of its own, so that a seed without it runs as if there were none.
type load struct {
	f *fullPool
	// dice only draws: its clock stands still.
	dice world
	// Until linksSlowUntil, the leader takes frameTime over each of the gateways' frames.
	frameTime, linksSlowUntil time.Duration
}

var loads = []struct {
	name   string
	strike func(*load, time.Duration)
}{
	{"overload", (*load).overload},
	{"slow coordinator", (*load).slowCoordinator},
	{"slow agent", (*load).slowAgent},
}

// start spares half of the seeds, since a slow pool meets fewer of the other faults.
func (l *load) start(seed uint64) {
	l.dice.rand = rand.New(rand.NewPCG(seed, 2))
	if l.dice.chance(0.5) {
		l.strikeLater()
	}
}

func (l *load) strikeLater() {
	s := l.f.s
	s.after(l.dice.upTo(3*time.Second), func() {
		if kind := pick(&l.dice, loads...); !s.healed {
			s.note("fault: %s", kind.name)
			s.count(kind.name)
			kind.strike(l, l.dice.upTo(4*time.Second))
			l.strikeLater()
		}
	})
}

// overload has the agents repeat old answers, while the leader is slow to take each. So new answers wait for seconds.
func (l *load) overload(span time.Duration) {
	const repeats = 8
	l.frameTime, l.linksSlowUntil = pick(&l.dice, 10*time.Millisecond, 50*time.Millisecond), l.f.s.now+span
	for _, a := range l.f.agents {
		for i := 0; i < repeats && len(a.settled) > 0; i++ {
			a.send(pick(&l.dice, a.settled...))
		}
	}
}

// queueTime returns how long a frame that is sent now waits behind the others on its link.
func (l *load) queueTime(on *link) time.Duration {
	now := l.f.s.now
	if on.freeAt = max(on.freeAt, now); now < l.linksSlowUntil {
		on.freeAt += l.frameTime
	}
	return on.freeAt - now
}

// slowCoordinator starves one of its processor: it runs for a moment, and then waits for its turn again.
func (l *load) slowCoordinator(span time.Duration) {
	s := l.f.s
	p, starves := pick(&l.dice, s.members...).process, pick(&l.dice, 20*time.Millisecond, 200*time.Millisecond)
	for at := time.Duration(0); p != nil && at < span; at += starves + time.Millisecond {
		s.after(at, func() { p.pausedUntil = max(p.pausedUntil, s.now+starves) })
	}
}

func (l *load) slowAgent(span time.Duration) {
	a := pick(&l.dice, l.f.agents...)
	a.slowUntil = max(a.slowUntil, l.f.s.now+span)
}

// shardTime returns how long the agent takes over a shard now.
func (a *agent) shardTime() time.Duration {
	const slowdown = 10
	usual := a.f.shardTime/2 + a.f.s.upTo(a.f.shardTime)
	if a.f.s.now < a.slowUntil {
		return slowdown * usual
	}
	return usual
}
