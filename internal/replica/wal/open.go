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
	// Note is the last that was stored, if any.
	Note []byte
	// Shortened names damage that has cost the log its first entries. Its last entry and its state are sound.
	Shortened error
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
	l.header, l.base = newest, newest.Base
	r := &replay{Log: l}
	headers, err := r.readHeaders(numbers)
	if err != nil {
		return Found{}, err
	}
	// What lies past the length that the next segment gives is a torn write, even if it reads well.
	for i, next := range headers[1:] {
		if _, err := r.readSegment(headers[i], next.PreviousBytes, true); err != nil {
			return Found{}, err
		}
	}
	end, err := r.readSegment(newest, maxSegmentBytes, false)
	if err != nil {
		return Found{}, err
	} else if r.inHole {
		return Found{}, r.damage
	} else if err := r.checkReach(); err != nil {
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
	found := Found{State: end.state, Note: l.note, Copied: putBack || identity != newest.Identity}
	if l.base != newest.Base {
		found.Shortened = r.damage
	}
	return found, l.makeDurable(path, end)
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
	data, _, err := l.readFile(l.path(number), headerBytes)
	if err != nil {
		return header{}, err
	}
	h, ok := readHeader(data)
	if !ok || h.Number != number || h.FirstSegment > number {
		return header{}, damaged(l.path(number), "its header is wrong")
	}
	return h, nil
}

// readFile leaves zeros for the sectors that the disk cannot read, and says where the last of those ends.
func (l *Log) readFile(path string, limit uint64) (data []byte, unreadableTo int, err error) {
	const sectorBytes = 4 << 10
	file, err := l.fs.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	data = make([]byte, min(uint64(info.Size()), limit))
	if _, err = io.ReadFull(file, data); !Unreadable(err) {
		return data, 0, err
	}
	for offset := 0; offset < len(data); offset += sectorBytes {
		sector := data[offset:min(offset+sectorBytes, len(data))]
		if n, err := file.ReadAt(sector, int64(offset)); n < len(sector) && !Unreadable(err) {
			return nil, 0, err
		} else if n < len(sector) {
			clear(sector)
			unreadableTo = offset + len(sector)
		}
	}
	return data, unreadableTo, nil
}

// Unreadable reports that the disk could not read what it stores. That is damage, and a failed write is not.
func Unreadable(err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && failed.Op == "read" && errors.Is(err, syscall.EIO)
}
