package gateway

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// smallFrameBytes holds an answer with the largest value that comes unasked.
	smallFrameBytes = wire.InlineValueBytes + 4<<10
	// maxValueBytes leaves room in a link's frame for the rest of a batch.
	maxValueBytes = wire.MaxLinkFrameBytes - 4*batchBytes
	// valueMemoryBytes bounds the large values that are on their way through.
	valueMemoryBytes = 1 << 30
	// helloMemoryBytes bounds the long Hellos of strangers.
	helloMemoryBytes = 64 << 20

	// A frame that arrives slowly counts as a heartbeat for each progressBytes.
	progressBytes = 4 << 10
	// A sender that holds something shared must keep up minBytesPerSecond, after slowStart.
	minBytesPerSecond = 8 << 10
	slowStart         = 10 * time.Second
)

// A violation is something that no honest agent sends.
type violation string

func (v violation) Error() string { return string(v) }

// Buffers are borrowed for one frame, so that a session at rest has none.
type frameBuffer [smallFrameBytes]byte

var buffers = sync.Pool{New: func() any { return new(frameBuffer) }}

// A frameLimit says how far a frame may grow.
type frameLimit struct {
	// free bytes are the session's own. The extra ones are reserved from shared, as they come.
	free, extra int
	shared      budget
}

// readFrame reads the next frame into a borrowed buffer and hands it to decode.
// It asks for the limit only if the frame is not small. On success the caller
// must release what was reserved.
func (s *session) readFrame(limit func() frameLimit, decode func([]byte) error) (reserved int64, err error) {
	_, body, err := s.conn.Reader(context.Background())
	if err != nil {
		return 0, err
	}
	buffer := buffers.Get().(*frameBuffer)
	defer buffers.Put(buffer)
	data, whole, err := s.readUpTo(body, buffer[:0], smallFrameBytes, nil)
	if err != nil {
		return 0, err
	}
	if whole {
		return 0, decode(data)
	}

	l := limit()
	if data, whole, err = s.readUpTo(body, data, l.free, nil); err != nil {
		return 0, err
	}
	if whole {
		return 0, decode(data)
	}
	if l.extra == 0 {
		return 0, violation(fmt.Sprintf("a frame is longer than %d bytes", l.free))
	}
	return s.readLarge(body, data, l, decode)
}

func (s *session) readLarge(body io.Reader, data []byte, l frameLimit, decode func([]byte) error) (reserved int64, err error) {
	c := claim{budget: l.shared, limit: int64(l.extra)}
	defer func() { c.settle(reserved) }()
	began := uptime()
	keepsUp := func(size int) bool {
		return uptime()-began < slowStart+time.Duration(size/minBytesPerSecond)*time.Second
	}
	for whole := false; !whole; {
		if c.held == c.limit {
			return 0, violation(fmt.Sprintf("a frame is longer than %d bytes", l.free+l.extra))
		}
		s.pulse.noteDeaf()
		asked := uptime()
		if err := c.grow(s.ctx); err != nil {
			return 0, err
		}
		began += uptime() - asked // the wait was not the sender's
		s.pulse.noteHeard()
		if data, whole, err = s.readUpTo(body, data, l.free+int(c.held), keepsUp); err != nil {
			return 0, err
		}
	}
	if err := decode(data); err != nil {
		return 0, err
	}
	return min(int64(len(data)), c.held), nil
}

// readUpTo appends to data until the frame ends or passes limit. Memory grows
// with the bytes that come, never with what a header claims.
func (s *session) readUpTo(body io.Reader, data []byte, limit int, keepsUp func(size int) bool) (_ []byte, whole bool, err error) {
	for len(data) <= limit {
		if len(data) == cap(data) {
			data = slices.Grow(data, min(len(data), limit+1-len(data)))
		}
		n, err := body.Read(data[len(data):min(cap(data), limit+1, len(data)+4*progressBytes)])
		progressed := (len(data)+n)/progressBytes > len(data)/progressBytes
		data = data[:len(data)+n]
		switch {
		case err == io.EOF: // a wrapped EOF is the connection's, in mid-frame
			s.pulse.noteHeard()
			return data, len(data) <= limit, nil
		case err != nil:
			return nil, false, err
		case progressed && keepsUp != nil && !keepsUp(len(data)):
			return nil, false, endStuck
		case progressed:
			s.pulse.noteHeard()
		}
	}
	return data, false, nil
}
