package wire

import (
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A large value travels, and is stored, as one Zstandard frame that states its
// size. A map that is mostly dry then costs little more than its wet cells.
// Votes are on the hash of the value itself, so agents need not pack alike.

// MaxPieceBytes bounds the data of one [Piece].
const MaxPieceBytes = MaxFrameBytes / 2

// ErrNotPacked refuses bytes that [Pack] did not make, or that stand for too large a value.
var ErrNotPacked = errors.New("the bytes are not a packed value of the right size")

// The options are constant, so neither constructor fails.
var (
	packer, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithSingleSegment(true),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(zstd.MinWindowSize<<7), zstd.WithZeroFrames(true))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
	buffers     = sync.Pool{New: func() any { return new([]byte) }}
)

// MaxPackedBytes bounds what [Pack] makes of so many bytes.
func MaxPackedBytes(valueBytes int) int { return valueBytes + valueBytes/256 + 64 }

// Pack compresses a value.
func Pack(value []byte) []byte {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = packer.EncodeAll(value, (*buffer)[:0])
	return slices.Clone(*buffer)
}

// Unpack passes a value of at most limit bytes to use, which must not keep it.
func Unpack(packed []byte, limit int, use func(value []byte) error) error {
	var header zstd.Header
	if header.Decode(packed) != nil || !header.HasFCS || header.FrameContentSize > uint64(limit) {
		return ErrNotPacked
	}
	const slack = 64 // lets the decoder copy in whole words
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], int(header.FrameContentSize)+slack)
	value, err := unpacker.DecodeAll(packed, *buffer)
	if err != nil || uint64(len(value)) != header.FrameContentSize {
		return ErrNotPacked
	}
	return use(value)
}
