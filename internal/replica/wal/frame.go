package wal

import (
	"encoding/binary"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A segment is a run of frames. All numbers are little-endian.
//
//	 0  u32  length of the body
//	 4  u32  how much of the file was synced when this frame was written
//	 8  u32  CRC-32C of the body
//	12  u32  CRC-32C of the 12 bytes above, seeded with the salt and the frame's offset
//	16  body: a kind, then its fields
//
// The seed keeps an entry's data, or a misplaced write, from passing as a frame.
const frameHead = 16

const (
	kindHeader    = iota + 1 // six u64, as in header; always the first frame, with salt 0
	kindEntry                // u64 index, u64 term, u8 type, data
	kindState                // the caller's state; ends a batch, which counts only if whole
	kindSynced               // empty; proves that the batch before it reached the disk
	kindContinued            // empty; proves that a later segment was made
	kindNote                 // the caller's note, after the header and in some batches
	kindEnd                  // u64 index, u64 term of the last entry; starts a batch that has no entries
	kindReach                // three u64, as in reach; in no segment
)

const entryHead = 1 + 8 + 8 + 1

// markBytes is the size of a frame that has only its kind.
const markBytes = frameHead + 1

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A framer builds the frames of one write.
type framer struct {
	buf    []byte
	offset int // of buf in the file
	synced int
	salt   uint32
}

func (f *framer) add(kind byte, parts ...[]byte) {
	start := len(f.buf)
	f.buf = append(f.buf, make([]byte, frameHead)...)
	f.buf = append(f.buf, kind)
	for _, part := range parts {
		f.buf = append(f.buf, part...)
	}
	head, body := f.buf[start:], f.buf[start+frameHead:]
	le.PutUint32(head, uint32(len(body)))
	le.PutUint32(head[4:], uint32(f.synced))
	le.PutUint32(head[8:], crc32.Checksum(body, castagnoli))
	le.PutUint32(head[12:], headSum(head, f.offset+start, f.salt))
}

func (f *framer) addEntry(e *pb.Entry) {
	var fields [entryHead - 1]byte
	le.PutUint64(fields[:], e.GetIndex())
	le.PutUint64(fields[8:], e.GetTerm())
	fields[16] = byte(e.GetType())
	f.add(kindEntry, fields[:], e.GetData())
}

func (f *framer) addEnd(last Position) {
	f.add(kindEnd, le.AppendUint64(le.AppendUint64(nil, last.Index), last.Term))
}

func readEnd(body []byte) (last Position, ok bool) {
	if len(body) != 1+8+8 || body[0] != kindEnd {
		return last, false
	}
	return Position{le.Uint64(body[1:]), le.Uint64(body[9:])}, true
}

func (f *framer) end() int { return f.offset + len(f.buf) }

func headSum(head []byte, offset int, salt uint32) uint32 {
	return crc32.Update(salt^uint32(offset), castagnoli, head[:12])
}

// readFrame checks the frame that data starts with, which lies at offset in its file.
func readFrame(data []byte, offset int, salt uint32) (body []byte, synced int, ok bool) {
	if len(data) <= frameHead {
		return nil, 0, false
	}
	length := uint64(le.Uint32(data))
	if length == 0 || length > uint64(len(data)-frameHead) || le.Uint32(data[12:]) != headSum(data, offset, salt) {
		return nil, 0, false
	}
	body = data[frameHead : frameHead+length]
	return body, int(le.Uint32(data[4:])), crc32.Checksum(body, castagnoli) == le.Uint32(data[8:])
}

func readEntry(body []byte) (*pb.Entry, bool) {
	if len(body) < entryHead || body[0] != kindEntry {
		return nil, false
	}
	return &pb.Entry{
		Index: new(le.Uint64(body[1:])),
		Term:  new(le.Uint64(body[9:])),
		Type:  pb.EntryType(body[17]).Enum(),
		Data:  body[entryHead:],
	}, true
}

// A header says where the log starts. Only the newest segment's counts, so
// making a segment is the one atomic step of compacting or resetting the log.
type header struct {
	Number       uint64
	FirstSegment uint64
	Base         Position
	// PreviousBytes is the length of the previous segment's whole batches.
	PreviousBytes uint64
	// Identity is that of the files as first written. A copy has another.
	Identity uint64
}

func (h header) salt() uint32 { return uint32(h.Identity) }

func (h header) encode() []byte {
	data, _ := binary.Append(nil, le, h) // it fails only for a type without a fixed size
	return data
}

const headerBytes = frameHead + 1 + 6*8

func readHeader(data []byte) (header, bool) {
	body, _, ok := readFrame(data, 0, 0)
	if !ok || len(body) != headerBytes-frameHead || body[0] != kindHeader {
		return header{}, false
	}
	var h header
	_, err := binary.Decode(body[1:], le, &h)
	return h, err == nil
}

// nextFrame returns the offset of the first sound frame after a bad one, or else the end of the data.
func nextFrame(data []byte, bad int, salt uint32) int {
	for offset := bad + 1; offset < len(data); offset++ {
		if _, _, ok := readFrame(data[offset:], offset, salt); ok {
			return offset
		}
	}
	return len(data)
}
