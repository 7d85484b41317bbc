package fleet

import (
	"cmp"
	"context"
	"io"
	"sync"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// Dial implements [agent.Dialer].
func (in *standIn) Dial(ctx context.Context, gateway string) (agent.Conn, error) {
	if err := in.clock.thaw(ctx); err != nil {
		return nil, err
	}
	socket, err := in.fleet.network.Dial(ctx, gateway)
	if err != nil {
		return nil, err
	}
	in.fleet.connections.Add(1)
	if tamper := in.fleet.config.Tamper; tamper != nil {
		socket = tamper(in.key, socket)
	}
	if in.lean != nil {
		return &leanConn{Conn: &conn{in: in, socket: socket}, lean: in.lean}, nil
	}
	return &conn{in: in, socket: socket}, nil
}

// Ready implements [agent.Dialer].
func (in *standIn) Ready(ctx context.Context, gateway string) bool {
	return in.clock.thaw(ctx) == nil && in.fleet.network.Ready(ctx, gateway)
}

// Fetch implements [agent.Dialer]. It does not freeze, since it fetches for the whole process.
func (in *standIn) Fetch(ctx context.Context, gateway string, pass agent.Pass, hash contract.Hash, offset int64) (io.ReadCloser, int64, error) {
	return in.fleet.network.Fetch(ctx, gateway, pass, hash, offset)
}

// conn does nothing while its stand-in is frozen, and nothing ever again once it has vanished.
type conn struct {
	in      *standIn
	socket  agent.Conn
	reading sync.Mutex
}

func (c *conn) Send(frame *wire.FromAgent) error {
	if err := c.in.clock.thaw(c.in.ctx); err != nil {
		return err
	}
	if c.in.liar != nil {
		c.in.liar.noteSent(frame)
	}
	if frame.Hello != nil && (c.in.fleet.config.Profile.Classes() > 0 || c.in.seat.Platform > 0 || c.in.seat.Build == WithoutCgo) {
		frame.Hello.Platform = c.in.seat.PlatformName()
	}
	if frame.Hello != nil {
		frame.Hello.Cached = c.in.fleet.config.Profile.Links.HasCache(c.in.seat)
	}
	c.in.watch.start(frame.Answers)
	c.in.tracer.sent(frame)
	c.in.sending.Store(true)
	defer c.in.sending.Store(false)
	return c.socket.Send(frame)
}

func (c *conn) Receive(func()) (*wire.ToAgent, error) {
	frame, err := c.read()
	if err := cmp.Or(c.in.clock.thaw(c.in.ctx), err); err != nil {
		return nil, err
	}
	c.in.watch.stop(frame.Acks, &c.in.fleet.waits)
	if c.in.liar != nil {
		c.in.liar.intercept(frame, c.socket)
	}
	return frame, nil
}

func (c *conn) read() (*wire.ToAgent, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	frame, err := c.socket.Receive(func() {})
	if err == nil {
		c.in.tracer.received(frame)
	}
	return frame, err
}

// Close leaves the socket of a vanished stand-in open until the gateway gives up on it.
func (c *conn) Close() {
	defer c.socket.Close()
	if c.in.clock.thaw(c.in.ctx) == nil {
		return
	}
	defer context.AfterFunc(c.in.fleet.ctx, c.socket.Close)()
	for err := error(nil); err == nil; {
		_, err = c.read()
	}
}
