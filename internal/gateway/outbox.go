package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// maxUnsentFrames is a lease, an Ack and a cancellation for all that an agent can hold.
	maxUnsentFrames = 3 * wire.MaxHeld
	// maxWriteTime lets the largest contract cross the slowest link.
	maxWriteTime = time.Minute
	// refusalLinger gives an agent time to read a refusal: closing a socket with
	// unread input resets it, and may destroy what was sent last.
	refusalLinger = 2 * time.Second
)

var heartbeat = new(wire.ToAgent)

// An outbox queues frames for one agent, so that one that does not read holds
// up nobody else. A goroutine writes only while there is something to write.
type outbox struct {
	mu      sync.Mutex
	frames  []*wire.ToAgent
	writing bool
	since   time.Duration // uptime at which the writer last took frames
	refused bool
}

// send never blocks. Nobody may change frame afterwards.
func (s *session) send(frame *wire.ToAgent) {
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.refused:
		return
	case o.writing && (len(o.frames) >= maxUnsentFrames || uptime()-o.since > maxWriteTime):
		s.close(endStuck)
		return
	case frame.Refusal != nil:
		o.refused = true
		time.AfterFunc(refusalLinger, func() { s.close(endRefused) })
	}
	o.frames = append(o.frames, frame)
	if !o.writing {
		o.writing, o.since = true, uptime()
		go s.drain()
	}
}

func (s *session) refuse(reason wire.Refusal_Reason, message string) {
	s.send(&wire.ToAgent{Refusal: &wire.Refusal{Reason: reason, Message: message}})
}

func (o *outbox) hasRefused() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.refused
}

// take returns the queued frames. If there are none, the writer must end.
func (o *outbox) take() []*wire.ToAgent {
	o.mu.Lock()
	defer o.mu.Unlock()
	frames := o.frames
	o.frames, o.writing, o.since = nil, len(frames) > 0, uptime()
	return frames
}

func (s *session) drain() {
	buffer := buffers.Get().(*frameBuffer)
	defer buffers.Put(buffer)
	for frames := s.outbox.take(); len(frames) > 0; frames = s.outbox.take() {
		s.pulse.noteSent()
		for _, frame := range frames {
			if s.conn.Write(context.Background(), websocket.MessageBinary, marshal(buffer[:], frame)) != nil {
				s.close(endClosed)
				return
			}
			if frame.Refusal != nil {
				_ = s.conn.Close(websocket.StatusNormalClosure, "")
				s.close(endRefused)
			}
		}
	}
}
