package replica

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// PathPrefix is where a [Host] expects to be mounted. Let only coordinators in.
//
// A member dials each peer, and upgrades HTTP/1.1 to a one-way stream of
// messages, each after its length (u32). The peer sends back only a pulse.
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
	linkTimeout   = 2 * time.Second
	redialPause   = 50 * time.Millisecond
	snapshotRetry = 500 * time.Millisecond
	// A link that has had nothing to send for this long is to a former member.
	linkIdle = time.Minute
	// Raft's own limit on messages in flight keeps a healthy link below this.
	linkQueue = 2 * inflightMessages
	// Small messages share one write, and one TLS record.
	linkBufferBytes = 64 << 10
)

type linkKey struct{ address, path string }

type links struct {
	mu       sync.Mutex
	queues   map[linkKey]chan Message
	incoming map[string]int // streams, by the peer's name
}

// send drops the message if the link is full or down, and Raft sends it again.
func (h *Host) send(address string, m Message) {
	key := linkKey{address, controlPath}
	if m.Bulk() {
		key.path = entriesPath
	}
	h.links.mu.Lock()
	defer h.links.mu.Unlock()
	queue := h.links.queues[key]
	if queue == nil {
		queue = make(chan Message, linkQueue)
		h.links.queues[key] = queue
		go h.keepLink(key, queue)
	}
	select {
	case queue <- m:
	default:
	}
}

func (h *Host) keepLink(key linkKey, queue chan Message) {
	var failing bool
	for {
		select {
		case first := <-queue:
			conn, err := h.dial(key)
			if err == nil {
				failing = false
				err = h.pump(conn, first, queue)
			}
			if err != nil && !failing && key.path == controlPath && h.ctx.Err() == nil {
				h.cfg.Logger.Info("cannot reach a peer", "address", key.address, "error", err)
			}
			failing = true
			for len(queue) > 0 {
				<-queue
			}
			time.Sleep(redialPause)
		case <-time.After(linkIdle):
			h.links.mu.Lock()
			delete(h.links.queues, key)
			h.links.mu.Unlock()
			return
		case <-h.ctx.Done():
			return
		}
	}
}

// pump sends messages until the link breaks or falls idle.
func (h *Host) pump(conn *peerConn, m Message, queue chan Message) error {
	defer conn.Close()
	broken := make(chan error, 1)
	go func() { broken <- conn.followPulse() }()
	idle := time.NewTimer(linkIdle)
	defer idle.Stop()
	var buffer []byte
	for {
		var err error
		if buffer, err = appendSized(buffer, m); err != nil {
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

func (h *Host) own(conn net.Conn, reader *bufio.Reader) *peerConn {
	owned := &peerConn{Conn: conn, reader: reader}
	owned.release = context.AfterFunc(h.ctx, func() { _ = owned.abort() })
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

func (h *Host) dial(key linkKey) (*peerConn, error) {
	ctx, cancel := context.WithTimeout(h.ctx, linkTimeout)
	defer cancel()
	dial := new(net.Dialer).DialContext
	if h.cfg.TLS != nil {
		config := h.cfg.TLS.Clone()
		config.NextProtos = []string{"http/1.1"}
		dial = (&tls.Dialer{Config: config}).DialContext
	}
	raw, err := dial(ctx, "tcp", key.address)
	if err != nil {
		return nil, err
	}
	conn := h.own(raw, bufio.NewReader(raw))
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

func (h *Host) sendSnapshot(address string, s *Snapshot) {
	send := func() {
		err := h.streamSnapshot(address, s)
		if err != nil {
			wait.For(h.ctx, snapshotRetry) // Raft tries again as soon as it is told
		}
		s.Finish(err)
	}
	if !h.spawn(send) {
		go s.Finish(errStopped)
	}
}

// streamSnapshot does not go by the peer's pulse alone, which goes on while its disk hangs.
// All the while, the snapshot keeps this member's old files from being deleted.
func (h *Host) streamSnapshot(address string, s *Snapshot) error {
	conn, err := h.dial(linkKey{address, snapshotPath})
	if err != nil {
		return err
	}
	defer conn.Close()
	defer h.BeginTransfer()()
	stored := make(chan error, 1)
	go func() { stored <- conn.followPulse() }()
	if err := s.Stream(&wait.Impatient{To: conn, SetDeadline: conn.SetWriteDeadline, Patience: h.cfg.Patience}); err != nil {
		return err
	}
	select {
	case err := <-stored:
		return err
	case <-time.After(h.cfg.Patience):
		return errors.New("the peer has it all, but has not stored it")
	}
}
