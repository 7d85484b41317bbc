// Package wal stores a Raft log, and a small state beside it, in checksummed
// segment files. It tells a write torn by a power cut, which it drops, from
// damage to what was synced. Damage costs the entries up to it, and is fatal only
// if no whole batch follows it, since the last entry or state may then be gone. It also notices when its files
// are copies. It starts no goroutines, so a simulator can run it.
//
// One goroutine may write while others read. After [Open], the first write must
// be [Log.Rotate] or [Log.Reset]. After a failed write, the log must be opened again.
package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// ErrDamaged means that stored data is not what was written.
var ErrDamaged = errors.New("damaged")

// A Position names one entry of the log.
type Position struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
}

// Limits size a log's files and memory.
type Limits struct {
	SegmentBytes int // a segment past this size takes no more batches
	CacheBytes   int // of the newest entries, kept in memory
}

// A Log is an open log.
type Log struct {
	fs     vfs.FS
	dir    string
	limits Limits
	stamp  uint64 // the identity of the format file

	// Only the writer uses these.
	header    header
	file      vfs.File
	reachFile vfs.File
	out       framer
	note      []byte
	// repeatsNote says that the next batch must have the note too.
	repeatsNote bool

	mu          sync.Mutex
	base        Position // the entry before slots[0]
	slots       []slot
	segments    []*segment
	firstCached uint64 // no earlier entry is in memory
	cachedBytes int
}

type segment struct {
	number uint64
	salt   uint32
	bytes  int
}

// A slot says where an entry is.
type slot struct {
	term          uint64
	segment       *segment
	offset, bytes uint32
	cached        *pb.Entry
}

func (l *Log) path(number uint64) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%012d%s", number, segmentSuffix))
}

func damaged(path, format string, args ...any) error {
	return fmt.Errorf("%s is %w: %s", path, ErrDamaged, fmt.Sprintf(format, args...))
}

// FirstIndex is as in [raft.Storage].
func (l *Log) FirstIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.base.Index + 1, nil
}

// LastIndex is as in [raft.Storage].
func (l *Log) LastIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last(), nil
}

func (l *Log) last() uint64 { return l.base.Index + uint64(len(l.slots)) }

func (l *Log) end() Position {
	if len(l.slots) == 0 {
		return l.base
	}
	return Position{l.last(), l.slot(l.last()).term}
}

func (l *Log) slot(index uint64) *slot { return &l.slots[index-l.base.Index-1] }

// Term is as in [raft.Storage].
func (l *Log) Term(index uint64) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.last():
		return 0, raft.ErrUnavailable
	}
	return l.slot(index).term, nil
}

// Holds reports whether the log has that very entry, or starts right after it.
func (l *Log) Holds(p Position) bool {
	term, err := l.Term(p.Index)
	return err == nil && term == p.Term
}

// Cached reports whether that entry is in memory, and so all later ones.
func (l *Log) Cached(index uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return index > l.base.Index && index <= l.last() && l.slot(index).cached != nil
}

// Entries is as in [raft.Storage]. It checks whatever it reads from disk.
func (l *Log) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lo <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if hi > l.last()+1 {
		return nil, raft.ErrUnavailable
	}
	reader := entryReader{log: l}
	defer reader.close()
	var entries []*pb.Entry
	var bytes uint64
	for index := lo; index < hi; index++ {
		s := l.slot(index)
		if bytes += uint64(s.bytes); bytes > maxBytes && index > lo {
			break
		}
		entry, err := reader.read(s)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return slices.Clip(entries), nil
}

// An entryReader keeps the last segment that it read open.
type entryReader struct {
	log     *Log
	segment *segment
	file    vfs.File
}

func (r *entryReader) read(s *slot) (*pb.Entry, error) {
	if s.cached != nil {
		return s.cached, nil
	}
	if s.segment != r.segment {
		r.close()
		file, err := r.log.fs.Open(r.log.path(s.segment.number))
		if err != nil {
			return nil, damaged(r.log.path(s.segment.number), "%v", err)
		}
		r.segment, r.file = s.segment, file
	}
	data := make([]byte, s.bytes)
	if n, err := r.file.ReadAt(data, int64(s.offset)); n < len(data) {
		return nil, damaged(r.log.path(s.segment.number), "%v at byte %d", err, s.offset)
	}
	if body, _, ok := readFrame(data, int(s.offset), s.segment.salt); ok {
		if entry, ok := readEntry(body); ok {
			return entry, nil
		}
	}
	return nil, damaged(r.log.path(s.segment.number), "wrong checksum at byte %d", s.offset)
}

func (r *entryReader) close() {
	if r.file != nil {
		r.file.Close()
		r.segment, r.file = nil, nil
	}
}

// put indexes an entry, in place of any at or after its index.
func (l *Log) put(index uint64, s slot) {
	for l.last() >= index {
		l.uncache(l.slot(l.last()))
		l.slots = l.slots[:len(l.slots)-1]
	}
	l.slots = append(l.slots, s)
	if s.cached == nil {
		return
	}
	l.cachedBytes += s.memory()
	l.firstCached = max(min(l.firstCached, index), l.base.Index+1)
	for ; l.cachedBytes > l.limits.CacheBytes; l.firstCached++ {
		l.uncache(l.slot(l.firstCached))
	}
}

func (l *Log) uncache(s *slot) {
	if s.cached != nil {
		l.cachedBytes -= s.memory()
		s.cached = nil
	}
}

func (s *slot) memory() int {
	const decodedOverhead = 128
	return int(s.bytes) + decodedOverhead
}

// IndexKeeping returns the highest index that can be compacted while at least
// the newest bytes of the log stay.
func (l *Log) IndexKeeping(bytes int) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range slices.Backward(l.segments) {
		if bytes -= s.bytes; bytes <= 0 {
			before, _ := slices.BinarySearchFunc(l.slots, s.number, func(at slot, number uint64) int {
				return int(at.segment.number) - int(number)
			})
			return l.base.Index + uint64(before)
		}
	}
	return l.base.Index
}

// Close releases the log's files.
func (l *Log) Close() error { return errors.Join(closeFile(&l.file), closeFile(&l.reachFile)) }
