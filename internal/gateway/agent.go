package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/internal/socket"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	challengeBytes = 32
	// helloTimeout is how long a stranger may hold a connection.
	helloTimeout = 15 * time.Second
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
	conn, err := socket.Accept(w, r)
	if err != nil {
		g.connections.Release(1)
		return
	}
	conn.SetReadLimit(-1) // readFrame has a limit of its own
	// Returning frees the request, and the stack that the TLS handshake grew.
	go g.runSession(newSession(g.ctx, conn))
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
	g.attach(s, hello)
	return nil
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
	var cachedJobs []uint64
	var size int
	err := s.readFrame(func() error { return nil }, func(data []byte) (err error) {
		size = len(data)
		event, cachedJobs, err = decodeEvent(data)
		return err
	})
	if err != nil {
		return err
	}
	cost := 1 + len(event.Answers) + len(event.Released) + len(event.Pieces) + len(event.Progress)/progressPerToken + size/bytesPerToken
	g.checkValues(s, event)
	g.askAfter(s, cachedJobs)
	if debt := g.pass(s, event, cost); debt > 0 {
		g.metrics.throttled.Inc()
		s.pulse.noteDeaf()
		wait.For(s.ctx, debt)
		s.pulse.noteHeard()
	}
	return s.ctx.Err()
}

// pass hands an event to the leader, waiting while the leader is behind. It
// returns how long the agent must pause for having sent too much.
func (g *Gateway) pass(s *session, event *wire.Event, cost int) (debt time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for !isEmpty(event) && g.leader != nil && g.leader.queuedBytes > maxQueuedBytes {
		s.pulse.noteDeaf()
		g.leader.drained.Wait()
		s.pulse.noteHeard()
	}
	if event.Capacity != nil {
		s.hello = copyHello(s.hello)
		s.hello.Capacity = event.Capacity
	}
	for _, block := range event.Released {
		delete(s.held, block.Key())
	}
	g.noteAnswers(s, event.Answers)
	s.timePieces(event.Pieces)
	// The next Welcome makes the agent send them again.
	if g.leader == nil || s.welcomedBy != g.leader {
		event.Answers, event.Progress, event.Pieces = nil, nil, nil
	} else if g.leader.link.takesParcels {
		g.leader.depot.keep(event.Pieces)
	}
	if !isEmpty(event) {
		g.metrics.answers.Add(float64(len(event.Answers)))
		event.Session = s.id
		g.report(event)
	}
	return s.allowance.spend(cost, uptime())
}

func isEmpty(event *wire.Event) bool {
	return event.Capacity == nil && len(event.Answers) == 0 && len(event.Released) == 0 && len(event.Progress) == 0 && len(event.Pieces) == 0
}
