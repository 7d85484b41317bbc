package node

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"
)

// longestQueue is well within a client's patience, so that no handshake is computed for one that has given up.
const longestQueue = 5 * time.Second

var errCrowded = errors.New("too many handshakes are waiting")

// A handshakeQueue is a listener whose TLS handshakes take turns at the processor.
//
// A handshake costs as much as many heartbeats. If thousands computed at once, as after a pause of a
// gateway, its heartbeats would wait behind them all. The agents that it still has would then take it
// for frozen, and add their own handshakes. A turn lasts from the client's first message to our answer,
// so it never waits for the network, and no stranger can keep one.
type handshakeQueue struct {
	net.Listener
	turns chan struct{}
}

// listenTLS is [tls.NewListener] with such a queue.
func listenTLS(inner net.Listener, config *tls.Config) net.Listener {
	queued := config.Clone()
	queued.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := hello.Conn.(*queuedConn).awaitTurn(); err != nil || config.GetConfigForClient == nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return tls.NewListener(handshakeQueue{inner, make(chan struct{}, runtime.GOMAXPROCS(0))}, queued)
}

func (q handshakeQueue) Accept() (net.Conn, error) {
	conn, err := q.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &queuedConn{Conn: conn, turns: q.turns}, nil
}

type queuedConn struct {
	net.Conn
	turns   chan struct{}
	hasTurn atomic.Bool
}

func (c *queuedConn) awaitTurn() error {
	select {
	case c.turns <- struct{}{}:
		c.hasTurn.Store(true)
		return nil
	case <-time.After(longestQueue):
		return errCrowded
	}
}

func (c *queuedConn) endTurn() {
	if c.hasTurn.Swap(false) {
		<-c.turns
	}
}

func (c *queuedConn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *queuedConn) Close() error {
	c.endTurn()
	return c.Conn.Close()
}
