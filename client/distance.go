package client

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// The usual times allow for a round trip of nearRoundTrip. Past farthestRoundTrip a tunnel would not open in time anyway.
	nearRoundTrip, farthestRoundTrip = 600 * time.Millisecond, 3 * time.Second
	// tripsPerCall are four to open a tunnel, one for the answer, and some to spare.
	tripsPerCall = 7
)

// A distance measures the round trip to the gateways. The zero value is near.
type distance struct {
	mu sync.Mutex
	// roundTrip is the shorter of the last two, since a gateway that was frozen also answers late.
	last, roundTrip time.Duration
}

func (d *distance) note(roundTrip time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.roundTrip = roundTrip; d.last > 0 {
		d.roundTrip = min(roundTrip, d.last)
	}
	d.last = roundTrip
}

// delay returns how much longer than usual a call may take.
func (d *distance) delay() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return tripsPerCall * max(min(d.roundTrip, farthestRoundTrip)-nearRoundTrip, 0)
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// measuring times each dial, and the connection's first answer.
func (d *distance) measuring(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		opened := time.Now()
		if took := opened.Sub(began); took > nearRoundTrip { // a quick dial may only have reached a proxy nearby
			d.note(took)
		}
		return timedConn{conn, sync.OnceFunc(func() { d.note(time.Since(opened)) })}, nil
	}
}

type timedConn struct {
	net.Conn
	answered func()
}

func (c timedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.answered()
	}
	return n, err
}
