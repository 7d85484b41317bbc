package coordinator

import (
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// Neighbouring blocks are decided in different cells, but their values are best added up together. So the first cell fetches
// all held values. A holder in another cell is its guest: that cell gives the holder's gateway a pass, and the gateway shows
// it to the first. A guest is asked for its values and told when to drop them. Its leases and answers stay with its own cell.
//
// A guest is welcomed as any session is, and so sends again each answer that has had no final Ack.
// That tells a new leader of its values, and makes up for each Ack that found it away.

// givePass is for a session that may become a holder.
func (t *sessionTable) givePass(s *session) {
	if t.cell == ledger.FirstCell || s.pass != nil {
		return
	}
	s.pass = wire.NewPass(t.ledger.Pool().Secret, uint32(s.worker.ID()), t.ledger.Pool().Applied)
	frame := s.link.frame()
	frame.Deliveries = append(frame.Deliveries, &wire.Delivery{Session: s.id, Pass: s.pass})
}

// admitGuest prefers the later pass, or a gateway that once had a worker could keep its values from the pool.
func (t *sessionTable) admitGuest(l *Link, id uint64, pass *wire.Pass) {
	if t.cell != ledger.FirstCell || !pass.IsUnder(t.ledger.Pool().Secret) || l.sessions[id] != nil {
		return
	}
	w, old := t.ledger.Worker(ledger.WorkerID(pass.Worker)), t.guests[ledger.WorkerID(pass.Worker)]
	if w == nil || w.Banned() || old != nil && old.pass.Issued > pass.Issued {
		return
	}
	if old != nil {
		t.detach(old)
	}
	s := &session{link: l, id: id, worker: w, pass: pass, isGuest: true, window: firstWindow}
	l.sessions[id], t.guests[w.ID()] = s, s
	t.welcome(s)
	t.onAttach(s)
}

// sessionOrGuest returns nil unless the worker can be asked for its values.
func (t *sessionTable) sessionOrGuest(worker ledger.WorkerID) *session {
	if s := t.sessionOf(worker); s != nil {
		return s
	}
	return t.guests[worker]
}

func (r *valueFetcher) hearGuest(s *session, event *wire.Event) {
	for _, piece := range event.Pieces {
		r.takePiece(r.config.Uptime(), s, piece)
	}
	for _, block := range event.Released {
		r.giveUpValue(s, block)
	}
}
