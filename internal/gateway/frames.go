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
	// A frame that arrives slowly counts as a heartbeat for each progressBytes.
	progressBytes = 4 << 10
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
	shared      *budget
	// stall is how far behind its pace a sender of extra bytes may fall.
	stall time.Duration
}

// readFrame reads the next frame into a borrowed buffer and hands it to decode.
// It asks for the limit only if the frame is not small. On success the caller
// must release the reservation.
func (s *session) readFrame(limit func() frameLimit, decode func([]byte) error) (reservation, error) {
	_, body, err := s.conn.Reader(context.Background())
	if err != nil {
		return reservation{}, err
	}
	buffer := buffers.Get().(*frameBuffer)
	defer buffers.Put(buffer)
	data, whole, err := s.readUpTo(body, buffer[:0], smallFrameBytes)
	var reserved reservation
	if err == nil && !whole {
		data, reserved, err = s.readRest(body, data, limit())
	}
	if err == nil {
		err = decode(data)
	}
	if err != nil {
		reserved.release()
		return reservation{}, err
	}
	return reserved, nil
}

func (s *session) readRest(body io.Reader, data []byte, l frameLimit) (_ []byte, reserved reservation, err error) {
	data, whole, err := s.readUpTo(body, data, l.free)
	if whole || err != nil {
		return data, reservation{}, err
	}
	c := l.shared.claim(int64(l.extra), func() { s.close(endStuck) })
	body = &pacedReader{Reader: body, stall: l.stall}
	for !whole && err == nil {
		if c.room == c.limit {
			err = violation(fmt.Sprintf("a frame is longer than %d bytes", l.free+l.extra))
			break
		}
		s.pulse.noteDeaf()
		err = c.grow(s.ctx)
		s.pulse.noteHeard()
		if err == nil {
			data, whole, err = s.readUpTo(body, data, l.free+int(c.room))
		}
	}
	return data, c.settle(int64(len(data))), err
}

// readUpTo appends to data until the frame ends or passes limit. Memory grows
// with the bytes that come, never with what a header claims.
func (s *session) readUpTo(body io.Reader, data []byte, limit int) (_ []byte, whole bool, err error) {
	for len(data) <= limit {
		if len(data) == cap(data) {
			data = slices.Grow(data, min(len(data), limit+1-len(data)))
		}
		// The library's Read returns only once the slice is full, so a longer one would hide slow progress.
		n, err := body.Read(data[len(data):min(cap(data), limit+1, len(data)+progressBytes)])
		progressed := (len(data)+n)/progressBytes > len(data)/progressBytes
		data = data[:len(data)+n]
		switch {
		case err == io.EOF: // or the connection's: a frame that it cuts short is unreadable, or only says less
			s.pulse.noteHeard()
			return data, len(data) <= limit, nil
		case err != nil:
			return nil, false, err
		case progressed:
			s.pulse.noteHeard()
		}
	}
	return data, false, nil
}

// A pacedReader fails once its sender has fallen too far behind, so that even the slow lane turns over.
type pacedReader struct {
	io.Reader
	pace  pace
	stall time.Duration
}

func (r *pacedReader) Read(p []byte) (int, error) {
	if r.pace.behind(uptime()) > r.stall {
		return 0, endStuck
	}
	return r.pace.time(func() (int, error) { return r.Reader.Read(p) })
}
