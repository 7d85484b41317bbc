package inputs

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/memo"
)

// Each file of a kept input is one chunk. So that an offset alone finds it, the files lie
// equally far apart in their input's run of bytes, with gaps between them.
const keptStride = contract.MaxFileBytes

// KeptFile returns the index of the file that a kept input's chunk is.
func (c Chunk) KeptFile() uint64 { return c.Offset / keptStride }

// recentListings is how many a set keeps, at 3 KiB each.
const recentListings = 1024

// A listed is a listing that has been checked.
type listed struct {
	input   int
	number  uint64
	digests []contract.Digest
	checked [ListingFiles]atomic.Pointer[checked]
}

// keptChunk returns one of a kept input's files, and the place for what is known of its bytes.
func (s *Set) keptChunk(ctx context.Context, input int, file uint64) (Chunk, *atomic.Pointer[checked], error) {
	const apart = 61 // so that inputs which are read side by side do not share a place
	number := file / ListingFiles
	place := &s.listings[(number+apart*uint64(input))%recentListings]
	l := place.Load()
	if l == nil || l.input != input || l.number != number {
		encoded, err := s.Source.ReadListing(ctx, input, number)
		if err != nil {
			return Chunk{}, nil, err
		}
		l = &listed{input: input, number: number}
		if l.digests, err = CheckListing(s.Inputs[input], number, encoded); err != nil {
			return Chunk{}, nil, err
		}
		place.Store(l)
	}
	d := l.digests[file%ListingFiles]
	return Chunk{d.Hash, file * keptStride, d.Size}, &l.checked[file%ListingFiles], nil
}

// OpenKept returns where one of a kept input's files lies, for [Reader.ReadAt]. The input must have that file.
func (r *Reader) OpenKept(ctx context.Context, input int, file uint64) (Chunk, error) {
	chunk, _, err := r.set.keptChunk(ctx, input, file)
	if err != nil || r.set.Prove == nil {
		return chunk, r.set.ErrorAt(input, file*keptStride, err)
	}
	return chunk, r.set.Prove(ctx, input, file)
}

func (l *Local) prove(ctx context.Context, s *Set, input int, file uint64) error {
	chunk, _, err := s.keptChunk(ctx, input, file)
	if content := l.Contents[input]; err == nil && content.needsProof() {
		err = content.kept.Prove(ctx, file, contract.Digest{Hash: chunk.Hash, Size: chunk.Size})
	}
	return s.ErrorAt(input, file*keptStride, err)
}

func (c *Content) needsProof() bool { return c.kept != nil && c.kept.Prove != nil }

// ChunkAt returns the chunk that holds one of an input's bytes, or an error if there is no such byte.
func (s *Set) ChunkAt(ctx context.Context, input int, offset uint64) (chunk Chunk, err error) {
	switch of := s.Inputs[input]; {
	case of.Kind != contract.Kept && offset < of.Size:
		chunk = s.Indexes[input].ChunksOf(offset, 1)[0]
	case offset/keptStride < of.Source.Shards:
		chunk, _, err = s.keptChunk(ctx, input, offset/keptStride)
	}
	if err == nil && offset >= chunk.End() {
		err = fmt.Errorf("input %q has no byte %d", s.Inputs[input].Name, offset)
	}
	return chunk, err
}

// Kept says where this machine finds the files that an earlier job kept. Nothing that it returns is trusted.
type Kept struct {
	Listing func(ctx context.Context, number uint64) ([]byte, error)
	Read    KeptReadFunc
	// Prove, if set, must pass each file that a shard opens, before the shard learns even its size.
	Prove func(ctx context.Context, file uint64, want contract.Digest) error
	// Discard, if set, hears that what Read gave of a file was wrong.
	Discard func(file uint64)
}

// A KeptReadFunc fills p from a place within one kept file.
type KeptReadFunc func(ctx context.Context, file uint64, p []byte, within uint64) error

