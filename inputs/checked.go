package inputs

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/contract"
)

// A chunk's first reader checks its SHA-256, and notes a quick keyed hash of each of its
// pages. Later readers read and check only the pages that they want. So every byte that a
// shard gets has been checked since it last left the disk, which may rot or be written to.
// Yet a small read of a large input stays cheap, and the only large cache is the system's.
const (
	pageBytes = 16 << 10
	// bufferBytes is the most that is read at once. It stays in a core's own cache.
	bufferBytes = 16 * pageBytes
	// residentBytes of a set's chunks stay in memory: the first to be read. Most jobs have less.
	residentBytes = 32 << 20

	// A shard that has read n bytes in order is expected to read n/aheadShare more, up to
	// maxAheadBytes. So at most that share is fetched for nothing.
	aheadShare    = 8
	maxAheadBytes = 8 << 20
)

var errWrongBytes = errors.New("it changed while it was being read")

// Source is where a [Set] finds chunks. Its bytes are not trusted. It is safe for concurrent use.
type Source interface {
	// ReadChunk fills p from a place within a chunk.
	ReadChunk(ctx context.Context, input int, chunk Chunk, p []byte, within uint64) error
	// Expect names chunks that will probably be read soon. It returns at once.
	Expect(ctx context.Context, chunks []Chunk)
	// Discard says that the source's copy of a chunk is wrong. The chunk is then read once more.
	Discard(chunk Chunk)
}

// NewSet returns the inputs that the indexes describe. It reads nothing until a shard does.
func NewSet(inputs []contract.Input, indexes []*Index, source Source) Set {
	s := &checkedSet{inputs: inputs, indexes: indexes, source: source, seed: maphash.MakeSeed()}
	for _, index := range indexes {
		s.checked = append(s.checked, make([]atomic.Pointer[checked], len(index.Chunks)))
	}
	return s
}

type checkedSet struct {
	inputs   []contract.Input
	indexes  []*Index
	source   Source
	seed     maphash.Seed
	checked  [][]atomic.Pointer[checked] // for each chunk of each input
	resident atomic.Int64
}

// checked is what is kept of a chunk that had its hash: its bytes, or else its pages' hashes.
type checked struct {
	data  []byte
	pages []uint64
}

func (s *checkedSet) Files(input int) []File { return s.indexes[input].Files }

func (s *checkedSet) NewReader() Reader { return &checkedReader{set: s} }

type checkedReader struct {
	set    *checkedSet
	buffer []byte

	// window is checked bytes of one input, from windowStart on.
	input       int
	window      []byte
	windowStart uint64

	// runs has the shard's latest run of reads in order, for each input.
	runs []run
}

// A run is the bytes from start to end, which a shard has read in order. The source expects all before ahead.
type run struct{ start, end, ahead uint64 }

func (r *checkedReader) Release() { clear(r.runs) }

func (r *checkedReader) ReadAt(ctx context.Context, input int, p []byte, offset uint64) error {
	if r.runs == nil {
		r.runs = make([]run, len(r.set.inputs))
	}
	current := &r.runs[input]
	if offset != current.end {
		*current = run{start: offset}
	}
	current.end = offset + uint64(len(p))
	for len(p) > 0 {
		if input != r.input || offset < r.windowStart || offset >= r.windowStart+uint64(len(r.window)) {
			if err := r.moveWindow(ctx, input, offset); err != nil {
				r.window = nil
				return fmt.Errorf("input %q, at byte %d: %w", r.set.inputs[input].Name, offset, err)
			}
		}
		n := copy(p, r.window[offset-r.windowStart:])
		p, offset = p[n:], offset+uint64(n)
	}
	return nil
}

