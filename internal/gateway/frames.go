package gateway

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// smallFrameBytes holds all but long Hellos, pieces, and answers with unusually large values.
	smallFrameBytes = 20 << 10
	// A frame that arrives slowly counts as a heartbeat for each progressBytes.
	progressBytes = 4 << 10
)

// A violation is something that no honest agent sends.
type violation string

func (v violation) Error() string { return string(v) }

// Buffers are borrowed for one frame, so that a session at rest has none.
type frameBuffer [smallFrameBytes]byte

var buffers = sync.Pool{New: func() any { return new(frameBuffer) }}

// readFrame reads the next frame into a borrowed buffer and hands it to decode. If the frame
// is not small, it goes on only if makeRoom returns no error.
func (s *session) readFrame(makeRoom func() error, decode func([]byte) error) error {
	_, body, err := s.conn.Reader(context.Background())
	if err != nil {
		return err
	}
	buffer := buffers.Get().(*frameBuffer)
	defer buffers.Put(buffer)
	data, whole, err := s.readUpTo(body, buffer[:0], smallFrameBytes)
	if err == nil && !whole {
		err = makeRoom()
	}
	if err == nil && !whole {
		data, whole, err = s.readUpTo(body, data, wire.MaxFrameBytes)
	}
	switch {
	case err != nil:
		return err
	case !whole:
		return violation(fmt.Sprintf("a frame is longer than %d bytes", wire.MaxFrameBytes))
	}
	return decode(data)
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
		case err == io.EOF:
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
