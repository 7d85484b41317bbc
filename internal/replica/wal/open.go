package wal

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix = ".log"
	temporaryName = "next.tmp"
)

// Found is what [Open] found.
type Found struct {
	// State is the last one stored, or nil if the log is new or damaged.
	State []byte
	// Copied says that the files are not the ones that were written, so they
	// may be from an earlier time.
	Copied bool
	// Damage names the file that cannot be trusted. The log then reads as
	// empty, and its files stay as they are until Reset.
	Damage error
}

// Open reads and checks the whole log in dir, which it makes if need be.
func Open(fs vfs.FS, dir string, limits Limits) (*Log, Found, error) {
	l := &Log{fs: fs, dir: dir, limits: limits}
	if err := l.checkFormat(); err != nil {
		return nil, Found{}, err
	}
	numbers, err := l.list()
	if err != nil || len(numbers) == 0 {
		return l, Found{}, err
	}
	l.header.Number = numbers[len(numbers)-1]
	found, err := l.replay(numbers)
	if errors.Is(err, ErrDamaged) {
		l.base, l.slots, l.segments = Position{}, nil, nil
		return l, Found{Damage: err}, nil
	}
	return l, found, err
}

func (l *Log) list() ([]uint64, error) {
	names, err := l.fs.List(l.dir)
	var numbers []uint64
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); isSegment && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (l *Log) replay(numbers []uint64) (Found, error) {
	const maxSegmentBytes = 1 << 32 // offsets have 32 bits
	path := l.path(l.header.Number)
	newest, err := l.headerOf(l.header.Number)
	if err != nil {
		return Found{}, err
	}
	l.base = newest.Base
	var headers []header
	for number := newest.FirstSegment; number <= newest.Number; number++ {
		if !slices.Contains(numbers, number) {
			return Found{}, damaged(l.path(number), "it is missing")
		}
		h, err := l.headerOf(number)
		if err != nil {
			return Found{}, err
		}
		headers = append(headers, h)
	}
	// What lies past the length that the next segment gives is a torn write, even if it reads well.
	for i, next := range headers[1:] {
		if _, err := l.replaySegment(headers[i], next.PreviousBytes); err != nil {
			return Found{}, err
		}
		if bytes := l.segments[i].bytes; uint64(bytes) != next.PreviousBytes {
			return Found{}, damaged(l.path(headers[i].Number), "only %d of its %d bytes can be read", bytes, next.PreviousBytes)
		}
	}
	end, err := l.replaySegment(newest, maxSegmentBytes)
	if err != nil {
		return Found{}, err
	}
	identity, err := l.identity(path)
	if err != nil {
		return Found{}, err
	}
	putBack, err := l.putBack(path)
	if err != nil {
		return Found{}, err
	}
	if putBack {
		end.unproven = nil // writing it again would wipe out the sign, before the doubt is stored
	}
	return Found{State: end.state, Copied: putBack || identity != newest.Identity}, l.makeDurable(path, end)
}

// A tail is how a segment ends.
type tail struct {
	state []byte
	// unproven is a last batch, at offset, that no frame shows to have been synced.
	unproven []byte
	offset   int
}

// makeDurable is for a process that ended with its last batch readable, but perhaps
// not on disk. If its sync had failed, Linux would not write it again unasked.
func (l *Log) makeDurable(path string, end tail) error {
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if len(end.unproven) > 0 {
		_, err = file.WriteAt(end.unproven, int64(end.offset))
	}
	return errors.Join(err, file.SyncData(), file.Close(), SyncDir(l.fs, l.dir))
}

func (l *Log) headerOf(number uint64) (header, error) {
	data, err := l.readFile(l.path(number), headerBytes)
	if err != nil {
		return header{}, err
	}
	h, ok := readHeader(data)
	if !ok || h.Number != number || h.FirstSegment > number {
		return header{}, damaged(l.path(number), "its header is wrong")
	}
	return h, nil
}

func (l *Log) readFile(path string, limit uint64) ([]byte, error) {
	file, err := l.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(uint64(info.Size()), limit))
	if _, err = io.ReadFull(file, data); Unreadable(err) {
		return nil, damaged(path, "%v", syscall.EIO)
	}
	return data, err
}

// Unreadable reports that the disk could not read what it stores. That is damage, and a failed write is not.
func Unreadable(err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && failed.Op == "read" && errors.Is(err, syscall.EIO)
}

// replaySegment indexes a segment's whole batches.
func (l *Log) replaySegment(h header, limit uint64) (tail, error) {
	path := l.path(h.Number)
	data, err := l.readFile(path, max(limit, headerBytes))
	if err != nil {
		return tail{}, err
	}
	s := &segment{number: h.Number, salt: h.salt()}
	l.segments = append(l.segments, s)

	var state []byte
	var batch []placed
	offset, proven := headerBytes, 0
	for {
		body, synced, ok := readFrame(data[offset:], offset, s.salt)
		if !ok {
			break
		}
		proven = synced
		size := frameHead + len(body)
		if entry, ok := readEntry(body); ok {
			batch = append(batch, placed{entry.GetIndex(), slot{entry.GetTerm(), s, uint32(offset), uint32(size), nil}})
		} else if body[0] == kindState {
			l.replayBatch(batch)
			state, batch, s.bytes = body[1:], batch[:0], offset+size
		} else if body[0] == kindContinued {
			return tail{}, damaged(l.path(h.Number+1), "it is missing")
		}
		offset += size
	}
	if state == nil || wasSynced(data, offset, s.salt) {
		return tail{}, damaged(path, "wrong checksum at byte %d", offset)
	}
	return tail{slices.Clone(state), data[min(proven, s.bytes):s.bytes], proven}, nil
}

type placed struct {
	index uint64
	slot  slot
}

// replayBatch skips entries after a gap. They followed compacted entries, and a
// later batch replaces them.
func (l *Log) replayBatch(batch []placed) {
	for _, e := range batch {
		if e.index <= l.base.Index {
			l.slots = l.slots[:0] // it replaced whatever came after it
		} else if e.index <= l.last()+1 {
			l.put(e.index, e.slot)
		}
	}
}

// wasSynced looks past a bad frame for one that was written after it was synced.
func wasSynced(data []byte, bad int, salt uint32) bool {
	for offset := bad + 1; offset < len(data); offset++ {
		if _, synced, ok := readFrame(data[offset:], offset, salt); ok && synced > bad {
			return true
		}
	}
	return false
}
