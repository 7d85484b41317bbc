package route

import (
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Under a cap, connections take turns. Each turn is short, so that a heartbeat never waits long behind dozens of downloads.
const turnsPerSecond, mostTurnBytes = 64, 64 << 10

// A meter counts the bytes of all a machine's connections, in both directions, and holds them to a rate.
type meter struct {
	bytes   atomic.Uint64
	limiter atomic.Pointer[rate.Limiter] // nil for no cap
}

// Bytes returns what has been sent and received so far.
func (m *meter) Bytes() uint64 { return m.bytes.Load() }

// LimitRate applies to connections that are open too. Zero is no cap.
func (m *meter) LimitRate(bytesPerSecond uint64) {
	const savedTurns = 4 // make up for a timer that fires late
	switch old, limit := m.limiter.Load(), rate.Limit(bytesPerSecond); {
	case bytesPerSecond == 0:
		m.limiter.Store(nil)
	case old == nil || old.Limit() != limit:
		m.limiter.Store(rate.NewLimiter(limit, savedTurns*turnBytes(limit)))
	}
}

func turnBytes(limit rate.Limit) int { return int(max(1, min(limit/turnsPerSecond, mostTurnBytes))) }

// move reads or writes for one turn, and then waits for what it has moved. A sender slows down once its bytes go unread.
func (m *meter) move(transfer func([]byte) (int, error), p []byte) (int, error) {
	limiter := m.limiter.Load()
	if limiter != nil {
		p = p[:min(len(p), turnBytes(limiter.Limit()))]
	}
	n, err := transfer(p)
	m.bytes.Add(uint64(n))
	if limiter != nil {
		time.Sleep(limiter.ReserveN(time.Now(), n).Delay())
	}
	return n, err
}

type meteredConn struct {
	net.Conn
	meter *meter
}

func (c meteredConn) Read(p []byte) (int, error) { return c.meter.move(c.Conn.Read, p) }

func (c meteredConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.meter.move(c.Conn.Write, p[written:])
		written += n
	}
	return written, err
}
