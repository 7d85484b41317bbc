package gateway

import (
	"context"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A large pool is several cells, each with a dispatcher of its own on some coordinator. A worker's cell follows from
// the pool's secret, which gateways lack. So every session starts in the first cell, the leader's, which sends it on.

// A session that is sent on twice in a row has met a coordinator that lags. It then waits, twice as long each time.
const firstBouncePause, longestBouncePause = 5 * time.Millisecond, 500 * time.Millisecond

// A cell is the gateway's way to one of the pool's. It is guarded by Gateway.mu.
type cell struct {
	number  int
	dialers map[string]context.CancelFunc // by address
	links   map[string]*link              // by the key that each coordinator makes as it starts, since a replaced host that boots again has another's name
	holder  *holder                       // nil while there is none
	// granted is the latest grant that is known. An earlier holder would drop the answers to jobs that it has not heard of.
	granted uint64
	heard   time.Duration // uptime of the last frame from a holder
}

func newCell(number int) *cell {
	return &cell{number: number, dialers: map[string]context.CancelFunc{}, links: map[string]*link{}, heard: uptime()}
}

// followLayout takes a new leader's word for the cells. The caller holds g.mu, and then reports the first cell's sessions.
func (g *Gateway) followLayout(leader *link) {
	kept := max(min(len(leader.grants), len(g.cells)), 1)
	if leader.timeline != g.timeline {
		kept, g.timeline = 1, leader.timeline
	}
	for _, c := range g.cells[kept:] {
		g.dial(c, nil)
		g.chooseHolder(c)
	}
	for _, s := range g.sessions {
		if s.cell.number >= kept {
			s.cell, s.pass = g.first, nil
		}
	}
	for g.cells = g.cells[:kept]; len(g.cells) < len(leader.grants); {
		g.cells = append(g.cells, newCell(len(g.cells)))
	}
	for _, c := range g.cells[1:] {
		c.granted = leader.grants[c.number]
		g.chooseHolder(c)
	}
}

// move is for a session that its cell has ended, and sent to another. The caller holds g.mu.
func (g *Gateway) move(s *session, to uint32) {
	g.becomeGuest(s, nil)
	s.cell, s.welcomedBy = g.first, nil // which knows best, if the sender has another layout
	if int64(to) < int64(len(g.cells)) {
		s.cell = g.cells[to]
	}
	pause := s.bouncePause
	s.bouncePause = min(max(2*pause, firstBouncePause), longestBouncePause)
	if pause == 0 {
		s.report(s.attachEvent())
		return
	}
	s.betweenCells = true
	time.AfterFunc(pause, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		s.betweenCells = false
		if g.sessions[s.id] == s {
			s.report(s.attachEvent())
		}
	})
}

// sessionIn returns nil unless the session is attached to the cell, or is its guest. The caller holds g.mu.
func (g *Gateway) sessionIn(c *cell, id uint64) *session {
	if s := g.sessions[id]; s != nil && (s.cell == c && !s.betweenCells || s.pass != nil && c == g.first) {
		return s
	}
	return nil
}

// A session that holds large values is also a guest of the first cell, which fetches those for the whole pool.

// becomeGuest replaces the session's pass. With nil it is a guest no more. The caller holds g.mu.
func (g *Gateway) becomeGuest(s *session, pass *wire.Pass) {
	if s.pass != nil {
		g.first.report(&wire.Event{Session: s.id, Detach: true})
	}
	s.pass = pass
	if pass != nil {
		g.first.report(&wire.Event{Session: s.id, Pass: pass})
	}
}

// passAsGuest takes the pieces out of a guest's event, and gives them to the leader. The caller holds g.mu.
func (g *Gateway) passAsGuest(s *session, event *wire.Event) {
	if len(event.Pieces) > 0 || len(event.Released) > 0 {
		g.first.report(&wire.Event{Session: s.id, Pieces: event.Pieces, Released: event.Released})
		event.Pieces = nil
	}
}
