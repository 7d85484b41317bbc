package poolsim

import (
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// An agent keeps to the protocol, but stalls, restarts and repeats itself. One may lie.
type agent struct {
	f        *fullPool
	number   int
	instance uint64
	// lies is the share of its answers that are wrong.
	lies float64
	// A sleeper is honest but on screening jobs with large values, whose wrong blocks are then merged.
	sleeper                 bool
	stalledUntil, slowUntil time.Duration
	off                     int

	session *session
	inbox   pipe
	voteKey *wire.VoteKey
	// leases are queued or running, in order. answers await their final Ack.
	leases  []*wire.Lease
	running bool
	answers []*wire.Answer
	// settled are answers that it should have forgotten, and may send again.
	settled []*wire.Answer
}

func newAgent(f *fullPool, number int) *agent {
	a := &agent{f: f, number: number, instance: 1}
	f.s.every(300*time.Millisecond, func() {
		switch g := pick(&f.s.world, f.gateways...); {
		case a.off > 0 || f.s.now < a.stalledUntil:
		case a.session == nil && g.down == 0:
			a.session = g.connect(a)
		case len(a.settled) > 0 && !f.s.healed && f.s.chance(0.3):
			f.s.count("answer repeated")
			a.send(pick(&f.s.world, a.settled...))
		}
	})
	return a
}

// after runs a step once the agent is not stalled, unless it has restarted.
func (a *agent) after(delay time.Duration, step func()) {
	s, instance := a.f.s, a.instance
	s.after(delay, func() {
		if a.instance != instance {
			return
		} else if s.now < a.stalledUntil {
			a.after(a.stalledUntil-s.now, step)
			return
		}
		step()
	})
}

func (a *agent) publicKey() []byte {
	key := make([]byte, ed25519.PublicKeySize)
	key[0] = byte(a.number)
	return key
}

func (a *agent) hello() *wire.Hello {
	key := a.publicKey()
	hello := &wire.Hello{
		Protocol: wire.Protocol, PublicKey: key, InvitationProof: wire.ProveInvitation(invitation, key), Instance: a.instance,
		Capacity: &wire.Capacity{Slots: a.f.slots, MemoryBytes: 1 << 30, DiskBytes: 1 << 30, ContractVersion: wire.ContractVersion}, Held: slices.Clone(a.leases),
	}
	for _, answer := range a.answers {
		hello.Held = append(hello.Held, answer.Lease)
	}
	return hello
}

func (a *agent) disconnect() {
	if a.session != nil {
		a.session.close()
		a.session = nil
	}
}

// restart forgets its leases, and keeps its answers as if on disk.
func (a *agent) restart(outage time.Duration) {
	a.disconnect()
	a.instance++
	a.leases, a.running, a.inbox = nil, false, pipe{}
	a.off++
	a.f.s.after(outage, func() { a.off-- })
}

func (a *agent) receive(from *session, frame *wire.ToAgent) {
	a.inbox.send(a.after, a.f.s.delay(), func() {
		if a.session == from {
			a.handle(frame)
		}
	})
}

func (a *agent) handle(frame *wire.ToAgent) {
	if frame.Refusal != nil {
		a.disconnect()
		return
	}
	if frame.Welcome != nil {
		for _, answer := range a.answers {
			a.send(answer)
		}
	}
	for _, ack := range frame.Acks {
		if a.takeAck(ack); a.session == nil {
			return
		}
	}
	for _, block := range frame.Cancelled {
		a.leases = slices.DeleteFunc(a.leases, func(l *wire.Lease) bool { return l.Block.Key() == block.Key() })
	}
	for _, lease := range frame.Leases {
		a.takeLease(lease)
	}
	a.work()
}

func (a *agent) answerTo(block *wire.Block) int {
	return slices.IndexFunc(a.answers, func(answer *wire.Answer) bool { return answer.Lease.Block.Key() == block.Key() })
}

func (a *agent) takeAck(ack *wire.Ack) {
	at := a.answerTo(ack.Block)
	if at < 0 {
		if ack.Outcome == wire.Ack_OUTCOME_SEND_VALUE {
			a.session.send(&wire.Event{Released: []*wire.Block{ack.Block}})
		}
		return
	}
	switch answer := a.answers[at]; ack.Outcome {
	case wire.Ack_OUTCOME_DONE:
		a.answers, a.settled = slices.Delete(a.answers, at, at+1), append(a.settled, answer)
	case wire.Ack_OUTCOME_SEND_VALUE:
		a.sendPieces(at, ack)
	case wire.Ack_OUTCOME_RETRY:
		a.after(time.Duration(ack.RetryAfterMs)*time.Millisecond, func() { a.send(answer) })
	}
}

// sendPieces may break off half way, or never send anything and lose the value for good.
func (a *agent) sendPieces(at int, ack *wire.Ack) {
	s, packed := a.f.s, a.f.analystOf(ack.Block.Job).packedOrCargo(a.answers[at])
	end := min(ack.Offset+ack.Length, uint64(len(packed)))
	send := func(from, to uint64) {
		a.session.send(&wire.Event{Pieces: []*wire.Piece{{Block: ack.Block, Size: uint64(len(packed)), Offset: from, Data: packed[from:to]}}})
	}
	switch half := (ack.Offset + end) / 2; {
	case !s.healed && s.chance(0.03):
		s.count("voter vanished with its value")
		a.answers = slices.Delete(a.answers, at, at+1)
		a.restart(s.outage())
	case !s.healed && s.chance(0.05):
		s.count("upload broken off")
		send(ack.Offset, half)
		a.disconnect()
	default:
		send(ack.Offset, half)
		send(half, end)
	}
}

func (a *agent) takeLease(lease *wire.Lease) {
	a.f.checkSeat(a, lease)
	if at := a.answerTo(lease.Block); at >= 0 {
		a.answers = slices.Delete(a.answers, at, at+1)
	}
	if at := slices.IndexFunc(a.leases, func(l *wire.Lease) bool { return l.Block.Key() == lease.Block.Key() }); at >= 0 {
		a.leases[at] = lease
	} else {
		a.leases = append(a.leases, lease)
	}
}

func (a *agent) work() {
	if a.running || len(a.leases) == 0 {
		return
	}
	a.running = true
	block := a.leases[0].Block
	span := reduce.Block{Start: block.Start, Level: uint8(block.Level)}
	a.after(time.Duration(span.Size())*a.shardTime(), func() {
		a.running = false
		if len(a.leases) > 0 && a.leases[0].Block.Key() == block.Key() {
			a.finish(a.leases[0], span)
		}
		a.work()
	})
}

func (a *agent) finish(lease *wire.Lease, span reduce.Block) {
	var skew int64
	job := a.f.analystOf(lease.Block.Job)
	if a.f.s.chance(a.lies) || a.sleeper && job.large && job.assurance == schema.Assurance_ASSURANCE_SCREENING && a.trusted() {
		skew = 1
	}
	value := job.compute(span, skew).Encode()
	job.noteRun(a, span)
	hash := contract.HashOf(value)
	answer := &wire.Answer{Lease: lease, Hash: hash[:], Value: value}
	a.leases, a.answers = a.leases[1:], append(a.answers, answer)
	a.send(answer)
}

func (a *agent) trusted() bool {
	p := a.f.s.leader()
	if p == nil {
		return false
	}
	w := p.core().Ledger().WorkerByKey(a.publicKey())
	return w != nil && p.core().Ledger().Standing(w) == ledger.Trusted
}

// send signs afresh, as an agent does, since a new epoch gives it another key.
func (a *agent) send(answer *wire.Answer) {
	answer = a.voteKey.Sign(a.f.analystOf(answer.Lease.Block.Job).contract.Hash(), &wire.Answer{Lease: answer.Lease, Hash: answer.Hash, Value: answer.Value})
	if a.f.forgetful && !a.f.s.healed && a.f.s.chance(0.2) || a.f.analystOf(answer.Lease.Block.Job).large && len(answer.Value) > wire.InlineValueBytes {
		answer = &wire.Answer{Lease: answer.Lease, Hash: answer.Hash, Mac: answer.Mac, ValueBytes: uint64(len(answer.Value))}
	}
	answer.RunSeconds = float32(math.Exp2(float64(int8(answer.Mac[0])) / 4)) // noise, from a nanosecond to a century
	if a.session != nil {
		a.session.send(&wire.Event{Answers: []*wire.Answer{answer}})
	}
}
