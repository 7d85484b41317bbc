package fleetsim

import (
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

type messageKind uint8

const (
	// To a machine.
	leaseMessage messageKind = iota
	cancelMessage
	ackMessage
	resendMessage
	fetchMessage
	// From a machine.
	answerMessage
	mapMessage
	releaseMessage
	loadingMessage
	loadedMessage
)

type message struct {
	at      time.Duration
	machine *machine
	// session is that of the connection. A message does not outlive it.
	session uint32
	kind    messageKind
	lease   dispatch.Lease
	run     *run // that an answer is for
}

func (m *machine) answer(r *run) {
	if l := m.sim.leader; l != nil && l.rollCall.isUnderWay {
		l.introduce(m)
	}
	if !m.awaitsWelcome {
		m.send(answerMessage, r.Lease, r)
	}
}

func (m *machine) send(kind messageKind, lease dispatch.Lease, r *run) {
	if s := m.sim; m.attached {
		if kind != ackMessage {
			s.messageCount++
		}
		s.messages.push(message{s.now + s.config.Delays.RoundTrip/2, m, m.session, kind, lease, r})
	}
}

func (s *Sim) deliver(msg message) {
	switch m := msg.machine; {
	case !m.attached || msg.session != m.session:
	case msg.kind == answerMessage:
		s.job(msg.lease.Job).answered[msg.lease.Span.Start] = true
		s.answerCount++
		s.server.answer(m, msg.lease, msg.run)
	case msg.kind == mapMessage:
		s.leader.sendMap(m, msg.lease, msg.run)
	case msg.kind == releaseMessage:
		s.server.release(m, msg.lease)
	case msg.kind == loadingMessage || msg.kind == loadedMessage:
		s.server.loading(m, msg.lease, msg.kind == loadingMessage)
	case m.frozen():
		m.inbox = append(m.inbox, msg)
	default:
		m.receive(msg)
	}
}

// connect opens a connection, on which the machine reports its leases and repeats its answers.
func (m *machine) connect() {
	if m.attached || m.sim.leader != nil && m.sim.leader.link == nil {
		return
	}
	m.attached, m.session = true, m.session+1
	var held []dispatch.Lease
	for _, r := range m.runs {
		held = append(held, r.Lease)
	}
	m.sim.server.attach(m, held)
	if !m.frozen() {
		m.repeatAnswers()
	}
}

func (m *machine) repeatAnswers() {
	for _, r := range m.runs {
		if r.finished() {
			r.renewed = false
			m.answer(r)
		}
	}
}

func (m *machine) disconnect() {
	if m.attached {
		m.attached, m.inbox = false, nil
		m.sim.server.detach(m)
	}
}
