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
	// timeToConfirm is what a call can add to its patience, and still refuse within five seconds.
	timeToConfirm = 1100 * time.Millisecond
	// scoutAfter is how long a new client waits for its first gateway, before it dials the others too.
	scoutAfter = 500 * time.Millisecond
)

// A distance measures the round trip to the gateways. The zero value is near.
//
// One late answer proves nothing, since a gateway that was frozen also answers late. The round trip is the shorter
// of a connection's first two. A slow dial counts by itself, since the gateway's system answers that, and not its process.
type distance struct {
	mu              sync.Mutex
	roundTrip, last time.Duration
	// answered is set by any answer, and unconfirmed while the last is a late first one.
	answered, unconfirmed bool
}

func (d *distance) note(roundTrip time.Duration, confirmed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if confirmed || roundTrip < d.roundTrip {
		d.roundTrip = roundTrip
	}
	d.last = roundTrip
	d.answered, d.unconfirmed = true, roundTrip > nearRoundTrip && d.roundTrip <= nearRoundTrip
}

// confirm takes a connection's two round trips. The second may include a gateway's wait for a leader, so a later, quicker answer overrules them.
func (d *distance) confirm(first, second time.Duration) {
	d.mu.Lock()
	last := d.last
	d.mu.Unlock()
	d.note(min(first, second, last), true)
}

// delay returns how much longer than usual a call may take.
func (d *distance) delay() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return tripsPerCall * max(min(d.roundTrip, farthestRoundTrip)-nearRoundTrip, 0)
}

func (d *distance) mayBeFar() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.unconfirmed
}

func (d *distance) isUnknown() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.answered
}

// scout dials the other gateways, once, if none has answered yet. A frozen one would leave too little time to find that they are far.
func (c *Client) scout(ctx context.Context) {
	if !c.distance.isUnknown() || c.scouted.Swap(true) {
		return
	}
	for i, gateway := range c.config.Gateways {
		if int64(i) != c.gateway.Load() {
			go c.askLeader(ctx, gateway, leastSilence)
		}
	}
}

// refusalKey is for the time by which a call must refuse, unless the pool is far.
type refusalKey struct{}

// timeForAnswer is for a request whose connection has just opened. That took three round trips or more, and the answer takes one.
func (d *distance) timeForAnswer(ctx context.Context, took, silence time.Duration) time.Duration {
	refusal, isBound := ctx.Value(refusalKey{}).(time.Time)
	switch delay := d.delay(); {
	case delay > 0 || !isBound:
		return max(silence-took, took/2) + delay
	case d.mayBeFar(): // outside a tunnel, this answer ends the second round trip
		return max(silence-took, time.Until(refusal))
	}
	return max(silence-took, min(took/2, time.Until(refusal)))
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// measuring times each dial, and the connection's first two round trips.
func (d *distance) measuring(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if took := time.Since(began); took > nearRoundTrip { // a quick dial may only have reached a proxy nearby
			d.note(took, true)
		}
		return &timedConn{Conn: conn, distance: d, asked: time.Now()}, nil
	}
}

// A timedConn ends the second round trip when the client speaks again, since what it reads first may be the rest of the first answer.
type timedConn struct {
	net.Conn
	distance *distance

	mu           sync.Mutex
	trips        int
	first        time.Duration
	asked, heard time.Time
}

func (c *timedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if n > 0 && c.trips < 2 {
		if c.trips == 0 && c.heard.IsZero() {
			c.first = time.Since(c.asked)
			c.distance.note(c.first, false)
		}
		c.heard = time.Now()
	}
	return n, err
}

func (c *timedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if !c.heard.IsZero() {
		if c.trips++; c.trips == 2 {
			c.distance.confirm(c.first, c.heard.Sub(c.asked))
		}
		c.asked, c.heard = time.Now(), time.Time{}
	}
	c.mu.Unlock()
	return c.Conn.Write(p)
}
