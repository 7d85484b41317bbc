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
	// bufferBytes is the most that is read at once. It holds nearly any chunk, since each read may cross to another process.
	bufferBytes = 32 * pageBytes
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
	// ReadListing returns one of a kept input's listings.
	ReadListing(ctx context.Context, input int, number uint64) ([]byte, error)
	// Expect names chunks that will probably be read soon. It returns at once.
	Expect(ctx context.Context, input int, chunks []Chunk)
	// Discard says that the source's copy of a chunk is wrong. The chunk is then read once more.
	Discard(ctx context.Context, input int, chunk Chunk)
}

// Set is a job's inputs as its shards see them, numbered in the contract's order. It is safe for concurrent use.
type Set struct {
	Inputs  []contract.Input
	Indexes []*Index
	Source  Source
	// Prove, if set, must pass each kept file that a shard opens, before the shard learns even its size.
	Prove func(ctx context.Context, input int, file uint64) error

	seed     maphash.Seed
	checked  [][]atomic.Pointer[checked] // for each chunk of each input
	resident atomic.Int64
	listings []atomic.Pointer[listed] // empty unless an input is kept
}

// NewSet returns the inputs that the indexes describe. It reads nothing until a shard does.
func NewSet(inputs []contract.Input, indexes []*Index, source Source) *Set {
	s := &Set{Inputs: inputs, Indexes: indexes, Source: source, seed: maphash.MakeSeed()}
	for _, index := range indexes {
		s.checked = append(s.checked, make([]atomic.Pointer[checked], len(index.Chunks)))
	}
	if slices.ContainsFunc(inputs, func(input contract.Input) bool { return input.Kind == contract.Kept }) {
		s.listings = make([]atomic.Pointer[listed], recentListings)
	}
	return s
}

// checked is what is kept of a chunk that had its hash: its bytes, or else its pages' hashes.
type checked struct {
	data  []byte
	pages []uint64
}

// Reader serves one shard at a time.
type Reader struct {
	set *Set
	// windows serve the few inputs that a shard reads side by side.
	windows [4]window
	// runs has the shard's latest run of reads in order, for each input.
	runs []run
}

// A window is checked bytes of one input, from start on. They are a resident chunk, or in its buffer.
type window struct {
	input        int
	start        uint64
	data, buffer []byte
}

// A run is the bytes from start to end, which a shard has read in order. The source expects all before ahead.
type run struct{ start, end, ahead uint64 }

// NewReader returns a reader for one slot.
func (s *Set) NewReader() *Reader { return &Reader{set: s, runs: make([]run, len(s.Inputs))} }

// Release ends a shard. The reader may then serve another.
func (r *Reader) Release() { clear(r.runs) }

// ReadAt fills p with an input's true bytes from offset on, which must all be inside it.
// An error says something about this machine, and nothing about the shard.
func (r *Reader) ReadAt(ctx context.Context, input int, p []byte, offset uint64) error {
	current, w := &r.runs[input], &r.windows[input%len(r.windows)]
	if offset != current.end {
		*current = run{start: offset}
	}
	current.end = offset + uint64(len(p))
	for len(p) > 0 {
		if input != w.input || offset < w.start || offset >= w.start+uint64(len(w.data)) {
			w.input = input
			if err := r.move(ctx, w, offset); err != nil {
				w.data = nil
				return r.set.ErrorAt(input, offset, err)
			}
		}
		n := copy(p, w.data[offset-w.start:])
		p, offset = p[n:], offset+uint64(n)
	}
	return nil
}

// ErrorAt adds the place of a read to its error, unless that is nil.
func (s *Set) ErrorAt(input int, offset uint64, err error) error {
	switch of := s.Inputs[input]; {
	case err == nil:
		return nil
	case of.Kind == contract.Kept:
		return fmt.Errorf("input %q, file %d: %w", of.Name, offset/keptStride, err)
	default:
		return fmt.Errorf("input %q, at byte %d: %w", of.Name, offset, err)
	}
}

func (r *Reader) move(ctx context.Context, w *window, offset uint64) error {
	chunk, place, err := r.locate(ctx, w.input, offset)
	if err != nil {
		return err
	}
	if err = r.load(ctx, w, chunk, place, offset); errors.Is(err, errWrongBytes) {
		r.set.Source.Discard(ctx, w.input, chunk)
		err = r.load(ctx, w, chunk, place, offset)
	}
	return err
}

// locate returns the chunk that holds a byte, and the place for what is known of it.
func (r *Reader) locate(ctx context.Context, input int, offset uint64) (Chunk, *atomic.Pointer[checked], error) {
	if r.set.Inputs[input].Kind == contract.Kept {
		return r.set.keptChunk(ctx, input, offset/keptStride)
	}
	chunks := r.set.Indexes[input].Chunks
	number := chunkAt(chunks, offset)
	r.readAhead(ctx, input, chunks[number])
	return chunks[number], &r.set.checked[input][number], nil
}

