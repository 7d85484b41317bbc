package fleetsim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// This file turns what machines do into a gateway's frames, and the leader's frames into messages for machines.

func (m *machine) publicKey() []byte { return binary.BigEndian.AppendUint32(nil, uint32(m.id)) }

// tell hands the leader an event of a machine's connection.
func (l *leader) tell(m *machine, event *wire.Event) {
	event.Session = uint64(m.id)<<32 | uint64(m.session)
	l.gathered, l.gatheredAt = append(l.gathered, event), append(l.gatheredAt, l.sim.now)
	if gather := l.sim.config.Delays.Gather; gather == 0 || !l.sim.begun {
		l.sendFrame()
	} else if len(l.gathered) == 1 {
		l.sim.After(gather, l.sendFrame)
	}
}

func (l *leader) sendFrame() {
	if t := &l.turns; !t.frameWaits && len(l.gathered) > 0 {
		t.frameWaits = true
		l.inTurn(l.takeFrame)
	}
}

// eventsInStep is as many as a real coordinator hands its core at once.
const eventsInStep = 256

func (l *leader) takeFrame() (votes int) {
	frame := &wire.FromGateway{Term: l.term, Events: l.gathered}
	l.gathered = nil
	if len(frame.Events) > 0 {
		frame.QueuedMs = uint64(l.gatheredAt[0].Milliseconds()) + 1
	}
	if most := l.eventsInTurn(); l.sim.config.Delays.Vote > 0 && len(frame.Events) > most {
		frame.Events, l.gathered = frame.Events[:most], frame.Events[most:]
	}
	l.gatheredAt = l.gatheredAt[len(frame.Events):]
	meetings := 0
	for _, event := range frame.Events {
		if votes += len(event.Answers); event.Attach != nil {
			meetings += 1 + len(event.Attach.Held)
		}
	}
	votes += 2 * meetings / meetingsPerVote // a turn is charged half of each vote's time
	for part := range slices.Chunk(frame.Events, eventsInStep) {
		l.step("receive", func() {
			l.core.Receive(l.link, &wire.FromGateway{Term: l.term, QueuedMs: frame.QueuedMs, Events: part})
		})
		l.flush()
	}
	l.turns.frameWaits = false
	l.sendFrame()
	return votes
}

func (l *leader) attach(m *machine, held []dispatch.Lease) {
	hello := &wire.Hello{
		Protocol: wire.Protocol, PublicKey: m.publicKey(), Capacity: m.capacity(),
		Platform: m.PlatformName(), Cached: m.sim.config.Fleet.Links.HasCache(m.Seat), Engines: m.offeredEngines(),
	}
	if m.Maker != 0 {
		hello.Maker = fmt.Sprint("maker ", m.Maker)
	}
	for _, lease := range held {
		hello.Held = append(hello.Held, wireLease(lease))
	}
	l.tell(m, &wire.Event{Attach: hello})
}

func (l *leader) detach(m *machine) {
	l.tell(m, &wire.Event{Detach: true})
	l.sim.watchAbsence(m)
}

func (l *leader) setCapacity(m *machine) { l.tell(m, &wire.Event{Capacity: m.capacity()}) }

func (l *leader) loading(m *machine, lease dispatch.Lease, loading bool) {
	l.tell(m, &wire.Event{Progress: []*wire.Progress{{Block: wireLease(lease).Block, Loading: loading}}})
}

func (l *leader) release(m *machine, lease dispatch.Lease) {
	l.tell(m, &wire.Event{Released: []*wire.Block{wireLease(lease).Block}})
}

func (l *leader) answer(m *machine, lease dispatch.Lease, r *run) {
	j := l.sim.job(lease.Job)
	answer := &wire.Answer{Lease: wireLease(lease), Kind: wire.Answer_KIND_VALUE, RunSeconds: float32(r.seconds), LongestSeconds: float32(r.longest)}
	if j.maps != nil {
		value := j.mapOf(lease.Span, r.twist)
		answer.Hash, answer.ValueBytes = value.hash[:], uint64(len(value.encoded))
	} else {
		value := j.valueOf(r.twist)
		answer.Hash, answer.Value = value.hash[:], value.encoded
	}
	m.key.Sign(j.contractHash, answer)
	l.oversight.answer(m, lease, answer.Hash)
	l.tell(m, &wire.Event{Answers: []*wire.Answer{answer}})
}

func wireLease(lease dispatch.Lease) *wire.Lease {
	return &wire.Lease{Block: &wire.Block{Job: lease.Job, Start: lease.Span.Start, Level: uint32(lease.Span.Level)}, Ticket: lease.Ticket, Engine: wire.Engine(lease.Engine)}
}

func leaseOf(block *wire.Block) dispatch.Lease {
	return dispatch.Lease{Job: block.Job, Span: reduce.Block{Start: block.Start, Level: uint8(block.Level)}}
}

func (l *leader) flush() {
	if !l.link.Closed() {
		l.deliver(l.link.Take())
	}
}

// deliver sends machines what the leader has for them, in the order that an agent reads a frame.
func (l *leader) deliver(all *wire.ToGateway) {
	for _, delivery := range all.GetDeliveries() {
		m, frame := l.sim.machine(ledger.WorkerID(delivery.Session>>32)), delivery.Frame
		if term := l.term; m.awaitsWelcome && (frame.Welcome != nil || frame.Refusal != nil) {
			l.sim.After(l.sim.config.Delays.RoundTrip/2, func() {
				if l.term == term && m.awaitsWelcome {
					l.noteWelcome(m)
				}
			})
		}
		if frame.Refusal != nil && l.core.Ledger().Worker(m.id).Banned() {
			l.sim.vacate(m.seat)
			continue
		}
		if frame.Refusal != nil {
			panic(fmt.Sprintf("worker %d was refused: %s", m.id, frame.Refusal.Message))
		}
		for _, ack := range frame.Acks {
			switch ack.Outcome {
			case wire.Ack_OUTCOME_DONE:
				l.oversight.acknowledgement(m, leaseOf(ack.Block))
				m.send(ackMessage, leaseOf(ack.Block), nil)
			case wire.Ack_OUTCOME_SEND_VALUE:
				m.send(fetchMessage, leaseOf(ack.Block), nil)
			default:
				l.sim.After(time.Duration(ack.RetryAfterMs)*time.Millisecond, func() { m.send(resendMessage, leaseOf(ack.Block), nil) })
			}
		}
		for _, block := range frame.Cancelled {
			m.send(cancelMessage, leaseOf(block), nil)
		}
		for _, granted := range frame.Leases {
			lease := leaseOf(granted.Block)
			lease.Ticket, lease.Urgent, lease.Engine = granted.Ticket, granted.Urgent, quorum.Engine(granted.Engine)
			l.oversight.lease(m, lease)
			m.send(leaseMessage, lease, nil)
		}
	}
}
