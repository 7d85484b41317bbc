package wal

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A segment that is cut off between two writes has the very bytes that it once had, so nothing in it shows the cut.
// A second file therefore says how far the log has come. It is written after each sync of the log, and is not
// synced itself. So it is never ahead of a whole log, and one that a power cut sets back only shows less.
const reachName = "END"

// A reach is stored as one frame of kindReach, with salt 0.
type reach struct {
	Segment uint64
	// Bytes is the length of that segment's whole batches, and Index the last entry.
	Bytes, Index uint64
}

func (l *Log) openReach() (err error) {
	l.reachFile, err = l.fs.OpenReadWrite(l.fs.PathJoin(l.dir, reachName), vfs.WriteCategoryUnspecified)
	return err
}

// noteReach is for the writer, once its last batch is durable.
func (l *Log) noteReach(bytes int, last uint64) error {
	var frame framer
	fields, _ := binary.Append(nil, le, reach{l.header.Number, uint64(bytes), last}) // it fails only for a type without a fixed size
	frame.add(kindReach, fields)
	_, err := l.reachFile.WriteAt(frame.buf, 0)
	return err
}

// checkReach fails if the log has come further than the segment that was read last. Releases before 0.8.0 leave no such note.
func (r *replay) checkReach() error {
	var noted reach
	data, _, _ := r.readFile(r.fs.PathJoin(r.dir, reachName), uint64(markBytes+binary.Size(noted)))
	body, _, ok := readFrame(data, 0, 0)
	if !ok {
		return nil
	}
	_, err := binary.Decode(body[1:], le, &noted)
	if s := r.segments[len(r.segments)-1]; err == nil && (noted.Segment > s.number || noted.Segment == s.number && noted.Bytes > uint64(s.bytes)) {
		return damaged(r.path(noted.Segment), "it is cut short: the log ends at entry %d, and has had entry %d", r.last(), noted.Index)
	}
	return nil
}

func closeFile(file *vfs.File) error {
	if *file == nil {
		return nil
	}
	defer func() { *file = nil }()
	return (*file).Close()
}
