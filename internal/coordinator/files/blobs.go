// Package files stores what analysts upload: kernels, inputs and reports.
//
// A file comes in chunks, which are put on disks several at a time, as a [Pack]. A blob is a whole
// file, and lists its chunks. The ledger says which chunk is where, and who has uploaded it.
package files

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A Store is a pool's files, as its leader has them.
type Store struct {
	Node *coordinator.Coordinator
	// Origin, if set, goes with the commands of an upload.
	Origin *schema.Origin
	// CheckRoom, if set, may refuse each pack by its size.
	CheckRoom func(bytes uint64) error
}

// partsInPack is how many megabytes of a streamed upload are stored at once.
const partsInPack = 8

// PutBlob stores all of r on a majority of disks, and makes holder one of its holders.
func (s Store) PutBlob(ctx context.Context, holder string, r io.Reader) (hash contract.Hash, size uint64, err error) {
	var upload contract.Hash
	rand.Read(upload[:])
	blob, hasher, buffer, pack := new(schema.Blob), sha256.New(), make([]byte, ledger.PartBytes+bytes.MinRead), NewPack(upload, 0)
	for ended := false; !ended; {
		data, err := readChunk(r, buffer)
		if err != nil {
			return hash, 0, err
		}
		ended = len(data) == 0
		if !ended {
			hasher.Write(data)
			blob.Size += uint64(len(data))
			_ = pack.ReadChunk(bytes.NewReader(data), len(data)) // the bytes are all there
		}
		if pack.chunks == partsInPack || ended && pack.chunks > 0 {
			extent, err := s.PutPack(ctx, holder, pack)
			if err != nil {
				return hash, 0, err
			}
			blob.Extents, pack = append(blob.Extents, extent), NewPack(upload, 0)
		}
	}
	blob.Hash = hasher.Sum(hash[:0])
	return hash, blob.Size, s.addBlob(ctx, holder, blob)
}

// addBlob leaves a file that is sound in a bucket where it is, since a pool on earlier copies of its disks knows no other place.
func (s Store) addBlob(ctx context.Context, holder string, blob *schema.Blob) error {
	err := s.Node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		blob.KeepsCopy = s.Node.Objects().Bucket != nil && s.Held(l, holder, contract.Hash(blob.Hash)) != nil
		return nil
	})
	if err == nil {
		_, err = s.Node.Do(ctx, &schema.Command{Actor: holder, Origin: s.Origin, Op: &schema.Command_AddBlob{AddBlob: blob}})
	}
	return err
}

// readChunk is not ReadFull, which cannot tell a short last chunk from a body that was cut off.
func readChunk(r io.Reader, buffer []byte) ([]byte, error) {
	chunk := bytes.NewBuffer(buffer[:0])
	_, err := chunk.ReadFrom(io.LimitReader(r, ledger.PartBytes))
	return chunk.Bytes(), err
}

// OpenBlob returns a kernel, input or report, or [replica.ErrNotFound].
func (s Store) OpenBlob(ctx context.Context, hash contract.Hash) (io.ReadSeeker, error) {
	var upload, size uint64
	var places []ledger.Place
	err := s.Node.Read(ctx, func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		blob := l.Blob(hash)
		if blob == nil {
			return fmt.Errorf("blob %s: %w", hash, replica.ErrNotFound)
		}
		upload, size = blob.Upload, blob.Size
		places, _ = l.PlacesOf(blob.Extents) // a blob keeps its packs
		return nil
	})
	if err != nil {
		return nil, err
	}
	if upload == 0 {
		return s.openPlaces(ctx, places), nil
	}
	logged := &chunkReader{load: func(offset int64) (int64, []byte, error) {
		start := offset - offset%ledger.PartBytes
		chunk, err := s.Node.Replica().Store().Get(ledger.ChunkKey(upload, uint64(start)))
		return start, chunk, err
	}}
	return io.NewSectionReader(logged, 0, int64(size)), nil
}

// A chunkReader keeps the last chunk that it read, so it is not safe for concurrent use.
type chunkReader struct {
	// load returns the chunk that holds a byte, and where it starts.
	load  func(offset int64) (start int64, chunk []byte, err error)
	start int64
	chunk []byte
}

func (r *chunkReader) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		if at < r.start || at-r.start >= int64(len(r.chunk)) {
			if r.start, r.chunk, err = r.load(at); err != nil {
				return n, err
			} else if at-r.start >= int64(len(r.chunk)) {
				return n, io.ErrUnexpectedEOF
			}
		}
		n += copy(p[n:], r.chunk[at-r.start:])
	}
	return n, nil
}

// Supply gives an export its kernel, inputs and sources. keptBy is as in the job's order.
func (s Store) Supply(ctx context.Context, source *bundle.Source, keptBy ...uint64) {
	s.supplySources(ctx, source, slices.Clone(keptBy))
	source.Blob = func(hash contract.Hash) (io.ReadCloser, error) {
		blob, err := s.OpenBlob(ctx, hash)
		return io.NopCloser(blob), err
	}
	source.Chunk = func(_ int, chunk inputs.Chunk) ([]byte, error) { return s.ReadChunk(ctx, chunk.Hash) }
}

// Held returns a file only if the analyst has uploaded it. Otherwise a hash would fetch
// another's data, or show that they have it. One that the pool has lost must be uploaded again.
func (s Store) Held(l *ledger.Ledger, analyst string, hash contract.Hash) *schema.Blob {
	if blob := l.Blob(hash); slices.Contains(blob.GetHolders(), analyst) && !l.BlobIsLost(blob, s.IsLost) {
		return blob
	}
	return nil
}
