package wal

import (
	"errors"
	"slices"
	"syscall"
)

// A replay builds a log's index from its files.
//
// Damage leaves a hole, which may have held anything: entries, or a batch that replaced earlier ones. So all
// before it is dropped. But whatever is written later only ever replaces the log from its own index on. So the entries
// after a hole are right by themselves, and the first of them becomes the log's base, as if it had been compacted.
type replay struct {
	*Log
	// damage is the last that was met, and inHole holds from then until a batch shows where the log ends.
	damage error
	inHole bool
	state  []byte // the last that was read

	// [Salvage] also keeps what came before each hole.
	salvaging bool
	stretches []*Log
}

func (r *replay) meetHole(damage error) {
	r.keepStretch()
	r.damage, r.inHole = damage, true
}

// readHeaders returns those of the segments after the last one that is missing, or has no sound header.
func (r *replay) readHeaders(numbers []uint64) (headers []header, err error) {
	for number := r.header.FirstSegment; number <= r.header.Number; number++ {
		h, err := header{}, damaged(r.path(number), "it is missing")
		if slices.Contains(numbers, number) {
			h, err = r.headerOf(number)
		}
		switch {
		case err == nil:
			headers = append(headers, h)
		case !errors.Is(err, ErrDamaged) || number == r.header.Number:
			return nil, err
		default:
			r.meetHole(err)
			headers = nil
		}
	}
	// The others stay in the log until they are compacted, or the next start would not know of the hole.
	for number := r.header.FirstSegment; number < headers[0].Number; number++ {
		r.segments = append(r.segments, &segment{number: number, bytes: r.limits.SegmentBytes})
	}
	return headers, nil
}

// readSegment indexes a segment's whole batches. One that is finished was synced up to the limit.
func (r *replay) readSegment(h header, limit uint64, finished bool) (tail, error) {
	path := r.path(h.Number)
	data, unreadableTo, err := r.readFile(path, max(limit, headerBytes))
	if err != nil {
		return tail{}, err
	}
	s := &segment{number: h.Number, salt: h.salt()}
	r.segments = append(r.segments, s)

	var state []byte
	var batch []placed
	var end *Position
	offset, proven := headerBytes, 0
	for offset < len(data) {
		body, synced, ok := readFrame(data[offset:], offset, s.salt)
		if !ok {
			if !finished && !wasSynced(data, offset, s.salt) {
				break
			}
			next := nextFrame(data, offset, s.salt)
			if offset != s.bytes || next-offset != markBytes { // else it has room only for the mark after a batch, which holds nothing
				r.meetHole(damaged(path, "wrong checksum at byte %d", offset))
			}
			offset, batch, end = next, batch[:0], nil
			continue
		}
		proven = synced
		size := frameHead + len(body)
		if last, ok := readEnd(body); ok {
			end = &last
		}
		switch entry, isEntry := readEntry(body); {
		case isEntry:
			batch = append(batch, placed{entry.GetIndex(), slot{entry.GetTerm(), s, uint32(offset), uint32(size), nil}})
		case body[0] == kindState:
			if r.takeBatch(batch); end != nil && r.inHole {
				r.closeHole(*end)
			}
			state, batch, end, s.bytes = body[1:], batch[:0], nil, offset+size
			r.state = state
		case body[0] == kindNote:
			r.note = slices.Clone(body[1:])
		case body[0] == kindContinued:
			return tail{}, damaged(r.path(h.Number+1), "it is missing")
		}
		offset += size
	}
	switch {
	case finished && uint64(s.bytes) != limit:
		r.meetHole(damaged(path, "only %d of its %d bytes can be read", s.bytes, limit))
		s.bytes = int(limit)
		return tail{}, nil
	case state == nil:
		return tail{}, damaged(path, "wrong checksum at byte %d", offset)
	case unreadableTo > s.bytes: // which would pass for a torn write
		return tail{}, damaged(path, "%v", syscall.EIO)
	}
	return tail{slices.Clone(state), data[min(proven, s.bytes):s.bytes], proven}, nil
}

type placed struct {
	index uint64
	slot  slot
}

func (r *replay) takeBatch(batch []placed) {
	stated := r.header.Base
	for _, e := range batch {
		if r.inHole || e.index <= r.base.Index { // it replaced whatever came after it
			r.inHole, r.base, r.slots = false, stated, r.slots[:0]
			if e.index > stated.Index+1 {
				r.base = Position{e.index, e.slot.term}
			}
		}
		// Entries after a gap followed compacted ones, and a later batch replaces them.
		if e.index > r.base.Index && e.index <= r.last()+1 {
			r.put(e.index, e.slot)
		}
	}
}

// closeHole takes the log's end as it was after a hole. If that is the last entry before the hole, the hole
// has changed no entry: two Raft logs that share an entry share all before it.
func (r *replay) closeHole(last Position) {
	if r.inHole = false; last != r.end() {
		if r.base, r.slots = r.header.Base, r.slots[:0]; last.Index > r.base.Index {
			r.base = last
		}
	}
}

// wasSynced looks past a bad frame for one that was written after it was synced.
func wasSynced(data []byte, bad int, salt uint32) bool {
	for offset := nextFrame(data, bad, salt); offset < len(data); offset = nextFrame(data, offset, salt) {
		if _, synced, _ := readFrame(data[offset:], offset, salt); synced > bad {
			return true
		}
	}
	return false
}