// NewKept returns the content of a kept input, whose name does not matter.
func NewKept(input contract.Input, files Kept) *Content {
	return &Content{size: input.Size, kept: &files, keptAs: input}
}

// KeptInput returns a contract's entry for the files that a job kept as one output, given their digest.
func KeptInput(source *contract.Contract, output string, all contract.Digest) contract.Input {
	return contract.Input{Hash: all.Hash, Size: all.Size, Kind: contract.Kept, Source: contract.Source{Contract: source.Hash(), Output: output, Shards: source.Shards}}
}

// recentFileBytes bounds the files that [wholeFiles] keeps.
const recentFileBytes = 256 << 20

// wholeFiles reads from files that come whole, and keeps the latest in memory.
func wholeFiles(fetch func(ctx context.Context, file uint64) ([]byte, error)) KeptReadFunc {
	recent := memo.OfBytes[uint64](recentFileBytes)
	return func(ctx context.Context, file uint64, p []byte, within uint64) error {
		SetWaiting(ctx, true)
		defer SetWaiting(ctx, false)
		data, err := recent.Get(ctx, file, func() ([]byte, error) { return fetch(ctx, file) })
		clear(p[copy(p, data[min(within, uint64(len(data))):]):])
		return err
	}
}

// A KeptFolder is the path of a folder that has each of an output's files under its index.
type KeptFolder string

// Path returns where one of the files is.
func (f KeptFolder) Path(file uint64) string {
	return filepath.Join(string(f), strconv.FormatUint(file, 10))
}

// Read is a [KeptReadFunc].
func (f KeptFolder) Read(_ context.Context, file uint64, p []byte, within uint64) error {
	return readFile(f.Path(file), p, int64(within))
}

// Digests is a [DigestsFunc].
func (f KeptFolder) Digests(ctx context.Context, start, end uint64) ([]contract.Digest, error) {
	return f.DigestsWithout(nil)(ctx, start, end)
}

// DigestsWithout is [KeptFolder.Digests] for a job with some failed shards, in order. They have no file, and count as empty ones.
func (f KeptFolder) DigestsWithout(failed []uint64) DigestsFunc {
	return func(ctx context.Context, start, end uint64) (digests []contract.Digest, err error) {
		for file := start; file < end && ctx.Err() == nil; file++ {
			d := contract.DigestOf(nil)
			if _, hasFailed := slices.BinarySearch(failed, file); !hasFailed {
				if d, err = digestOfFile(f.Path(file)); err != nil {
					return nil, err
				}
			}
			digests = append(digests, d)
		}
		return digests, ctx.Err()
	}
}

func digestOfFile(path string) (d contract.Digest, err error) {
	info, err := statInput(path)
	if err != nil {
		return d, err
	}
	file, err := os.Open(path)
	if err != nil {
		return d, err
	}
	defer file.Close()
	d.Size = uint64(info.Size())
	d.Hash, err = contract.CopyHashed(io.Discard, io.LimitReader(file, min(info.Size(), contract.MaxFileBytes)))
	return d, err
}

// ReadListing implements [Source].
func (l *Local) ReadListing(ctx context.Context, input int, number uint64) ([]byte, error) {
	if l.Contents[input].kept == nil {
		return nil, fmt.Errorf("the files of input %q are not on this machine", l.Inputs[input].Name)
	}
	SetWaiting(ctx, true)
	defer SetWaiting(ctx, false)
	return l.Contents[input].kept.Listing(ctx, number)
}

// Digests returns those of a kept input's files from start up to end, checked.
func (s *Set) Digests(ctx context.Context, input int, start, end uint64) (digests []contract.Digest, err error) {
	for file := start; file < end; file++ {
		chunk, _, err := s.keptChunk(ctx, input, file)
		if err != nil {
			return nil, err
		}
		digests = append(digests, contract.Digest{Hash: chunk.Hash, Size: chunk.Size})
	}
	return digests, nil
}
