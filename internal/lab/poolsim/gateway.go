package poolsim

import (
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A gateway does what the protocol asks of one: it follows the leader of the
// highest term, and reports all its agents whenever that changes.
type gateway struct {
	f     *fullPool
	down  int
	links []*link

	leader *link
	term   uint64

	sessions    []*session
	lastSession uint64

	// parcels are the pieces that it keeps for its leader.
	parcels    map[uint64][]byte
	lastParcel uint64
}

type session struct {
	id    uint64
	g     *gateway
	agent *agent
}

// A link is a connection to a coordinator. It keeps frames in order, until it breaks.
type link struct {
	g        *gateway
	p        *process
	far      *coordinator.Link
	number   uint64 // among those that the process has opened
	up, down pipe
	said     *wire.Leadership
	closed   bool
	freeAt   time.Duration // under a load
}

// A pipe delivers in order, each after its delay or later.
type pipe struct{ waiting []func() }

func (p *pipe) send(after func(time.Duration, func()), delay time.Duration, deliver func()) {
	p.waiting = append(p.waiting, deliver)
	after(delay, func() {
		next := p.waiting[0]
		p.waiting = p.waiting[1:]
		next()
	})
}

func newGateway(f *fullPool) *gateway {
	g := &gateway{f: f}
	f.s.every(100*time.Millisecond, g.dial)
	return g
}

func (g *gateway) dial() {
	for _, m := range g.f.s.members {
		p := m.process
		if g.down > 0 || p == nil || !p.awake() || slices.ContainsFunc(g.links, func(l *link) bool { return l.p == p }) {
			continue
		}
		p.linksOpened++
		l := &link{g: g, p: p, number: p.linksOpened}
		g.links = append(g.links, l)
		l.far = p.core().OpenLink(func() { p.after(g.f.s.upTo(300*time.Microsecond), l.write) })
	}
}

// write is the coordinator's side, once it has something to say.
func (l *link) write() {
	s := l.g.f.s
	if l.far.Closed() {
		l.down.send(s.after, s.delay(), l.close)
	} else if frame := l.far.Take(); frame != nil {
		l.down.send(s.after, s.delay(), func() { l.read(frame) })
	}
}

func (l *link) close() {
	if l.closed {
		return
	}
	l.closed = true
	l.g.links = slices.DeleteFunc(slices.Clone(l.g.links), func(other *link) bool { return other == l })
	l.up.send(l.p.after, l.g.f.s.delay(), func() { l.p.core().CloseLink(l.far) })
	l.g.chooseLeader()
}

func (l *link) read(frame *wire.ToGateway) {
	g := l.g
	if frame.Leadership != nil && !l.closed {
		l.said = frame.Leadership
		g.chooseLeader()
	}
	for _, id := range frame.DroppedParcels {
		delete(g.parcels, id)
	}
	for _, delivery := range frame.Deliveries {
		at := slices.IndexFunc(g.sessions, func(s *session) bool { return s.id == delivery.Session })
		if g.leader == l && at >= 0 {
			if a := g.sessions[at].agent; delivery.Frame.Welcome != nil {
				// Asking for it would take most of a seed's time, and randomness that is not the seed's.
				a.voteKey = wire.DeriveVoteKey(l.p.core().Ledger().Pool().Secret, a.publicKey())
			}
			g.sessions[at].agent.receive(g.sessions[at], delivery.Frame)
		}
	}
}

func (g *gateway) chooseLeader() {
	var best *link
	var term uint64
	for _, l := range g.links {
		if l.said.GetLeading() && l.said.Term > term {
			best, term = l, l.said.Term
		}
	}
	old, oldTerm := g.leader, g.term
	if old == best && oldTerm == term {
		return
	}
	g.leader, g.term, g.parcels = best, term, map[uint64][]byte{}
	if old != nil && old.said.Leading && old.said.Term == oldTerm {
		old.close()
	}
	if best != nil {
		report := &wire.FromGateway{Reported: true}
		for _, s := range g.sessions {
			report.Events = append(report.Events, &wire.Event{Session: s.id, Attach: s.agent.hello()})
		}
		g.send(report)
	}
}

func (g *gateway) send(frame *wire.FromGateway) {
	if l := g.leader; l != nil {
		frame.Term, frame.QueuedMs = g.term, uint64(g.f.s.now.Milliseconds())+1
		l.up.send(l.p.after, g.f.s.delay()+g.f.load.queueTime(l), func() { l.p.core().Receive(l.far, frame) })
	}
}

func (s *session) send(event *wire.Event) {
	event.Session = s.id
	for _, piece := range event.Pieces {
		if g := s.g; g.leader != nil && len(piece.Data) > 0 && g.f.s.chance(0.9) { // or else it has no room
			g.lastParcel++
			g.parcels[g.lastParcel] = piece.Data
			piece.Parcel, piece.ParcelBytes, piece.Data = g.lastParcel, uint32(len(piece.Data)), nil
		}
	}
	s.g.send(&wire.FromGateway{Events: []*wire.Event{event}})
}

func (g *gateway) connect(a *agent) *session {
	g.lastSession++
	s := &session{g.lastSession, g, a}
	g.sessions = append(g.sessions, s)
	s.send(&wire.Event{Attach: a.hello()})
	return s
}

func (s *session) close() {
	s.g.sessions = slices.DeleteFunc(slices.Clone(s.g.sessions), func(other *session) bool { return other == s })
	s.send(&wire.Event{Detach: true})
}

func (g *gateway) crash(outage time.Duration) {
	g.down++
	g.f.s.after(outage, func() { g.down-- })
	links, sessions := g.links, g.sessions
	g.links, g.sessions, g.leader, g.term = nil, nil, nil, 0
	for _, l := range links {
		l.close()
	}
	for _, s := range sessions {
		s.agent.disconnect()
	}
}
