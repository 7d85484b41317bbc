package node

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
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

// listenTLS is [tls.NewListener] with such a queue. Analysts who are beyond the budget are told to
// come back, but only while the pool is led, since they must otherwise soon learn that it is not.
func listenTLS(inner net.Listener, config *tls.Config, budget *handshakeBudget, isLed func() bool) net.Listener {
	queued := config.Clone()
	queued.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		conn, comesBack, tag := hello.Conn.(*queuedConn), pki.ComesBack(hello), pki.TagIn(hello)
		turnAway := func() bool { return comesBack && !budget.allows(conn.RemoteAddr(), tag) && isLed() }
		if !turnAway() {
			if err := conn.awaitTurn(); err != nil {
				return nil, err
			}
		}
		if comesBack && (!conn.hasTurn.Load() || turnAway()) { // those ahead of it may have spent the budget
			_, _ = io.WriteString(conn, pki.CrowdedAlert) // or it has gone
			return nil, errCrowded
		} else if comesBack {
			began := time.Now()
			conn.charge.Store(new(func() { budget.charge(conn.RemoteAddr(), tag, time.Since(began)) }))
		}
		if config.GetConfigForClient == nil {
			return nil, nil //nolint:nilnil // which keeps config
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
	// charge, if set, is called as the turn ends.
	charge atomic.Pointer[func()]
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
		if charge := c.charge.Load(); charge != nil {
			(*charge)()
		}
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
