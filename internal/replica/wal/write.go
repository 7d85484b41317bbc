package wal

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Append stores entries and state, all or nothing, with one sync. An entry
// replaces any at or after its index.
func (l *Log) Append(entries []*pb.Entry, state []byte) error {
	current := l.segments[len(l.segments)-1]
	slots := make([]slot, len(entries))
	for i, e := range entries {
		start := l.out.end()
		l.out.addEntry(e)
		slots[i] = slot{e.GetTerm(), current, uint32(start), uint32(l.out.end() - start), e}
	}
	if len(entries) == 0 {
		l.out.addEnd(l.end())
	}
	if replaces := len(entries) > 0 && entries[0].GetIndex() <= l.last(); l.note != nil && (l.repeatsNote || replaces) {
		l.out.add(kindNote, l.note)
		l.repeatsNote = len(entries) == 0
	}
	l.out.add(kindState, state)
	end := l.out.end()
	if err := l.sync(); err != nil {
		return err
	}
	l.mu.Lock()
	for i, e := range entries {
		l.put(e.GetIndex(), slots[i])
	}
	current.bytes = end
	l.mu.Unlock()
	if err := l.noteReach(end, l.last()); err != nil {
		return err
	}
	if current.bytes >= l.limits.SegmentBytes {
		return l.Rotate(state)
	}
	return nil
}

// sync makes the waiting frames durable, and then leaves proof of that, so that
// later damage to them is not taken for a torn write.
func (l *Log) sync() error {
	if err := l.write(); err != nil {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		return err
	}
	return l.proveSynced()
}

func (l *Log) proveSynced() error {
	l.out.synced = l.out.offset
	l.out.add(kindSynced)
	return l.write()
}

func (l *Log) write() error {
	_, err := l.file.WriteAt(l.out.buf, int64(l.out.offset))
	l.out.offset, l.out.buf = l.out.end(), l.out.buf[:0]
	return err
}

// Rotate stores state in a new segment.
func (l *Log) Rotate(state []byte) error {
	return l.startSegment(l.header.Base, l.segments, state) // which is before l.base if Open met damage, in case it reads well next time
}

// SetNote keeps a few bytes with the log, from its next new segment on. It is for the writer.
// Each batch repeats them until one with entries has, and so does one that replaces entries.
// So damage that costs no entry, and spares the last batch, cannot take them.
func (l *Log) SetNote(note []byte) { l.note = note }

// Reset empties the log, so that it goes on after base.
func (l *Log) Reset(base Position, state []byte) error {
	return l.startSegment(base, nil, state)
}

// Compact forgets the entries up to index, if that frees a segment's worth of disk.
func (l *Log) Compact(index uint64, state []byte) error {
	if index <= l.base.Index {
		return nil
	}
	kept := len(l.segments) - 1
	if index < l.last() {
		kept = slices.Index(l.segments, l.slot(index+1).segment)
	}
	freed := 0
	for _, s := range l.segments[:kept] {
		freed += s.bytes
	}
	if freed < l.limits.SegmentBytes {
		return nil
	}
	return l.startSegment(Position{index, l.slot(index).term}, l.segments[kept:], state)
}

// Trim forgets the entries up to index however little that frees, as [Log.Check] asks. It always starts a segment.
func (l *Log) Trim(index uint64, state []byte) error {
	base := l.base
	if index > base.Index {
		base = Position{index, l.slot(index).term}
	}
	if base.Index == l.last() {
		return l.Reset(base, state)
	}
	return l.startSegment(base, l.segments[slices.Index(l.segments, l.slot(base.Index+1).segment):], state)
}

func (l *Log) startSegment(base Position, kept []*segment, state []byte) error {
	h := header{Number: l.header.Number + 1, FirstSegment: l.header.Number + 1, Base: base}
	var previous *segment
	last := base
	if len(kept) > 0 {
		previous, last = kept[len(kept)-1], l.end()
		h.FirstSegment, h.PreviousBytes = kept[0].number, uint64(previous.bytes)
	}
	if err := l.create(h, last, state); err != nil {
		return err
	}
	l.mu.Lock()
	dropped := len(l.slots)
	if previous != nil {
		if base.Index < l.base.Index {
			base = l.base
		}
		dropped = int(base.Index - l.base.Index)
	}
	for i := range dropped {
		l.uncache(&l.slots[i])
	}
	l.base, l.slots = base, l.slots[dropped:]
	l.segments = append(slices.Clone(kept), &segment{h.Number, l.header.salt(), l.out.synced})
	l.mu.Unlock()
	if err := l.openReach(); err != nil {
		return err
	}
	if err := l.noteReach(l.out.synced, last.Index); err != nil {
		return err
	}
	if previous == nil { // the note of the log that this replaces may be ahead of it
		return l.reachFile.SyncData()
	}
	return l.markContinued(previous)
}

// create makes a segment appear whole, or not at all.
func (l *Log) create(h header, last Position, state []byte) (err error) {
	if err := l.Close(); err != nil {
		return err
	}
	temporary := l.fs.PathJoin(l.dir, temporaryName)
	if l.file, err = l.fs.Create(temporary, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if h.Identity, err = l.identity(temporary); err != nil {
		return err
	}
	l.header, l.out = h, framer{buf: l.out.buf[:0]}
	l.out.add(kindHeader, h.encode())
	l.out.salt = h.salt()
	l.repeatsNote = true
	if l.note != nil {
		l.out.add(kindNote, l.note)
	}
	l.out.addEnd(last)
	l.out.add(kindState, state)
	if err := errors.Join(l.write(), l.file.SyncData(), l.Close()); err != nil {
		return err
	}
	if err := l.fs.Rename(temporary, l.path(h.Number)); err != nil {
		return err
	}
	if l.file, err = l.fs.OpenReadWrite(l.path(h.Number), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	// Only now, since the renaming has set the file's times apart, as if it had been put back.
	if err := l.proveSynced(); err != nil {
		return err
	}
	return SyncDir(l.fs, l.dir)
}

// markContinued lets Open notice that the newest segment has been deleted.
func (l *Log) markContinued(s *segment) error {
	file, err := l.fs.OpenReadWrite(l.path(s.number), vfs.WriteCategoryUnspecified) // which makes one that was deleted
	if err != nil {
		return err
	}
	mark := framer{offset: s.bytes, synced: s.bytes, salt: s.salt}
	mark.add(kindContinued)
	_, err = file.WriteAt(mark.buf, int64(s.bytes))
	return errors.Join(err, file.Close())
}

// RemoveUnused deletes the segments that Compact and Reset left behind. That is
// slow on some file systems, so it may run beside the writer.
func (l *Log) RemoveUnused() error {
	l.mu.Lock()
	var first uint64
	if len(l.segments) > 0 {
		first = l.segments[0].number
	}
	l.mu.Unlock()
	numbers, err := l.list()
	if err != nil {
		return err
	}
	for _, number := range numbers {
		if number >= first {
			break
		}
		if err := l.fs.Remove(l.path(number)); err != nil {
			return err
		}
	}
	return nil
}

// SyncDir makes a folder's list of files durable.
func SyncDir(fs vfs.FS, dir string) error {
	file, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
