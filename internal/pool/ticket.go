package pool

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"

	"github.com/tidepool-compute/tidepool/reduce"
)

// SecretBytes is the size of the pool's secret.
const SecretBytes = 32

func (l *Ledger) useSecret(secret []byte) error {
	if len(secret) != SecretBytes {
		return refuse("the pool's secret must have %d bytes", SecretBytes)
	}
	l.secret, _ = aes.NewCipher(secret) // fails only on a key of another size
	l.tickets, _ = cipher.NewGCM(l.secret)
	return nil
}

// A ticket lets any leader count an answer, with no log entry for the lease:
//
//	12 random bytes ‖ AES-GCM(8 bytes of draw)
//
// under the pool's secret, with the worker and the block as associated data. So
// it is good for that worker and block alone, and hides what the lease is for.
const (
	nonceBytes  = 12
	ticketBytes = nonceBytes + 8 + 16
)

// A ticketID is a ticket's random start, which tells it from others for the same block.
type ticketID [nonceBytes]byte

// A draw says what a lease is for: the log index at which its worker was drawn
// to confirm, or one of these.
type draw uint64

const (
	notDrawn draw = 0
	// probeDraw marks a step of a hunt, whose answer is no vote.
	probeDraw draw = 1<<64 - 1
)

// ticketSpace is room to work in, since a cipher's arguments would otherwise each be allocated.
type ticketSpace struct {
	subject [21]byte
	text    [8]byte
}

func (s *ticketSpace) subjectOf(worker WorkerID, job uint64, span reduce.Block) []byte {
	subject := binary.BigEndian.AppendUint32(s.subject[:0], uint32(worker))
	subject = binary.BigEndian.AppendUint64(subject, job)
	return append(binary.BigEndian.AppendUint64(subject, span.Start), span.Level)
}

func (l *Ledger) issueTicket(random *rand.Rand, worker WorkerID, job uint64, span reduce.Block, drawn draw) []byte {
	ticket := binary.BigEndian.AppendUint64(make([]byte, 0, ticketBytes), random.Uint64())
	ticket = binary.BigEndian.AppendUint32(ticket, random.Uint32())
	text := binary.BigEndian.AppendUint64(ticket[nonceBytes:], uint64(drawn))
	return l.tickets.Seal(ticket, ticket, text, l.space.subjectOf(worker, job, span))
}

func (l *Ledger) openTicket(ticket []byte, worker WorkerID, job uint64, span reduce.Block) (draw, bool) {
	if len(ticket) != ticketBytes {
		return notDrawn, false
	}
	text, err := l.tickets.Open(l.space.text[:0], ticket[:nonceBytes], ticket[nonceBytes:], l.space.subjectOf(worker, job, span))
	if err != nil {
		return notDrawn, false
	}
	return draw(binary.BigEndian.Uint64(text)), true
}
