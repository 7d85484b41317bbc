package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// ServeLink serves a gateway's link. The caller lets nobody else in.
func (c *Coordinator) ServeLink(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(wire.PaddingHeader, r.Header.Get(wire.PaddingHeader))
	named := r.Header.Get(wire.CellHeader)
	cell, err := strconv.Atoi(cmp.Or(named, "0"))
	if err != nil || cell < 0 || cell >= ledger.MostCells {
		http.Error(w, "no pool has such a cell", http.StatusBadRequest)
		return
	}
	conn, err := websocket.Accept(w, r, nil)
	if err != nil {
		return // Accept has answered
	}
	defer func() { _ = conn.CloseNow() }()
	conn.SetReadLimit(wire.MaxLinkFrameBytes)
	c.links.Add(1)
	defer c.links.Add(-1)

	wake := make(chan struct{}, 1)
	var link *Link
	c.locked(func() {
		link = c.core.OpenCellLink(cell, func() {
			select {
			case wake <- struct{}{}:
			default:
			}
		})
		link.knowsOneCell = named == ""
	})
	ctx, end := context.WithCancelCause(r.Context())
	go func() { end(c.writeLink(ctx, conn, link, wake)) }()
	go func() { end(c.readLink(conn, link)) }()
	<-ctx.Done()
	c.locked(func() { c.core.CloseLink(link) })
	if cell == ledger.FirstCell {
		c.logger.Info("a gateway's link ended", "address", r.RemoteAddr, "cause", context.Cause(ctx))
	}
}

// readLink reads and checks each frame while the core takes the one before.
func (c *Coordinator) readLink(conn *websocket.Conn, link *Link) error {
	silence := time.AfterFunc(wire.LinkSilence, func() { _ = conn.CloseNow() })
	defer silence.Stop()
	var receiving sync.WaitGroup
	var buffer bytes.Buffer
	for {
		_, body, err := conn.Reader(context.Background())
		if err != nil {
			return err
		}
		buffer.Reset()
		if _, err := buffer.ReadFrom(body); err != nil {
			return err
		}
		silence.Stop()
		// One copy of the frame, which its values then point into.
		frame := new(wire.FromGateway)
		if err := frame.UnmarshalVTUnsafe(bytes.Clone(buffer.Bytes())); err != nil {
			return err
		}
		findings := link.check(nil, frame.Events)
		receiving.Wait()
		receiving.Add(1)
		c.receive(link, frame, findings, receiving.Done)
		silence.Reset(wire.LinkSilence)
	}
}

// eventsAtOnce take a millisecond or two. An overloaded gateway's frame has tens of thousands.
const eventsAtOnce = 256

// receive hands the core a frame in parts, so that commits and requests get their turns between them.
func (c *Coordinator) receive(link *Link, frame *wire.FromGateway, findings []finding, done func()) {
	c.stepper.postIn(link.cell, func() progress {
		if c.core.Congested(link.cell) && !link.Closed() {
			return blocked
		}
		part := frame
		if len(frame.Events) > eventsAtOnce {
			part = &wire.FromGateway{Term: frame.Term, Since: frame.Since, Events: frame.Events[:eventsAtOnce]}
			frame.Events = frame.Events[eventsAtOnce:]
		}
		found := findings
		findings = findings[countFindings(part.Events):]
		if c.core.guard(func() { c.core.receive(link, part, found) }); part != frame {
			return unfinished
		}
		done()
		return finished
	})
}

var errLinkClosed = errors.New("the coordinator closed it")

func (c *Coordinator) writeLink(ctx context.Context, conn *websocket.Conn, link *Link, wake <-chan struct{}) error {
	heartbeat := time.NewTicker(wire.LinkHeartbeat / 2)
	defer heartbeat.Stop()
	var pacer wire.Pacer
	for gap := wire.FrameGap; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-wake:
		case <-heartbeat.C:
		}
		pacer.Wait(ctx, gap)
		var frame *wire.ToGateway
		var closed bool
		c.stepper.doIn(link.cell, func() { frame, closed, gap = link.Take(), link.Closed(), wire.LinkGap(c.core.ledger.Cells()) })
		if closed {
			return errLinkClosed
		}
		for _, part := range inParts(frame) {
			if err := writeFrame(conn, part); err != nil {
				return err
			}
		}
	}
}

// partBytes of contracts cross a slow link well within [wire.LinkSilence].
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

func writeFrame(conn *websocket.Conn, frame *wire.ToGateway) error {
	data, err := frame.MarshalVT()
	if err != nil {
		return err
	}
	// A gateway that stops reading would make its frames pile up.
	stuck := time.AfterFunc(wire.LinkSilence, func() { _ = conn.CloseNow() })
	defer stuck.Stop()
	return conn.Write(context.Background(), websocket.MessageBinary, data)
}
