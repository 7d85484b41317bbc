package wal

import (
	"errors"
	"io/fs"
	"slices"
)

// Check reads the log's files again, and reports any damage that the next [Open] would find in what was synced.
// It may run beside the writer.
func (l *Log) Check() error {
	for _, s := range l.segmentsNow() {
		err := l.checkSegment(s)
		if errors.Is(err, fs.ErrNotExist) {
			err = damaged(l.path(s.number), "it is missing")
		}
		// One that was compacted meanwhile no longer matters.
		if err != nil && slices.ContainsFunc(l.segmentsNow(), func(kept segment) bool { return kept.number == s.number }) {
			return err
		}
	}
	return nil
}

func (l *Log) segmentsNow() (segments []segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		segments = append(segments, *s)
	}
	return segments
}

func (l *Log) checkSegment(s segment) error {
	if _, err := l.headerOf(s.number); err != nil {
		return err
	}
	data, err := l.readFile(l.path(s.number), uint64(s.bytes))
	if err != nil {
		return err
	}
	for offset := headerBytes; offset < s.bytes; {
		body, _, ok := readFrame(data[min(offset, len(data)):], offset, s.salt)
		if !ok {
			return damaged(l.path(s.number), "wrong checksum at byte %d", offset)
		}
		offset += frameHead + len(body)
	}
	return nil
}
