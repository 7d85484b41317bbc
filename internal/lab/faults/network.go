package faults

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// A relay holds at most chunksInFlight of chunkBytes each way, as a TCP window would.
	chunkBytes     = 32 << 10
	chunksInFlight = 128
)

// An obstacle holds or delays what some nodes send to others.
type obstacle struct {
	from, to []string
	// delay is zero for a cut, which passes nothing until it is lifted.
	delay time.Duration
	// after spares the first bytes of each connection.
	after int
}

// A network is the relays through which all nodes reach coordinators. A cut loses no
// bytes and closes nothing: as with lost packets, what was sent arrives once it is lifted.
type network struct {
	// caller names the node that made a connection, or returns "".
	caller func(net.Conn) string

	mu        sync.Mutex
	obstacles []*obstacle
	lifted    chan struct{} // closed and replaced when an obstacle goes
}

func newNetwork(caller func(net.Conn) string) *network {
	return &network{caller: caller, lifted: make(chan struct{})}
}

// obstruct takes effect before it returns.
func (n *network) obstruct(o obstacle) (lift func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.obstacles = append(n.obstacles, &o)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.obstacles = slices.DeleteFunc(n.obstacles, func(other *obstacle) bool { return other == &o })
		close(n.lifted)
		n.lifted = make(chan struct{})
	}
}

// await returns once what was sent at a time may arrive behind so many bytes, or false if ctx ends first.
func (n *network) await(ctx context.Context, from, to string, sent time.Time, behind int) bool {
	for {
		cut, delay, lifted := n.path(from, to, behind)
		if !cut {
			return delay == 0 || wait.For(ctx, time.Until(sent.Add(delay)))
		}
		select {
		case <-lifted:
		case <-ctx.Done():
			return false
		}
	}
}

func (n *network) path(from, to string, behind int) (cut bool, delay time.Duration, lifted <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, o := range n.obstacles {
		if slices.Contains(o.from, from) && slices.Contains(o.to, to) && behind >= o.after {
			cut, delay = cut || o.delay == 0, delay+o.delay
		}
	}
	return cut, delay, n.lifted
}

// relay passes the listener's connections to the node at address, until ctx ends.
func (n *network) relay(ctx context.Context, listener net.Listener, name, address string) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go n.connect(ctx, conn, name, address)
	}
}

func (n *network) connect(ctx context.Context, in net.Conn, name, address string) {
	defer in.Close()
	caller := n.caller(in)
	if caller == "" || !n.await(ctx, caller, name, time.Now(), 0) {
		return // a caller that cannot be found has hung up, and must not slip past a cut
	}
	out, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer out.Close()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	go func() { n.carry(ctx, in, out, caller, name); hangUp() }()
	go func() { n.carry(ctx, out, in, name, caller); hangUp() }()
	<-ctx.Done()
}

// carry passes bytes one way, and returns once the end of the stream has passed too.
func (n *network) carry(ctx context.Context, source, sink net.Conn, from, to string) {
	type chunk struct {
		bytes []byte
		sent  time.Time
		last  bool
	}
	chunks := make(chan chunk, chunksInFlight)
	go func() {
		buffer := make([]byte, chunkBytes)
		for err := error(nil); err == nil; {
			var size int
			size, err = source.Read(buffer)
			select {
			case chunks <- chunk{slices.Clone(buffer[:size]), time.Now(), err != nil}:
			case <-ctx.Done():
				return
			}
		}
	}()
	for carried := 0; ; {
		select {
		case c := <-chunks:
			if !n.await(ctx, from, to, c.sent, carried) {
				return
			}
			carried += len(c.bytes)
			// A sink that has gone is noticed by the other direction, which a cut may hold up.
			if _, _ = sink.Write(c.bytes); c.last {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
