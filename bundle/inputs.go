package bundle

import (
	"archive/zip"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
)

// maxInflatedBytes bounds the compressed inputs of a repacked archive, which must be held in memory to be read in parts.
const maxInflatedBytes = contract.MaxWholeInputBytes

// copyBytes is large enough that system calls cost little beside hashing.
const copyBytes = 256 << 10

// partsOf lists the files that hold an input, whose bytes are theirs joined.
func partsOf(folder string, input contract.Input, index *inputs.Index) []Part {
	if input.Kind == contract.Kept {
		return nil
	} else if input.Kind != contract.Folder {
		return []Part{{folder + inputsFolder + input.Name, input.Size}}
	}
	parts := make([]Part, len(index.Files))
	for i, file := range index.Files {
		parts[i] = Part{folder + inputsFolder + input.Name + "/" + file.Path, file.Size}
	}
	return parts
}

// inputs writes each input's index, if it has one, and its files.
func (w *writer) inputs(folder string, of Source) {
	for i, input := range of.Contract.Inputs {
		holder, isShared := w.holders[input]
		switch {
		case w.err != nil, isShared && holder != folder:
		case input.Kind == contract.Whole:
			w.blob(folder+inputsFolder+input.Name, of, input.Hash)
		case input.Kind == contract.Kept:
			w.kept(folder, of, i)
		default:
			w.indexed(folder, of, i)
		}
	}
}

func (w *writer) indexed(folder string, of Source, i int) {
	input := of.Contract.Inputs[i]
	indexes, err := inputs.LoadIndexes([]contract.Input{input}, of.index)
	if err != nil {
		w.err = fmt.Errorf("exporting the inputs: %w", err)
		return
	}
	w.bytes(folder+indexesFolder+input.Name, indexes[0].Encode())
	joined := chunkReader{source: of, input: i, chunks: indexes[0].Chunks}
	ahead := joined
	for _, part := range partsOf(folder, input, indexes[0]) {
		w.file(part.Name, func(body io.Writer) error { return ahead.copyTo(body, part.Size) }, func(body io.Writer) error { return joined.copyTo(body, part.Size) })
	}
}

// A chunkReader reads an input's chunks in order, and checks each.
type chunkReader struct {
	source Source
	input  int
	chunks []inputs.Chunk
	unread []byte
}

func (r *chunkReader) copyTo(w io.Writer, size uint64) (err error) {
	for size > 0 {
		if len(r.unread) == 0 {
			if r.unread, err = r.source.Chunk(r.input, r.chunks[0]); err != nil {
				return err
			}
			if uint64(len(r.unread)) != r.chunks[0].Size || contract.HashOf(r.unread) != r.chunks[0].Hash {
				return errors.New("a chunk does not have its hash")
			}
			r.chunks = r.chunks[1:]
		}
		n := min(size, uint64(len(r.unread)))
		if _, err := w.Write(r.unread[:n]); err != nil {
			return err
		}
		r.unread, size = r.unread[n:], size-n
	}
	return nil
}