// chunkAt returns the number of the chunk that holds a byte, or the number of chunks.
func chunkAt(chunks []Chunk, offset uint64) int {
	return sort.Search(len(chunks), func(i int) bool { return chunks[i].End() > offset })
}

// ChunksOf returns the chunks that hold some bytes of an input. There must be at least one byte, and all inside it.
func (x *Index) ChunksOf(offset, length uint64) []Chunk {
	return x.Chunks[chunkAt(x.Chunks, offset) : chunkAt(x.Chunks, offset+length-1)+1]
}

// readAhead tells the source what will follow the chunk: the rest of this read, and the chunks that lie wholly within a guess.
func (r *Reader) readAhead(ctx context.Context, input int, chunk Chunk) {
	chunks, current := r.set.Indexes[input].Chunks, &r.runs[input]
	guess := current.end + (current.end-current.start)/aheadShare
	first := chunkAt(chunks, max(current.ahead, chunk.End()))
	end := min(max(chunkAt(chunks, current.end-1)+1, chunkAt(chunks, guess)), chunkAt(chunks, chunk.End()+maxAheadBytes))
	if first < end {
		current.ahead = chunks[end-1].End()
		r.set.Source.Expect(ctx, input, chunks[first:end])
	}
}

func (r *Reader) load(ctx context.Context, w *window, chunk Chunk, place *atomic.Pointer[checked], offset uint64) (err error) {
	s, input := r.set, w.input
	known := place.Load()
	if known == nil {
		if known, err = s.check(ctx, w, chunk); err != nil {
			return err
		}
		if place.CompareAndSwap(nil, known) {
			s.resident.Add(int64(len(known.data)))
		}
		if known.data == nil && chunk.Size <= bufferBytes { // the check has left all of it there
			w.data, w.start = w.buffer[:chunk.Size], chunk.Offset
			return nil
		}
	}
	if known.data != nil {
		w.data, w.start = known.data, chunk.Offset
		return nil
	}
	// The longer the run, the more is read at once.
	within, current := offset-chunk.Offset, r.runs[input]
	first, pages := within/pageBytes, (within%pageBytes+current.end-current.start+pageBytes-1)/pageBytes
	w.data = w.scratch(min(pages*pageBytes, chunk.Size-first*pageBytes))
	w.start = chunk.Offset + first*pageBytes
	if err := s.Source.ReadChunk(ctx, input, chunk, w.data, first*pageBytes); err != nil {
		return err
	}
	var sums [bufferBytes / pageBytes]uint64
	if got := s.hashPages(sums[:0], w.data); !slices.Equal(got, known.pages[first:][:len(got)]) {
		return errWrongBytes
	}
	return nil
}

// check reads all of a chunk, which for a whole input may be gigabytes.
func (s *Set) check(ctx context.Context, w *window, chunk Chunk) (*checked, error) {
	hasher, known := sha256.New(), new(checked)
	// Most kept files are read by one shard.
	if uint64(s.resident.Load())+chunk.Size <= residentBytes && s.Inputs[w.input].Kind != contract.Kept {
		known.data = make([]byte, 0, chunk.Size)
	}
	for within := uint64(0); within < chunk.Size; within += bufferBytes {
		piece := w.scratch(chunk.Size - within)
		if err := s.Source.ReadChunk(ctx, w.input, chunk, piece, within); err != nil {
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

// scratch returns up to size bytes of the window's buffer.
func (w *window) scratch(size uint64) []byte {
	if w.buffer == nil {
		w.buffer = make([]byte, bufferBytes)
	}
	return w.buffer[:min(size, bufferBytes)]
}

func (s *Set) hashPages(sums []uint64, data []byte) []uint64 {
	for page := range slices.Chunk(data, pageBytes) {
		sums = append(sums, maphash.Bytes(s.seed, page))
	}
	return sums
}

type waitKey struct{}

// OnWait returns a context under which hook hears when a read starts and stops
// waiting for the network. The hooks that ctx already has hear it too.
func OnWait(ctx context.Context, hook func(waiting bool)) context.Context {
	return context.WithValue(ctx, waitKey{}, func(waiting bool) {
		hook(waiting)
		SetWaiting(ctx, waiting)
	})
}

// SetWaiting tells the hooks of [OnWait]. A [Source] calls it before and after it waits.
func SetWaiting(ctx context.Context, waiting bool) {
	if hook, ok := ctx.Value(waitKey{}).(func(bool)); ok {
		hook(waiting)
	}
}
