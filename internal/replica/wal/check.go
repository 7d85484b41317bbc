package wal

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"sort"

	"github.com/tidepool-compute/tidepool/internal/pagecache"
)

// Check reads the log's files again, and reports damage that would cost the next [Open] anything. The log is
// sound again once it has been trimmed through the index returned, and passes another check.
// pace hears of each read, and may wait. Check may run beside the writer.
func (l *Log) Check(pace func(bytes int) error) (through uint64, err error) {
	for _, s := range slices.Backward(l.segmentsNow()) {
		if err := pace(s.bytes); err != nil {
			return 0, err
		}
		pagecache.Drop(l.fs, l.path(s.number))
		holeEnd, err := l.lastHole(s)
		if errors.Is(err, fs.ErrNotExist) {
			err = damaged(l.path(s.number), "it is missing")
		}
		if errors.Is(err, ErrDamaged) {
			if through, harmful := l.costOf(s.number, holeEnd); harmful {
				return through, err
			}
			return 0, nil // nor does anything before it matter
		} else if err != nil {
			return 0, err
		}
	}
	return 0, nil
}

func (l *Log) segmentsNow() (segments []segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		segments = append(segments, *s)
	}
	return segments
}

// lastHole returns where a segment's damage ends.
func (l *Log) lastHole(s segment) (end int, damage error) {
	if _, err := l.headerOf(s.number); err != nil {
		return math.MaxInt, err
	}
	data, _, err := l.readFile(l.path(s.number), uint64(s.bytes))
	if err != nil {
		return math.MaxInt, err
	} else if len(data) < s.bytes {
		return math.MaxInt, damaged(l.path(s.number), "it is cut short")
	}
	for offset := headerBytes; offset < s.bytes; {
		if body, _, ok := readFrame(data[offset:], offset, s.salt); ok {
			offset += frameHead + len(body)
		} else {
			damage = damaged(l.path(s.number), "wrong checksum at byte %d", offset)
			end = nextFrame(data, offset, s.salt)
			offset = end
		}
	}
	return end, damage
}

// costOf returns the last entry before the end of a hole. The hole is harmless if the log starts after it.
func (l *Log) costOf(number uint64, holeEnd int) (through uint64, harmful bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := sort.Search(len(l.slots), func(i int) bool {
		s := l.slots[i]
		return s.segment.number > number || s.segment.number == number && int(s.offset) >= holeEnd
	})
	compacted := len(l.segments) == 0 || number < l.segments[0].number
	return l.base.Index + uint64(before), !compacted && (before > 0 || len(l.slots) == 0)
}
