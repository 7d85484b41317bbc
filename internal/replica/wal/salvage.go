package wal

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Remains are all that can be read of a log.
type Remains struct {
	// Stretches are the runs of entries between damaged places, oldest first. They can only be read.
	// An entry in any but the last may have been replaced since.
	Stretches []*Log
	// State and Note are the last that can be read.
	State, Note []byte
	// Damage is the last that was met. Open says that nothing sound follows it, so the log may have gone further.
	Damage error
	Open   bool
}

// Salvage reads a log past any damage, and writes nothing. It is for a restore, which
// needs what came before a hole too, and cannot take a cut for a write that was never confirmed.
func Salvage(fs vfs.FS, dir string) Remains {
	r := &replay{Log: &Log{fs: fs, dir: dir}, salvaging: true}
	headers, err := r.salvageHeaders()
	if err != nil {
		return Remains{Damage: err, Open: true}
	}
	r.base, r.inHole = r.header.Base, true
	for i, h := range headers {
		if h.Number > r.header.FirstSegment && (i == 0 || h.Number != headers[i-1].Number+1) {
			r.meetHole(damaged(r.path(h.Number-1), "it is missing"))
		}
		limit, finished := uint64(math.MaxUint32), false
		if i+1 < len(headers) && headers[i+1].Number == h.Number+1 && headers[i+1].PreviousBytes > 0 {
			limit, finished = headers[i+1].PreviousBytes, true
		}
		_, err := r.readSegment(h, limit, finished)
		if err == nil && !finished {
			err = r.checkEnd()
		}
		if err != nil {
			r.meetHole(err)
		}
	}
	if !r.inHole {
		if err := r.checkReach(); err != nil {
			r.meetHole(err)
		}
	}
	r.keepStretch()
	return Remains{Stretches: r.stretches, State: r.state, Note: r.note, Damage: r.damage, Open: r.inHole}
}

// salvageHeaders returns one for each segment that the newest sound header counts. In place of
// a damaged one it has what is left of the salt, which the frames then prove right or wrong.
func (r *replay) salvageHeaders() (headers []header, err error) {
	if version, _ := r.readFormat(); version != 0 && version != formatVersion {
		return nil, r.errFormat(version)
	}
	numbers, err := r.list()
	if err != nil {
		return nil, err
	} else if len(numbers) == 0 {
		return nil, damaged(r.dir, "it is empty")
	}
	for _, number := range numbers {
		h, err := r.headerOf(number)
		if err == nil {
			r.header = h
		} else {
			h = header{Number: number}
			data, _, _ := r.readFile(r.path(number), headerBytes)
			_, _ = binary.Decode(data[min(len(data), headerBytes-binary.Size(h.Identity)):], le, &h.Identity)
		}
		headers = append(headers, h)
	}
	return slices.DeleteFunc(headers, func(h header) bool { return h.Number < r.header.FirstSegment }), nil
}

// checkEnd fails if the segment that was read last ends within a write.
func (r *replay) checkEnd() error {
	s := r.segments[len(r.segments)-1]
	info, err := r.fs.Stat(r.path(s.number))
	if err != nil {
		return err
	}
	if rest := int(info.Size()) - s.bytes; rest != 0 && rest != markBytes {
		return damaged(r.path(s.number), "it breaks off after byte %d, as it does if it is cut short or the power fails", s.bytes)
	}
	return nil
}

func (r *replay) keepStretch() {
	if r.salvaging && !r.inHole {
		r.stretches = append(r.stretches, &Log{fs: r.fs, dir: r.dir, base: r.base, slots: slices.Clone(r.slots)})
	}
}

// Span returns the entry before the log's first, and its last.
func (l *Log) Span() (base, end Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.base, l.end()
}