func (r *checkedReader) moveWindow(ctx context.Context, input int, offset uint64) error {
	chunks := r.set.indexes[input].Chunks
	number := chunkAt(chunks, offset)
	r.readAhead(ctx, input, chunks[number])
	err := r.load(ctx, input, number, offset)
	if errors.Is(err, errWrongBytes) {
		r.set.source.Discard(chunks[number])
		err = r.load(ctx, input, number, offset)
	}
	return err
}

// chunkAt returns the number of the chunk that holds a byte, or the number of chunks.
func chunkAt(chunks []Chunk, offset uint64) int {
	return sort.Search(len(chunks), func(i int) bool { return chunks[i].End() > offset })
}

// readAhead tells the source what will follow the chunk: the rest of this read, and the chunks that lie wholly within a guess.
func (r *checkedReader) readAhead(ctx context.Context, input int, chunk Chunk) {
	chunks, current := r.set.indexes[input].Chunks, &r.runs[input]
	guess := current.end + (current.end-current.start)/aheadShare
	first := chunkAt(chunks, max(current.ahead, chunk.End()))
	end := min(max(chunkAt(chunks, current.end-1)+1, chunkAt(chunks, guess)), chunkAt(chunks, chunk.End()+maxAheadBytes))
	if first < end {
		current.ahead = chunks[end-1].End()
		r.set.source.Expect(ctx, chunks[first:end])
	}
}

func (r *checkedReader) load(ctx context.Context, input, number int, offset uint64) (err error) {
	s := r.set
	chunk, known := s.indexes[input].Chunks[number], s.checked[input][number].Load()
	if known == nil {
		if known, err = r.check(ctx, input, chunk); err != nil {
			return err
		}
		if s.checked[input][number].CompareAndSwap(nil, known) {
			s.resident.Add(int64(len(known.data)))
		}
	}
	if r.input = input; known.data != nil {
		r.window, r.windowStart = known.data, chunk.Offset
		return nil
	}
	// The longer the run, the more is read at once.
	within, current := offset-chunk.Offset, r.runs[input]
	first, pages := within/pageBytes, (within%pageBytes+current.end-current.start+pageBytes-1)/pageBytes
	r.window = r.scratch(min(pages*pageBytes, chunk.Size-first*pageBytes))
	r.windowStart = chunk.Offset + first*pageBytes
	if err := s.source.ReadChunk(ctx, input, chunk, r.window, first*pageBytes); err != nil {
		return err
	}
	var sums [bufferBytes / pageBytes]uint64
	if got := s.hashPages(sums[:0], r.window); !slices.Equal(got, known.pages[first:][:len(got)]) {
		return errWrongBytes
	}
	return nil
}

// check reads all of a chunk, which for a whole input may be gigabytes.
func (r *checkedReader) check(ctx context.Context, input int, chunk Chunk) (*checked, error) {
	s, hasher, known := r.set, sha256.New(), new(checked)
	if uint64(s.resident.Load())+chunk.Size <= residentBytes {
		known.data = make([]byte, 0, chunk.Size)
	}
	for within := uint64(0); within < chunk.Size; within += bufferBytes {
		piece := r.scratch(chunk.Size - within)
		if err := s.source.ReadChunk(ctx, input, chunk, piece, within); err != nil {
			return nil, err
		}
		if hasher.Write(piece); known.data != nil {
			known.data = append(known.data, piece...)
		} else {
			known.pages = s.hashPages(known.pages, piece)
		}
	}
	if contract.Hash(hasher.Sum(nil)) != chunk.Hash {
		return nil, errWrongBytes
	}
	return known, nil
}

// scratch returns up to size bytes of the reader's buffer.
func (r *checkedReader) scratch(size uint64) []byte {
	if r.buffer == nil {
		r.buffer = make([]byte, bufferBytes)
	}
	return r.buffer[:min(size, bufferBytes)]
}

func (s *checkedSet) hashPages(sums []uint64, data []byte) []uint64 {
	for page := range slices.Chunk(data, pageBytes) {
		sums = append(sums, maphash.Bytes(s.seed, page))
	}
	return sums
}
