package coordinator

import (
	"sync"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A letter is a frame for a gateway, with room for its commonest parts. Each vote costs a lease
// and an Ack, so a link that has sent its letter recycles it.
type letter struct {
	wire.ToGateway
	deliveries stock[delivery]
	leases     stock[withBlock[wire.Lease]]
	acks       stock[withBlock[wire.Ack]]
}

// A delivery has room for the usual agent's frame.
type delivery struct {
	wire.Delivery
	frame  wire.ToAgent
	acks   [1]*wire.Ack
	leases [1]*wire.Lease
}

type withBlock[Message any] struct {
	message Message
	block   wire.Block
}

var letters = sync.Pool{New: func() any { return new(letter) }}

// addDelivery returns an empty frame for a session.
func (l *letter) addDelivery(session uint64) *wire.ToAgent {
	d := l.deliveries.next()
	d.Session, d.Frame, d.frame.Acks, d.frame.Leases = session, &d.frame, d.acks[:0], d.leases[:0]
	l.Deliveries = append(l.Deliveries, &d.Delivery)
	return d.Frame
}

func (l *letter) newLease(key wire.BlockKey) *wire.Lease {
	lease := l.leases.next()
	lease.message.Block = lease.set(key)
	return &lease.message
}

func (l *letter) newAck(key wire.BlockKey) *wire.Ack {
	ack := l.acks.next()
	ack.message.Block = ack.set(key)
	return &ack.message
}

func (w *withBlock[Message]) set(key wire.BlockKey) *wire.Block {
	w.block.Job, w.block.Start, w.block.Level = key.Job, key.Start, key.Level
	return &w.block
}

// frame returns nil for no letter.
func (l *letter) frame() *wire.ToGateway {
	if l == nil {
		return nil
	}
	return &l.ToGateway
}

// recycle ends the use of the letter, if there is one, and of all its parts.
func (l *letter) recycle() {
	if l != nil {
		*l = letter{deliveries: l.deliveries.emptied(), leases: l.leases.emptied(), acks: l.acks.emptied()}
		letters.Put(l)
	}
}

// A stock hands out zeroed items, which never move.
type stock[T any] []T

func (s *stock[T]) next() *T {
	if len(*s) == cap(*s) {
		*s = make([]T, 0, max(1, 2*cap(*s)))
	}
	*s = (*s)[:len(*s)+1]
	return &(*s)[len(*s)-1]
}

func (s stock[T]) emptied() stock[T] {
	clear(s)
	return s[:0]
}
