// Package link carries messages and snapshots between the members of a group. It knows nothing of what they say.
//
// A member dials each peer, and upgrades HTTP/1.1 to a one-way stream of
// messages. The peer sends back only a pulse.
package link

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// PathPrefix is where [Links] expect to be mounted. Let only coordinators in.
const PathPrefix = "/replica/"

const (
	protocol = "tidepool-replica/1"

	// Entries have their own connection, so that no heartbeat waits behind them.
	controlPath  = PathPrefix + "control"
	entriesPath  = PathPrefix + "entries"
	snapshotPath = PathPrefix + "snapshot"

	pulseAlive, pulseStored = 0, 1
	pulseInterval           = 250 * time.Millisecond
	// After a partition TCP may back off for minutes, so a quiet link is dialled again.
	linkTimeout = 2 * time.Second
	redialPause = 50 * time.Millisecond
	// A link that has had nothing to send for this long is to a former member.
	linkIdle = time.Minute
	// Small messages share one write, and one TLS record.
	linkBufferBytes = 64 << 10
)

type linkKey struct{ address, path string }

// Config says how messages of the type M travel, and who gets them.
type Config[M any] struct {
	// TLS is for dialling. Without it, peers are dialled in the clear.
	TLS    *tls.Config
	Logger *slog.Logger
	// Queue is how many messages may wait for one connection.
	Queue int
	// Patience is how long a peer may take over a MiB of a snapshot.
	Patience time.Duration

	// Append adds a message to a stream's bytes, and Read takes the next from them, with a buffer that it may use again.
	Append func([]byte, M) ([]byte, error)
	Read   func(io.Reader, *bytes.Buffer) (M, error)
	Sender func(M) string

	Receive         func(M)
	ReceiveSnapshot func(io.Reader) error
	// Lost hears that a sender's last stream has ended.
	Lost func(sender string)
}

// Links are one member's connections. They are safe for concurrent use.
type Links[M any] struct {
	cfg Config[M]
	ctx context.Context

	mu       sync.Mutex
	queues   map[linkKey]chan M
	incoming map[string]int // streams, by the peer's name
}

// New returns links that close when ctx ends.
func New[M any](ctx context.Context, cfg Config[M]) *Links[M] {
	return &Links[M]{cfg: cfg, ctx: ctx, queues: map[linkKey]chan M{}, incoming: map[string]int{}}
}

// Send drops the message if the link is full or down. No other kind waits behind a bulky one.
func (l *Links[M]) Send(address string, m M, bulky bool) {
	key := linkKey{address, controlPath}
	if bulky {
		key.path = entriesPath
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	queue := l.queues[key]
	if queue == nil {
		queue = make(chan M, l.cfg.Queue)
		l.queues[key] = queue
		go l.keepLink(key, queue)
	}
	select {
	case queue <- m:
	default:
	}
}

func (l *Links[M]) keepLink(key linkKey, queue chan M) {
	var failing bool
	for {
		select {
		case first := <-queue:
			conn, err := l.dial(key)
			if err == nil {
				failing = false
				err = l.pump(conn, first, queue)
			}
			if err != nil && !failing && key.path == controlPath && l.ctx.Err() == nil {
				l.cfg.Logger.Info("cannot reach a peer", "address", key.address, "error", err)
			}
			failing = true
			for len(queue) > 0 {
				<-queue
			}
			time.Sleep(redialPause)
		case <-time.After(linkIdle):
			l.mu.Lock()
			delete(l.queues, key)
			l.mu.Unlock()
			return
		case <-l.ctx.Done():
			return
		}
	}
}

// pump sends messages until the link breaks or falls idle.
func (l *Links[M]) pump(conn *peerConn, m M, queue chan M) error {
	defer conn.Close()
	broken := make(chan error, 1)
	go func() { broken <- conn.followPulse() }()
	idle := time.NewTimer(linkIdle)
	defer idle.Stop()
	var buffer []byte
	for {
		var err error
		if buffer, err = l.cfg.Append(buffer, m); err != nil {
			return err
		}
		if len(queue) == 0 || len(buffer) >= linkBufferBytes {
			if _, err := conn.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
			idle.Reset(linkIdle)
		}
		select {
		case m = <-queue:
		case err := <-broken:
			return err
		case <-idle.C:
			return nil
		}
	}
}

// A peerConn is closed when the host stops.
type peerConn struct {
	net.Conn
	reader  *bufio.Reader
	release func() bool
}

func (l *Links[M]) own(conn net.Conn, reader *bufio.Reader) *peerConn {
	owned := &peerConn{Conn: conn, reader: reader}
	owned.release = context.AfterFunc(l.ctx, func() { _ = owned.abort() })
	return owned
}

// abort skips TLS's farewell, which would wait on a peer that does not read.
func (c *peerConn) abort() error {
	if secure, ok := c.Conn.(*tls.Conn); ok {
		return secure.NetConn().Close()
	}
	return c.Conn.Close()
}

func (c *peerConn) Close() error {
	c.release()
	return c.abort()
}

// followPulse returns nil once the peer has stored a snapshot. It closes the
// connection, which frees a blocked writer.
func (c *peerConn) followPulse() error {
	defer c.Close()
	for {
		if err := c.SetReadDeadline(time.Now().Add(linkTimeout)); err != nil {
			return err
		}
		if pulse, err := c.reader.ReadByte(); err != nil || pulse == pulseStored {
			return err
		}
	}
}

func (l *Links[M]) dial(key linkKey) (*peerConn, error) {
	ctx, cancel := context.WithTimeout(l.ctx, linkTimeout)
	defer cancel()
	dial := new(net.Dialer).DialContext
	if l.cfg.TLS != nil {
		config := l.cfg.TLS.Clone()
		config.NextProtos = []string{"http/1.1"}
		dial = (&tls.Dialer{Config: config}).DialContext
	}
	raw, err := dial(ctx, "tcp", key.address)
	if err != nil {
		return nil, err
	}
	conn := l.own(raw, bufio.NewReader(raw))
	if err := conn.upgrade(key); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (c *peerConn) upgrade(key linkKey) error {
	if err := c.SetReadDeadline(time.Now().Add(linkTimeout)); err != nil {
		return err
	}
	const request = "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n"
	if _, err := fmt.Fprintf(c, request, key.path, key.address, protocol); err != nil {
		return err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		const maxReasonBytes = 200
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxReasonBytes))
		return fmt.Errorf("it answered %s: %q", response.Status, reason)
	}
	return nil
}

// SendSnapshot returns once the peer has stored what stream writes. It does not go by the peer's pulse alone, which goes on while its disk hangs.
// All the while, the snapshot keeps this member's old files from being deleted.
func (l *Links[M]) SendSnapshot(address string, stream func(io.Writer) error) error {
	conn, err := l.dial(linkKey{address, snapshotPath})
	if err != nil {
		return err
	}
	defer conn.Close()
	stored := make(chan error, 1)
	go func() { stored <- conn.followPulse() }()
	if err := stream(&wait.Impatient{To: conn, SetDeadline: conn.SetWriteDeadline, Patience: l.cfg.Patience}); err != nil {
		return err
	}
	select {
	case err := <-stored:
		return err
	case <-time.After(l.cfg.Patience):
		return errors.New("the peer has it all, but has not stored it")
	}
}
