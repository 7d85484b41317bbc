package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/internal/socket"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// ServeLink serves the link of the gateway with a name. The caller lets nobody else in.
func (c *Coordinator) ServeLink(w http.ResponseWriter, r *http.Request, gateway string) {
	w.Header().Set(wire.PaddingHeader, r.Header.Get(wire.PaddingHeader))
	conn, err := socket.Accept(w, r)
	if err != nil {
		return // Accept has answered
	}
	defer conn.HangUp()
	conn.SetReadLimit(wire.MaxLinkFrameBytes)

	wake := make(chan struct{}, 1)
	var link *Link
	c.locked(func() {
		link = c.core.OpenLink(func() {
			select {
			case wake <- struct{}{}:
			default:
			}
		})
	})
	defer c.links.add(link, gateway)()
	ctx, end := context.WithCancelCause(r.Context())
	go func() { end(c.writeLink(ctx, conn, link, wake)) }()
	go func() { end(c.readLink(ctx, conn, link)) }()
	<-ctx.Done()
	c.locked(func() { c.core.CloseLink(link) })
	c.relieved.Broadcast()
	c.logger.Info("a gateway's link ended", "address", r.RemoteAddr, "cause", context.Cause(ctx))
}

// readLink reads and checks frames while the core takes those before.
func (c *Coordinator) readLink(ctx context.Context, conn *socket.Conn, link *Link) error {
	silence := time.AfterFunc(wire.LinkSilence, conn.HangUp)
	defer silence.Stop()
	arrived := newArrivals()
	defer arrived.close()
	go func() {
		var pacer wire.Pacer
		for a, found := arrived.take(); found; a, found = arrived.take() {
			c.receive(link, a.frame, a.findings)
			pacer.WaitFor(ctx, c.linkGap())
		}
	}()
	var buffer bytes.Buffer
	var diligence wire.Diligence
	for {
		if err := conn.Receive(&buffer, func() { silence.Reset(wire.LinkSilence) }); err != nil {
			return err
		}
		silence.Stop()
		came := time.Now()
		// One copy of the frame, which its values then point into.
		frame := new(wire.FromGateway)
		if err := frame.UnmarshalVTUnsafe(bytes.Clone(buffer.Bytes())); err != nil {
			return err
		}
		if len(frame.Events) > 0 || frame.Reported {
			arrived.add(arrival{frame, link.check(nil, frame.Events), buffer.Len()})
		}
		c.links.hear(link, frame.Pulse, diligence.KeepsUp(came))
		silence.Reset(wire.LinkSilence)
	}
}

// linkGap is the least time between a link's steps of one kind. A step for each vote would cost more than the votes, so all links together have 4,000 a second.
func (c *Coordinator) linkGap() time.Duration {
	const stepsPerSecond = 4000
	return time.Duration(c.links.count()) * time.Second / stepsPerSecond
}

// eventsAtOnce take a millisecond or two. An overloaded gateway's frame has tens of thousands.
const eventsAtOnce = 256

// receive hands the core a frame in parts, so that commits and requests get their turns between them.
func (c *Coordinator) receive(link *Link, frame *wire.FromGateway, findings []finding) {
	take := func(part *wire.FromGateway) {
		for !c.offer(link, part, findings) {
			c.awaitRelief(link)
		}
		findings = findings[countFindings(part.Events):]
	}
	for ; len(frame.Events) > eventsAtOnce; frame.Events = frame.Events[eventsAtOnce:] {
		take(&wire.FromGateway{Term: frame.Term, QueuedMs: frame.QueuedMs, Events: frame.Events[:eventsAtOnce]})
	}
	take(frame)
}

func (c *Coordinator) offer(link *Link, part *wire.FromGateway, findings []finding) (taken bool) {
	c.locked(func() {
		taken = !c.holdsBack(link)
		if taken {
			c.core.receive(link, part, findings)
		}
	})
	return taken
}

func (c *Coordinator) holdsBack(link *Link) bool { return c.core.Congested() && !link.Closed() }

// awaitRelief is no step, since it waits for others.
func (c *Coordinator) awaitRelief(link *Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.holdsBack(link) {
		c.relieved.Wait()
	}
}

var errLinkClosed = errors.New("the coordinator closed it")

func (c *Coordinator) writeLink(ctx context.Context, conn *socket.Conn, link *Link, wake <-chan struct{}) error {
	heartbeat := time.NewTicker(wire.LinkHeartbeat / 2)
	defer heartbeat.Stop()
	var pacer wire.Pacer
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-wake:
		case <-heartbeat.C:
		}
		pacer.WaitFor(ctx, max(wire.FrameGap, c.linkGap()))
		var frame *wire.ToGateway
		var closed bool
		var agents int
		c.locked(func() {
			frame, closed, agents = cmp.Or(link.Take(), new(wire.ToGateway)), link.Closed(), len(link.sessions)
		})
		if closed {
			return errLinkClosed
		}
		for _, part := range inParts(frame) {
			part.SentMs = c.links.stamp(link, agents)
			if err := writeFrame(conn, part); err != nil {
				return err
			}
		}
	}
}

// partBytes of contracts cross a slow link well within [wire.LinkSilence], as a whole frame must for a gateway of release 0.6.0.
const partBytes = 1 << 20

// inParts sends a frame's jobs ahead of the rest, a few at a time. Those of a greeting have no bound together.
func inParts(frame *wire.ToGateway) (parts []*wire.ToGateway) {
	for at, bytes := 0, 0; at < len(frame.GetJobs()); at++ {
		if bytes >= partBytes {
			parts = append(parts, &wire.ToGateway{Leadership: frame.Leadership, Jobs: frame.Jobs[:at]})
			frame.Leadership, frame.Jobs, at, bytes = nil, frame.Jobs[at:], 0, 0
		}
		bytes += frame.Jobs[at].SizeVT()
	}
	return append(parts, frame)
}

func writeFrame(conn *socket.Conn, frame *wire.ToGateway) error {
	data, err := frame.MarshalVT()
	if err != nil {
		return err
	}
	// A gateway that stops reading would make its frames pile up.
	stuck := time.AfterFunc(wire.LinkSilence, conn.HangUp)
	defer stuck.Stop()
	return conn.Send(data, func() { stuck.Reset(wire.LinkSilence) })
}
