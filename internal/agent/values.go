package agent

import (
	"sync"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// An askedValue is the part of a packed value that the pool has asked for, and has not been sent.
type askedValue struct {
	lease          *lease
	offset, length uint64
}

func (s *session) sendValue(l *lease, ack *wire.Ack) {
	if l.packed == nil {
		value := l.answer.Value
		l.packed = sync.OnceValue(func() []byte { return wire.Pack(value) })
	}
	s.post(func() { s.values = append(s.values, askedValue{l, ack.Offset, ack.Length}) })
}

// nextValue returns a frame with one piece, so that all else can go between two
// of them, or nil. It lets go of the agent's lock while it packs.
func (a *Agent) nextValue(s *session) *wire.FromAgent {
	for len(s.values) > 0 && !a.holds(s.values[0].lease) {
		s.values = s.values[1:]
	}
	if len(s.values) == 0 {
		return nil
	}
	asked := s.values[0]
	if asked.length == 0 {
		s.values = s.values[1:]
		return &wire.FromAgent{Answers: []*wire.Answer{a.signedAnswer(asked.lease, true)}}
	}

	block, pack := asked.lease.grant.Block, asked.lease.packed
	a.mu.Unlock()
	packed := pack()
	a.mu.Lock()

	size := uint64(len(packed))
	rest := packed[min(asked.offset, size):]
	data := rest[:min(uint64(len(rest)), asked.length, wire.MaxPieceBytes)]
	if sent := uint64(len(data)); sent == asked.length || len(data) == len(rest) {
		s.values = s.values[1:]
	} else {
		s.values[0] = askedValue{asked.lease, asked.offset + sent, asked.length - sent}
	}
	return &wire.FromAgent{Pieces: []*wire.Piece{{Block: block, Size: size, Offset: asked.offset, Data: data}}}
}