// checkInputs checks every index and input, and adds their parts to known.
func (r *Recipe) checkInputs(known map[string]bool) (err error) {
	own := slices.Clone(r.Contract.Inputs)
	for i := range r.borrowed {
		own[i].Kind = contract.Kept // which has no index to load
	}
	r.indexes, err = inputs.LoadIndexes(own, func(input contract.Input) ([]byte, error) {
		known[r.Folder+indexesFolder+input.Name] = true
		return r.archive.load(r.Folder+indexesFolder+input.Name, inputs.MaxIndexBytes, input.Hash)
	})
	if invalid, ok := errors.AsType[*inputs.IndexError](err); ok {
		return refuse(r.Folder+indexesFolder+invalid.Input, "is invalid: %w", invalid.Err)
	} else if err != nil {
		return err
	}
	buffer := make([]byte, copyBytes)
	for i, input := range r.Contract.Inputs {
		if held := r.borrowed[i]; held != nil {
			r.indexes[i] = held.by.indexes[held.input]
			continue
		}
		checker := &chunkChecker{chunks: r.indexes[i].Chunks, hasher: sha256.New()}
		for _, part := range partsOf(r.Folder, input, r.indexes[i]) {
			known[part.Name] = true
			if file := r.archive.byName[part.Name]; file != nil && file.UncompressedSize64 != part.Size {
				return refuse(part.Name, "was altered: it has %d bytes, not %d", file.UncompressedSize64, part.Size)
			}
			err := r.archive.use(part.Name, part.Size, func(body io.Reader, _ uint64) error {
				if _, err := io.CopyBuffer(checker, body, buffer); err != nil {
					return err
				}
				return checker.endChunk() // an empty input that is whole has a hash too
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// A chunkChecker is written an input's bytes, and fails at the end of the first chunk that is wrong.
type chunkChecker struct {
	chunks  []inputs.Chunk
	hasher  hash.Hash
	written uint64
}

func (c *chunkChecker) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(uint64(len(rest)), c.chunks[0].End()-c.written)
		c.hasher.Write(rest[:n])
		c.written, rest = c.written+n, rest[n:]
		if err := c.endChunk(); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// endChunk checks the current chunk, if all of it has been written.
func (c *chunkChecker) endChunk() error {
	if len(c.chunks) == 0 || c.written < c.chunks[0].End() {
		return nil
	}
	chunk, got := c.chunks[0], contract.Hash(c.hasher.Sum(nil))
	if got != chunk.Hash {
		return fmt.Errorf("the hash of the input's bytes from %d to %d is %.12s…, not %.12s…", chunk.Offset, chunk.End(), got, chunk.Hash)
	}
	c.chunks = c.chunks[1:]
	c.hasher.Reset()
	return nil
}

// LocalInputs returns the inputs, to be read in place for as long as the export is open. No file of a kept one can be opened.
func (r *Recipe) LocalInputs() (*inputs.Local, error) { return r.RemadeInputs(neverRemake) }

// RemadeInputs is [Recipe.LocalInputs] for a caller that can make kept files again.
func (r *Recipe) RemadeInputs(remake RemakeFunc) (*inputs.Local, error) {
	local := &inputs.Local{Inputs: r.Contract.Inputs, Indexes: r.indexes}
	room := uint64(maxInflatedBytes)
	for i, input := range r.Contract.Inputs {
		var content *inputs.Content
		var err error
		switch held := r.borrowed[i]; {
		case input.Kind == contract.Kept:
			content, err = r.keptContent(i, remake)
		case held == nil:
			content, err = r.content(i, &room)
		case held.content == nil:
			held.content, err = held.by.content(held.input, &room)
			fallthrough
		default:
			content = held.content
		}
		if err != nil {
			return nil, err
		}
		local.Contents = append(local.Contents, content)
	}
	return local, nil
}

// content returns an input that the job holds. What must be unpacked into memory is taken from room.
func (r *Recipe) content(i int, room *uint64) (*inputs.Content, error) {
	input := r.Contract.Inputs[i]
	var files []io.ReaderAt
	for _, part := range partsOf(r.Folder, input, r.indexes[i]) {
		if r.archive.byName[part.Name].Method != zip.Store {
			if part.Size > *room {
				return nil, fmt.Errorf("over %d GiB of the inputs are compressed: pack the archive again with no compression, as by zip -0", maxInflatedBytes>>30)
			}
			*room -= part.Size
		}
		file, err := r.archive.readerAt(part.Name)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	read := func(file int, p []byte, offset int64) error {
		if n, err := files[file].ReadAt(p, offset); n < len(p) {
			return err
		}
		return nil
	}
	if input.Kind == contract.Folder {
		return inputs.NewFolder(r.indexes[i].Files, read), nil
	}
	return inputs.NewFile(input.Size, read), nil
}

// Inputs returns every input by name, in memory. It refuses a folder.
func (r *Recipe) Inputs() (map[string][]byte, error) {
	local, err := r.LocalInputs()
	if err != nil {
		return nil, err
	}
	return local.Load()
}
