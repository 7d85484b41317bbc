package poolsim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A gateway does what the protocol asks of one: for each cell it follows the latest
// holder, and reports that cell's agents whenever that changes.
type gateway struct {
	f     *fullPool
	down  int
	links []*link

	// routes has one for each cell that it has heard of.
	routes []*cellRoute

	sessions    []*session
	lastSession uint64
	lastParcel  uint64
}

// A cellRoute leads to a cell's holder, if it has one.
type cellRoute struct {
	holder      *link
	term, since uint64
	// parcels are the pieces that the gateway keeps for it.
	parcels map[uint64][]byte
}

type session struct {
	id    uint64
	g     *gateway
	agent *agent
	cell  int
}

// A link is a connection to a coordinator. It keeps frames in order, until it breaks.
type link struct {
	g        *gateway
	p        *process
	cell     int
	far      *coordinator.Link
	number   uint64 // among those that the process has opened
	up, down pipe
	said     *wire.Leadership
	closed   bool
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
	g := &gateway{f: f, routes: []*cellRoute{{}}}
	f.s.every(100*time.Millisecond, g.dial)
	return g
}

func (g *gateway) dial() {
	for cell := range g.routes {
		for _, m := range g.f.s.members {
			p := m.process
			if g.down > 0 || p == nil || !p.awake() || slices.ContainsFunc(g.links, func(l *link) bool { return l.p == p && l.cell == cell }) {
				continue
			}
			p.linksOpened++
			l := &link{g: g, p: p, cell: cell, number: p.linksOpened}
			g.links = append(g.links, l)
			l.far = p.core().OpenCellLink(cell, func() { p.after(g.f.s.upTo(300*time.Microsecond), l.write) })
		}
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
	l.g.chooseHolder(l.cell)
}

func (l *link) read(frame *wire.ToGateway) {
	g := l.g
	if frame.Leadership != nil && !l.closed {
		l.said = frame.Leadership
		g.chooseHolder(l.cell)
	}
	for _, id := range frame.DroppedParcels {
		delete(g.routes[l.cell].parcels, id)
	}
	for _, delivery := range frame.Deliveries {
		at := slices.IndexFunc(g.sessions, func(s *session) bool { return s.id == delivery.Session })
		switch {
		case g.routes[l.cell].holder != l || at < 0 || g.sessions[at].cell != l.cell:
		case delivery.BelongsIn != nil:
			s := g.sessions[at]
			s.cell = int(*delivery.BelongsIn)
			g.followLayout(max(len(g.routes), s.cell+1))
			s.send(&wire.Event{Attach: s.agent.hello()})
		default:
			if a := g.sessions[at].agent; delivery.Frame.Welcome != nil {
				// Asking for it would take most of a seed's time, and randomness that is not the seed's.
				a.voteKey = wire.DeriveVoteKey(l.p.core().Ledger().Pool().Secret, a.publicKey())
			}
			g.sessions[at].agent.receive(g.sessions[at], delivery.Frame)
		}
	}
}

func (g *gateway) chooseHolder(cell int) {
	best := cellRoute{parcels: map[uint64][]byte{}}
	for _, l := range g.links {
		if l.cell == cell && l.said.GetLeading() && cmp.Or(cmp.Compare(l.said.Since, best.since), cmp.Compare(l.said.Term, best.term)) > 0 {
			best.holder, best.term, best.since = l, l.said.Term, l.said.Since
		}
	}
	old := *g.routes[cell]
	if old.holder == best.holder && old.term == best.term && old.since == best.since {
		return
	}
	*g.routes[cell] = best
	if l := old.holder; l != nil && l.said.Leading && l.said.Term == old.term && l.said.Since == old.since {
		l.close()
	}
	if best.holder == nil {
		return
	}
	if cell == ledger.FirstCell {
		g.followLayout(int(best.holder.said.Cells))
	}
	report := &wire.FromGateway{Reported: true}
	for _, s := range g.sessions {
		if s.cell == cell {
			report.Events = append(report.Events, &wire.Event{Session: s.id, Attach: s.agent.hello()})
		}
	}
	g.routes[cell].send(report)
}

func (g *gateway) followLayout(cells int) {
	for len(g.routes) < cells {
		g.routes = append(g.routes, &cellRoute{})
	}
	for _, s := range g.sessions {
		if s.cell >= cells {
			s.cell = ledger.FirstCell
		}
	}
}

func (r *cellRoute) send(frame *wire.FromGateway) {
	if l := r.holder; l != nil {
		frame.Term, frame.Since = r.term, r.since
		l.up.send(l.p.after, l.g.f.s.delay(), func() { l.p.core().Receive(l.far, frame) })
	}
}

func (s *session) send(event *wire.Event) {
	event.Session = s.id
	for _, piece := range event.Pieces {
		if g := s.g; g.routes[s.cell].holder != nil && len(piece.Data) > 0 && g.f.s.chance(0.9) { // or else it has no room
			g.lastParcel++
			g.routes[s.cell].parcels[g.lastParcel] = piece.Data
			piece.Parcel, piece.ParcelBytes, piece.Data = g.lastParcel, uint32(len(piece.Data)), nil
		}
	}
	s.g.routes[s.cell].send(&wire.FromGateway{Events: []*wire.Event{event}})
}

func (g *gateway) connect(a *agent) *session {
	g.lastSession++
	s := &session{g.lastSession, g, a, ledger.FirstCell}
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
	g.links, g.sessions = nil, nil
	for _, r := range g.routes {
		*r = cellRoute{}
	}
	for _, l := range links {
		l.close()
	}
	for _, s := range sessions {
		s.agent.disconnect()
	}
}
