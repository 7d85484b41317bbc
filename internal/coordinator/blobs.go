package coordinator

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// uploadWindow is how many of one upload's chunks are on their way to disk at once.
const uploadWindow = 4

// NewID returns a random id for a job or an upload. It is never zero.
func NewID() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return max(binary.BigEndian.Uint64(random[:]), 1)
}

// PutBlob stores all of r on a majority of disks, and makes holder one of its holders.
func (c *Coordinator) PutBlob(ctx context.Context, holder string, r io.Reader) (hash contract.Hash, size uint64, err error) {
	upload, hasher, buffer := NewID(), sha256.New(), make([]byte, ledger.PartBytes+bytes.MinRead)
	var underWay []<-chan ledger.Outcome
	for {
		// Not ReadFull, which cannot tell a short last chunk from a body that was cut off.
		data, err := readChunk(r, buffer)
		if err != nil {
			return hash, 0, err
		}
		if len(data) == 0 {
			break
		}
		hasher.Write(data)
		chunk := &schema.Chunk{Upload: upload, Offset: size, Data: data}
		underWay = append(underWay, c.propose(&schema.Command{Op: &schema.Command_Chunk{Chunk: chunk}}))
		size += uint64(len(data))
		if len(underWay) == uploadWindow {
			if _, err := awaitOutcome(ctx, underWay[0]); err != nil {
				return hash, 0, err
			}
			underWay = underWay[1:]
		}
	}
	for _, done := range underWay {
		if _, err := awaitOutcome(ctx, done); err != nil {
			return hash, 0, err
		}
	}
	hasher.Sum(hash[:0])
	blob := &schema.Blob{Hash: hash[:], Size: size, Upload: upload}
	_, err = c.Do(ctx, &schema.Command{Actor: holder, Op: &schema.Command_AddBlob{AddBlob: blob}})
	return hash, size, err
}

func readChunk(r io.Reader, buffer []byte) ([]byte, error) {
	chunk := bytes.NewBuffer(buffer[:0])
	_, err := chunk.ReadFrom(io.LimitReader(r, ledger.PartBytes))
	return chunk.Bytes(), err
}

// OpenBlob returns a kernel, input or report, or [replica.ErrNotFound].
func (c *Coordinator) OpenBlob(ctx context.Context, hash contract.Hash) (io.ReadSeeker, error) {
	var upload, size uint64
	err := c.Read(ctx, func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		blob := l.Blob(hash)
		if blob == nil {
			return fmt.Errorf("blob %s: %w", hash, replica.ErrNotFound)
		}
		upload, size = blob.Upload, blob.Size
		return nil
	})
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(&chunkReader{store: c.host.Store(), upload: upload}, 0, int64(size)), nil
}

// A chunkReader keeps the last chunk that it read, so it is not safe for concurrent use.
type chunkReader struct {
	store  replica.Reader
	upload uint64
	start  int64
	chunk  []byte
}

func (r *chunkReader) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		if start := at - at%ledger.PartBytes; r.chunk == nil || start != r.start {
			if r.chunk, err = r.store.Get(ledger.ChunkKey(r.upload, uint64(start))); err != nil {
				return n, err
			}
			r.start = start
		}
		if at-r.start >= int64(len(r.chunk)) {
			return n, io.ErrUnexpectedEOF
		}
		n += copy(p[n:], r.chunk[at-r.start:])
	}
	return n, nil
}
