package coordinator

import (
	"context"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// This file carries what relay.go has to say: one message to a WebSocket frame, and no answers, since the log is the answer.

// RelayPath is for [Coordinator.ServeRelays].
const RelayPath = "/relays/1"

const (
	// queuedRelays may wait to be sent. They share their bytes with the cells' unlogged commands, which congestion bounds.
	queuedRelays = 1024
	// relaysAtOnce may wait for the leader's next step.
	relaysAtOnce = 128
	// leaderPoll is how soon relays turn to a new leader.
	leaderPoll = 20 * time.Millisecond
)

func (c *Coordinator) queueRelay(message *schema.Relay) {
	select {
	case c.relays <- message:
	default: // its cell sends it again
	}
}

// sendRelays takes them to whoever leads, until ctx ends.
func (c *Coordinator) sendRelays(ctx context.Context) {
	for wait.For(ctx, leaderPoll) {
		for len(c.relays) > 0 {
			<-c.relays // they would follow a gap
		}
		status := c.host.Status()
		whileItLeads, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			for wait.For(whileItLeads, leaderPoll) {
				if c.host.Status().LeaderAddress != status.LeaderAddress {
					return
				}
			}
		}()
		if status.Leader == status.Name { // it may have kept cells through its election
			c.hearRelays(whileItLeads, c.relays)
		} else if status.LeaderAddress != "" {
			c.logger.Debug("stopped relaying to the leader", "leader", status.Leader, "cause", c.streamRelays(whileItLeads, status.LeaderAddress))
		}
		stop()
	}
}

// streamRelays dials only once there is something to send, which a leader of release 0.5.0 never sees.
func (c *Coordinator) streamRelays(ctx context.Context, address string) (err error) {
	var conn *websocket.Conn
	for err == nil {
		var message *schema.Relay
		select {
		case <-ctx.Done():
			return ctx.Err()
		case message = <-c.relays:
		}
		if conn == nil {
			if conn, err = c.peers.Stream(ctx, address+RelayPath); err != nil {
				return err
			}
			go closeOnSilence(conn.CloseRead(ctx), conn)
		}
		var data []byte
		if data, err = message.MarshalVT(); err == nil {
			err = conn.Write(context.Background(), websocket.MessageBinary, data)
		}
	}
	return err
}

// closeOnSilence also closes the connection when ctx ends. One whose packets are lost takes writes for many minutes.
func closeOnSilence(ctx context.Context, conn *websocket.Conn) {
	defer func() { _ = conn.CloseNow() }()
	for answers := true; answers && wait.For(ctx, wire.LinkHeartbeat); {
		patience, stop := context.WithTimeout(ctx, wire.LinkSilence)
		answers = conn.Ping(patience) == nil
		stop()
	}
}

// ServeRelays takes another coordinator's. The caller lets nobody else in.
func (c *Coordinator) ServeRelays(w http.ResponseWriter, r *http.Request) {
	conn, err := websocket.Accept(w, r, nil)
	if err != nil {
		return // Accept has answered
	}
	defer func() { _ = conn.CloseNow() }()
	conn.SetReadLimit(wire.MaxLinkFrameBytes)
	ctx, end := context.WithCancel(r.Context())
	defer end()
	silence := time.AfterFunc(wire.LinkSilence, end)
	defer silence.Stop()
	messages := make(chan *schema.Relay, relaysAtOnce)
	go c.hearRelays(ctx, messages)
	for {
		message := new(schema.Relay)
		if _, data, err := conn.Read(ctx); err != nil || message.UnmarshalVT(data) != nil {
			return
		}
		silence.Reset(wire.LinkSilence)
		select {
		case messages <- message:
		case <-ctx.Done():
		}
	}
}

// hearRelays gives the core all that have come in one step, so that they keep up however long a step must wait.
func (c *Coordinator) hearRelays(ctx context.Context, messages <-chan *schema.Relay) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-messages:
			c.locked(func() {
				c.core.HearRelay(first)
				for range len(messages) {
					c.core.HearRelay(<-messages)
				}
			})
		}
	}
}
