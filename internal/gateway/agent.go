package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	challengeBytes = 32
	// helloTimeout is how long a stranger may hold a connection.
	helloTimeout = 15 * time.Second
	// newcomersAtOnce hold a link up for about 20 ms.
	newcomersAtOnce = 64
)

func (g *Gateway) serveAgent(w http.ResponseWriter, r *http.Request) {
	if g.isCutOff() {
		http.Error(w, cutOffReason, http.StatusServiceUnavailable)
		return
	}
	if !g.connections.TryAcquire(1) {
		g.metrics.turnedAway.Inc()
		http.Error(w, "this gateway has all the agents that it can take", http.StatusServiceUnavailable)
		return
	}
	conn, socket, err := acceptSocket(w, r)
	if err != nil {
		g.connections.Release(1)
		return
	}
	conn.SetReadLimit(-1) // readFrame has a limit of its own
	// Returning frees the request, and the stack that the TLS handshake grew.
	go g.runSession(newSession(g.ctx, conn, socket))
}

func (g *Gateway) runSession(s *session) {
	defer g.connections.Release(1)
	err := g.greet(s)
	if err == nil {
		for err == nil {
			err = g.readEvent(s)
		}
		g.detach(s)
	}

	why := endClosed
	if v := violation(""); errors.As(err, &v) {
		g.metrics.violations.Inc()
		s.refuse(wire.Refusal_REASON_BROKE_PROTOCOL, v.Error())
	}
	if s.outbox.hasRefused() {
		<-s.ctx.Done()
	}
	errors.As(err, &why)
	s.close(why)
	errors.As(context.Cause(s.ctx), &why)
	g.metrics.endings.WithLabelValues(string(why)).Inc()
}

// greet has the agent prove its key, and attaches it. Whether that key is welcome is for the leader to say.
func (g *Gateway) greet(s *session) error {
	timeout := time.AfterFunc(helloTimeout, func() { s.close(endSilent) })
	defer timeout.Stop()
	challenge := make([]byte, challengeBytes)
	rand.Read(challenge)
	s.send(&wire.ToAgent{Challenge: challenge})

	hello, err := g.readHello(s, challenge)
	if err != nil {
		return err
	}
	if hello.Protocol < wire.OldestProtocol {
		s.refuse(wire.Refusal_REASON_TOO_OLD, fmt.Sprintf(
			"this agent speaks protocol %d, and the pool needs %d or later: install a newer Tidepool", hello.Protocol, wire.OldestProtocol))
		return endRefused
	}
	s.startPulse()
	if hello.KeyRequest != nil {
		g.awaitTurn(s)
	}
	g.attach(s, hello)
	return nil
}

// awaitTurn is for a newcomer, or an agent that has just started. Its vote key costs a coordinator as much as a hundred
// answers, which wait behind it on the link. So in a rush it is the newcomers who wait, and not the machines that are at work.
func (g *Gateway) awaitTurn(s *session) {
	patience, stop := context.WithTimeout(s.ctx, g.limits.turnWait)
	defer stop()
	s.hasTurn = g.newcomers.Acquire(patience, 1) == nil
}

// endTurn is for a session that has been answered, or has ended. The caller holds g.mu.
func (g *Gateway) endTurn(s *session) {
	if s.hasTurn {
		s.hasTurn = false
		g.newcomers.Release(1)
	}
}

// A longHello is one that is being read, and has outgrown a small frame. Its agent holds hundreds of leases.
type longHello struct {
	*session
	due time.Duration // uptime
}

func (h *longHello) behind(now time.Duration) time.Duration { return now - h.due }
func (h *longHello) abort()                                 { h.close(endStuck) }

func (g *Gateway) readHello(s *session, challenge []byte) (hello *wire.Hello, err error) {
	long := &longHello{session: s}
	defer g.longHellos.leave(long)
	makeRoom := func() error {
		long.due = uptime() + g.limits.longHelloTime
		if g.longHellos.take(long, g.limits.longHellos) {
			return nil
		}
		s.refuse(wire.Refusal_REASON_BUSY, "this gateway is greeting too many large agents at once")
		return endRefused
	}
	err = s.readFrame(makeRoom, func(data []byte) (err error) {
		hello, err = decodeHello(data, challenge)
		return err
	})
	return hello, err
}

// readEvent handles one frame from an attached agent.
func (g *Gateway) readEvent(s *session) error {
	var event *wire.Event
	var size int
	err := s.readFrame(func() error { return nil }, func(data []byte) (err error) {
		size = len(data)
		event, err = decodeEvent(data)
		return err
	})
	if err != nil {
		return err
	}
	cost := 1 + len(event.Answers) + len(event.Released) + len(event.Pieces) + len(event.Progress)/progressPerToken + size/bytesPerToken
	g.checkValues(s, event)
	if debt := g.pass(s, event, cost); debt > 0 {
		g.metrics.throttled.Inc()
		s.pulse.noteDeaf()
		wait.For(s.ctx, debt)
		s.pulse.noteHeard()
	}
	return s.ctx.Err()
}

// pass hands an event to the session's cell, waiting while that is behind. It
// returns how long the agent must pause for having sent too much.
func (g *Gateway) pass(s *session, event *wire.Event, cost int) (debt time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !isEmpty(event) {
		g.awaitRoom(s, s.cell)
	}
	if s.pass != nil && len(event.Pieces) > 0 {
		g.awaitRoom(s, g.first)
	}
	if event.Capacity != nil {
		s.hello = copyHello(s.hello)
		s.hello.Capacity = event.Capacity
	}
	for _, block := range event.Released {
		delete(s.held, block.Key())
	}
	if leader := g.first.holder; leader != nil && leader.link.takesParcels && (s.pass != nil || s.welcomedBy == leader) {
		leader.depot.keep(event.Pieces)
	}
	if s.pass != nil {
		g.passAsGuest(s, event)
	}
	// The next Welcome makes the agent send them again.
	if s.welcomedBy == nil || s.welcomedBy != s.cell.holder {
		event.Answers, event.Progress, event.Pieces = nil, nil, nil
	}
	if !isEmpty(event) {
		g.metrics.answers.Add(float64(len(event.Answers)))
		event.Session = s.id
		s.report(event)
	}
	return s.allowance.spend(cost, uptime())
}

func (g *Gateway) awaitRoom(s *session, c *cell) {
	for c.holder != nil && c.holder.queuedBytes > maxQueuedBytes/len(g.cells) {
		s.pulse.noteDeaf()
		c.holder.drained.Wait()
		s.pulse.noteHeard()
	}
}

func isEmpty(event *wire.Event) bool {
	return event.Capacity == nil && len(event.Answers) == 0 && len(event.Released) == 0 && len(event.Progress) == 0 && len(event.Pieces) == 0
}
