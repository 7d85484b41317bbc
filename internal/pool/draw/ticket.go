package draw

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/tidepool-compute/tidepool/reduce"
)

// A ticket lets any leader count an answer, with no log entry for the lease:
//
//	12 random bytes ‖ AES-GCM(8 bytes of log index ‖ 2 bytes of spending ‖ the engine, if one is assigned ‖ whether for a trial)
//
// under the pool's secret, with the worker and the block as associated data. So
// it is good for that worker and block alone, and hides what the lease is for.
const (
	nonceBytes    = 12
	ticketBytes   = nonceBytes + 8 + 2 + 16
	engineBytes   = 2
	beyondBudgets = math.MaxUint16
)

// A TicketID is a ticket's random start, which tells it from others for the same block.
type TicketID [nonceBytes]byte

// A Purpose says what a lease is for. With the zero value, its answer can confirm no other.
type Purpose struct {
	// Drawn is the log index at which its worker was drawn to confirm, and Spent what its block had spent by then.
	Drawn uint64
	Spent uint16
	// Engine is the number of the one that must run it, or zero. With Trial its answer is evidence on that engine, and no vote.
	Engine uint8
	Trial  bool
}

// IsProbe reports whether it is [Probe], on whatever engine.
func (p Purpose) IsProbe() bool { return p.Drawn == Probe.Drawn }

// Probe marks a lease whose answer is no vote.
var Probe = Purpose{Drawn: math.MaxUint64}

// ToSit returns the purpose of a seat on a panel that so many settle. That takes the place of Spent, which only one who confirms has.
func ToSit(quorum int) Purpose { return Purpose{Spent: uint16(quorum)} }

// Panel returns the quorum that was given to [ToSit], or zero for any other purpose.
func (p Purpose) Panel() int {
	if p.Drawn != 0 {
		return 0
	}
	return int(p.Spent)
}

// ToConfirm returns the purpose of a worker who was drawn.
func ToConfirm(index uint64, spent int) Purpose {
	return Purpose{Drawn: index, Spent: uint16(min(spent, beyondBudgets))}
}

// Tickets issues and opens the tickets of one secret.
type Tickets struct {
	cipher cipher.AEAD
	// Room to work in, since a cipher's arguments would otherwise each be allocated.
	subject [21]byte
	text    [10 + engineBytes]byte
}

// NewTickets takes the pool's secret, which is an AES key.
func NewTickets(secret []byte) *Tickets {
	block, err := aes.NewCipher(secret)
	if err != nil {
		panic(err) // the ledger takes no other secret
	}
	gcm, _ := cipher.NewGCM(block) // fails only on another block size
	return &Tickets{cipher: gcm}
}

func (t *Tickets) subjectOf(worker uint32, job uint64, span reduce.Block) []byte {
	subject := binary.BigEndian.AppendUint32(t.subject[:0], worker)
	subject = binary.BigEndian.AppendUint64(subject, job)
	return append(binary.BigEndian.AppendUint64(subject, span.Start), span.Level)
}

// Issue returns a new ticket.
func (t *Tickets) Issue(random *rand.Rand, worker uint32, job uint64, span reduce.Block, purpose Purpose) []byte {
	ticket := binary.BigEndian.AppendUint64(make([]byte, 0, ticketBytes+engineBytes), random.Uint64())
	ticket = binary.BigEndian.AppendUint32(ticket, random.Uint32())
	text := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(ticket[nonceBytes:], purpose.Drawn), purpose.Spent)
	switch {
	case purpose.Trial:
		text = append(text, purpose.Engine, 1)
	case purpose.Engine != 0:
		text = append(text, purpose.Engine, 0)
	}
	return t.cipher.Seal(ticket, ticket, text, t.subjectOf(worker, job, span))
}

// Open returns a ticket's purpose, if it was issued to that worker for that block.
func (t *Tickets) Open(ticket []byte, worker uint32, job uint64, span reduce.Block) (Purpose, bool) {
	if len(ticket) != ticketBytes && len(ticket) != ticketBytes+engineBytes {
		return Purpose{}, false
	}
	text, err := t.cipher.Open(t.text[:0], ticket[:nonceBytes], ticket[nonceBytes:], t.subjectOf(worker, job, span))
	if err != nil {
		return Purpose{}, false
	}
	purpose := Purpose{Drawn: binary.BigEndian.Uint64(text), Spent: binary.BigEndian.Uint16(text[8:])}
	if engine := text[10:]; len(engine) > 0 {
		purpose.Engine, purpose.Trial = engine[0], engine[1] == 1
	}
	return purpose, true
}
