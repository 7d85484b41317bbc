package poolsim

import (
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A fault strikes one member or all, and ends by itself. Any number may be under
// way at once, except that only a minority may have lost data.
type fault struct {
	name   string
	strike func(*sim, *member) (struck bool)
}

var faults = []fault{
	{"kill", func(s *sim, m *member) bool { return s.crash(m, false) }},
	{"power loss", func(s *sim, m *member) bool { return s.crash(m, true) }},
	{"lit fuse", (*sim).lightFuse},
	{"power cut of the whole pool", (*sim).blackOut},
	{"pause", (*sim).pause},
	{"wrong clock", (*sim).skewClock},
	{"slow disk", (*sim).slowDisk},
	{"full disk", (*sim).fillDisk},
	{"no room", (*sim).tighten},
	{"isolation", (*sim).isolate},
	{"random partition", (*sim).partition},
	{"lossy network", (*sim).storm},
	{"lagging link", (*sim).lagLink},
	{"empty disk", func(s *sim, m *member) bool { return s.forget(m, newDisk(&s.world)) }},
	{"earlier disk", func(s *sim, m *member) bool { return s.forget(m, m.earlier) }},
	{"copy taken", (*sim).takeCopy},
	{"damaged file", (*sim).damage},
	{"damage while running", (*sim).rot},
	{"flaws found", (*sim).findFlaws},
	{"damage on most", (*sim).damageMost},
	{"damaged object", (*sim).rotObject},
	{"weak memory", (*sim).weakenMemory},
	{"hard order", (*sim).hardOrder},
	{"handover", func(_ *sim, m *member) bool {
		return m.process != nil && m.process.awake() && m.process.node.HandOver()
	}},
	{"replacement", (*sim).replace},
	{"growth", (*sim).grow},
	{"backup", (*sim).backUp},
	{"unused restore", (*sim).leaveRestore},
	{"loss of most disks", (*sim).loseMostDisks},
}

// strike picks the leader half of the time, since most can go wrong there.
func (s *sim) strike(f fault) {
	m := pick(&s.world, s.members...)
	if leader := s.leader(); leader != nil && s.chance(0.5) {
		m = leader.member
	}
	if f.strike(s, m) {
		s.note("fault: %s (%s)", f.name, m.name)
		s.count(f.name)
	}
}

func (s *sim) outage() time.Duration {
	return s.upTo(pick(&s.world, 50*time.Millisecond, time.Second, 3*time.Second))
}

func (s *sim) crash(m *member, powerLoss bool) bool {
	m.stop(powerLoss)
	m.keepDown(s.outage())
	return true
}

// lightFuse cuts the power between two calls to the file system, perhaps during the next start.
func (s *sim) lightFuse(m *member) bool {
	m.disk.fuse = 1 + s.rand.IntN(30)
	return true
}

func (s *sim) blackOut(*member) bool {
	for _, m := range s.members {
		s.crash(m, true)
	}
	return true
}

func (s *sim) pause(m *member) bool {
	if m.process != nil {
		m.process.pausedUntil = max(m.process.pausedUntil, s.now+s.outage())
	}
	return m.process != nil
}

func (s *sim) skewClock(m *member) bool {
	p := m.process
	if p != nil {
		p.tick = pick(&s.world, replica.TickInterval/8, replica.TickInterval*8)
		p.uptimeJumps += pick(&s.world, 0, time.Minute, time.Hour)
		p.dateError = pick[time.Duration](&s.world, -1, 1) * 30 * 24 * time.Hour
		s.after(s.outage()/2, func() { p.tick = replica.TickInterval })
	}
	return p != nil
}

func (s *sim) slowDisk(m *member) bool {
	m.syncTime = pick(&s.world, 100*time.Millisecond, 600*time.Millisecond)
	s.after(2*s.outage(), func() { m.syncTime = s.syncTime })
	return true
}

func (s *sim) fillDisk(m *member) bool {
	m.stalledUntil = s.now + s.outage()
	return true
}

func (s *sim) cut(from, to string, span time.Duration) {
	s.net.cuts[route{from, to}]++
	s.after(span, func() { s.net.cuts[route{from, to}]-- })
}

// isolate cuts a member off from its peers, both ways or one. Clients still reach it.
func (s *sim) isolate(m *member) bool {
	span, ways := s.outage(), pick(&s.world, "in", "out", "in out", "in out")
	for _, other := range s.members {
		if strings.Contains(ways, "in") {
			s.cut(other.name, m.name, span)
		}
		if strings.Contains(ways, "out") {
			s.cut(m.name, other.name, span)
		}
	}
	return true
}

func (s *sim) partition(*member) bool {
	span := s.outage()
	for _, from := range s.members {
		for _, to := range s.members {
			if s.chance(0.35) {
				s.cut(from.name, to.name, span)
			}
		}
	}
	return true
}

func (s *sim) storm(*member) bool {
	s.net.storms++
	s.after(s.outage(), func() { s.net.storms-- })
	return true
}

func (s *sim) lagLink(m *member) bool {
	m.lag = s.upTo(time.Second)
	s.after(s.outage(), func() { m.lag = 0 })
	return true
}

// mayChangeMembers holds while there is a leader, and no member has lost data.
func (s *sim) mayChangeMembers(m *member) bool {
	return s.mayForget(m) && !slices.ContainsFunc(s.members, func(m *member) bool { return m.forgetful }) && s.leader() != nil
}

// grow makes a pool of three one of five. Earlier disks from before that may still be put back.
func (s *sim) grow(m *member) bool {
	if s.size != 3 || !s.mayChangeMembers(m) {
		return false
	}
	s.replacing = true
	s.dropImages()
	added := []*member{s.addMember(), s.addMember()}
	s.repeat(func() (done bool) {
		for _, fresh := range added {
			fresh.start()
			if p := s.leader(); p != nil && p.awake() && !fresh.whole() {
				p.node.AddMember(fresh.name, fresh.address(), func(error) {})
			}
		}
		if !s.allWhole() {
			return false
		}
		for _, fresh := range added {
			s.peers[fresh.name] = fresh.address()
		}
		s.size, s.replacing = len(s.members), false
		return true
	})
	return true
}

// repeat is an operator who tries a step until it is done.
func (s *sim) repeat(step func() (done bool)) {
	if !step() {
		s.after(s.upTo(200*time.Millisecond), func() { s.repeat(step) })
	}
}

func (s *sim) allWhole() bool {
	return !slices.ContainsFunc(s.members, func(m *member) bool { return !m.whole() })
}

// replace adds a new coordinator and removes the old, as an operator would.
func (s *sim) replace(old *member) bool {
	if !s.mayChangeMembers(old) {
		return false
	}
	s.replacing = true
	s.dropImages()
	fresh := s.addMember()
	fresh.start()
	s.repeat(func() (done bool) {
		if p := s.leader(); p == nil || !p.awake() || !s.stepReplacement(p, old, fresh) {
			return false
		}
		old.stop(false)
		old.retired, s.replacing = true, false
		s.members = slices.DeleteFunc(s.members, func(m *member) bool { return m == old })
		delete(s.peers, old.name)
		s.peers[fresh.name] = fresh.address()
		return true
	})
	return true
}

func (s *sim) stepReplacement(p *process, old, fresh *member) (done bool) {
	leader := p.node
	members := leader.Status().Members
	listed := func(m *member) bool {
		return slices.ContainsFunc(members, func(listed replica.Member) bool { return listed.Name == m.name })
	}
	switch {
	case !listed(fresh):
		leader.AddMember(fresh.name, fresh.address(), func(error) {})
	case listed(old) && fresh.whole() && p.mayLeave(old):
		leader.RemoveMember(old.name, func(error) {})
	}
	return !listed(old) && listed(fresh) && !slices.ContainsFunc(s.members, func(m *member) bool { return m != old && !m.whole() })
}
