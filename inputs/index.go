// Package inputs lets shards read a job's inputs in parts, and checks each part against the contract.
//
// An input is one run of bytes: a file, or a folder's files joined end to end.
// Its [Index] cuts that run into chunks, and lists their hashes. The contract
// has the hash of the index, so a chunk can be checked without any other.
//
// The files that an earlier job kept have no index. A [Tree] proves each by its place among their digests.
//
// [Describe] makes the indexes of files on this machine. [NewSet] serves shards
// from a [Source], which it does not trust. docs/spec.md defines the bytes.
package inputs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidepool-compute/tidepool/contract"
)

// Limits of the format.
const (
	// MaxChunkBytes bounds what a shard must fetch to read one byte.
	MaxChunkBytes = 1 << 20
	// MaxIndexBytes bounds a job's indexes together, which every agent keeps in memory. 100 GB take 16 MB.
	MaxIndexBytes = 64 << 20
	// MaxEntries bounds the files and folders inside a job's folders, for the same reason.
	MaxEntries = 1 << 18
	// MaxPathBytes bounds an input's name, a slash and a file's path, since the sandbox resolves no longer path.
	MaxPathBytes = 255
)

const indexMagic = "tidepool/2/index/"

// File is one of a folder's files. Its path has slashes, and starts inside the folder.
type File struct {
	Path string
	Size uint64
}

// Chunk is the Size bytes of an input that start at Offset.
type Chunk struct {
	Hash         contract.Hash
	Offset, Size uint64
}

// End returns the offset of the next chunk.
func (c Chunk) End() uint64 { return c.Offset + c.Size }

// HashesOf returns each chunk's hash.
func HashesOf(chunks []Chunk) []contract.Hash {
	hashes := make([]contract.Hash, len(chunks))
	for i, chunk := range chunks {
		hashes[i] = chunk.Hash
	}
	return hashes
}

// Index describes one input. A whole input has none of its own, so it is given one with a single chunk. A kept input's is empty.
type Index struct {
	// Files is empty unless the input is a folder. They are in the order of [ComparePaths].
	Files  []File
	Chunks []Chunk
}

// ComparePaths sorts paths as a walk meets them: name by name, and each name by its bytes.
func ComparePaths(a, b string) int {
	for a != "" && b != "" {
		var first, second string
		first, a, _ = strings.Cut(a, "/")
		second, b, _ = strings.Cut(b, "/")
		if first != second {
			return strings.Compare(first, second)
		}
	}
	return strings.Compare(a, b)
}

// Encode returns the index's only encoding, with numbers and texts as in a contract.
//
//	magic, count, { path, size }, count, { hash, size }
func (x *Index) Encode() []byte {
	e := contract.Encoder(indexMagic)
	e.Number(uint64(len(x.Files)))
	for _, file := range x.Files {
		e.Text(file.Path)
		e.Number(file.Size)
	}
	e.Number(uint64(len(x.Chunks)))
	for _, chunk := range x.Chunks {
		e.Hash(chunk.Hash)
		e.Number(chunk.Size)
	}
	return e
}

// IndexError says which input's index breaks a rule.
type IndexError struct {
	Input string
	Err   error
}

func (e *IndexError) Error() string { return fmt.Sprintf("input %q: %v", e.Input, e.Err) }
func (e *IndexError) Unwrap() error { return e.Err }

// LoadIndexes returns the index of each input. It calls load for those that are cut into
// chunks, and checks what that returns. Its error is load's, or an [*IndexError].
func LoadIndexes(inputs []contract.Input, load func(contract.Input) ([]byte, error)) ([]*Index, error) {
	indexes, room := make([]*Index, len(inputs)), room{MaxIndexBytes, MaxEntries}
	for i, input := range inputs {
		if input.Kind == contract.Whole {
			indexes[i] = &Index{Chunks: []Chunk{{Hash: input.Hash, Size: input.Size}}}
			continue
		} else if input.Kind == contract.Kept {
			indexes[i] = new(Index)
			continue
		}
		encoded, err := load(input)
		if err != nil {
			return nil, err
		}
		if indexes[i], err = decodeIndex(input, encoded, &room); err != nil {
			return nil, &IndexError{input.Name, err}
		}
	}
	return indexes, nil
}

// IndexedSize returns the size of the input that an index describes. It checks next to nothing.
func IndexedSize(encoded []byte) (size uint64, err error) {
	x, err := parseIndex(encoded)
	if err != nil {
		return 0, err
	}
	return x.size(), nil
}

func (x *Index) size() uint64 {
	if len(x.Chunks) == 0 {
		return 0
	}
	return x.Chunks[len(x.Chunks)-1].End()
}

// room is what a job's earlier indexes have left of its limits.
type room struct{ bytes, entries int }

func decodeIndex(input contract.Input, encoded []byte, left *room) (*Index, error) {
	if left.bytes -= len(encoded); left.bytes < 0 {
		return nil, fmt.Errorf("it takes the job's indexes past their limit of %d MiB", MaxIndexBytes>>20)
	}
	if contract.HashOf(encoded) != input.Hash {
		return nil, errors.New("its index does not have the contract's hash")
	}
	x, err := parseIndex(encoded)
	switch {
	case err != nil:
		return nil, err
	case x.size() != input.Size:
		return nil, fmt.Errorf("its chunks have %d bytes, not %d", x.size(), input.Size)
	case input.Kind == contract.Folder:
		return x, checkFiles(input, x.Files, left)
	case len(x.Files) > 0:
		return nil, errors.New("its index lists files, but it is no folder")
	}
	return x, nil
}

func parseIndex(encoded []byte) (*Index, error) {
	body, ok := bytes.CutPrefix(encoded, []byte(indexMagic))
	if !ok {
		return nil, errors.New("its index does not start as one")
	}
	d, x := contract.Decoder{Rest: body}, new(Index)
	for n := d.Number(); n > 0 && !d.Short && len(x.Files) <= MaxEntries; n-- {
		x.Files = append(x.Files, File{Path: d.Text(), Size: d.Number()})
	}
	if len(x.Files) > MaxEntries {
		return nil, errTooManyEntries
	}
	x.Chunks = make([]Chunk, 0, len(d.Rest)/(len(contract.Hash{})+binary.Size(uint64(0))))
	for n := d.Number(); n > 0 && !d.Short; n-- {
		chunk := Chunk{Hash: d.Hash(), Offset: x.size(), Size: d.Number()}
		if !d.Short && (chunk.Size < 1 || chunk.Size > MaxChunkBytes) {
			return nil, fmt.Errorf("it has a chunk of %d bytes", chunk.Size)
		}
		x.Chunks = append(x.Chunks, chunk)
	}
	if d.Short || len(d.Rest) > 0 {
		return nil, errors.New("its index is cut short, or has bytes after its end")
	}
	return x, nil
}

var errTooManyEntries = fmt.Errorf("it takes the job past its limit of %d files and folders", MaxEntries)

func checkFiles(input contract.Input, files []File, left *room) error {
	var previous []string
	unlisted := input.Size
	for i, file := range files {
		names := strings.Split(file.Path, "/")
		shared := 0
		for shared < min(len(names), len(previous)) && names[shared] == previous[shared] {
			shared++
		}
		switch left.entries -= len(names) - shared; {
		case len(input.Name)+1+len(file.Path) > MaxPathBytes:
			return fmt.Errorf("the path %.300q has over %d bytes", input.Name+"/"+file.Path, MaxPathBytes)
		case slices.ContainsFunc(names, isBadName):
			return fmt.Errorf(`the path %q must be UTF-8 text without \, : or a control character, and no part of it may be empty, . or two dots`, file.Path)
		case i > 0 && (shared == len(previous) || ComparePaths(files[i-1].Path, file.Path) >= 0):
			return fmt.Errorf("the path %q may not follow %q", file.Path, files[i-1].Path)
		case left.entries < 0:
			return errTooManyEntries
		case file.Size > unlisted:
			return errors.New("its files have more bytes than its chunks")
		}
		previous, unlisted = names, unlisted-file.Size
	}
	if unlisted > 0 {
		return errors.New("its files have fewer bytes than its chunks")
	}
	return nil
}

func isBadName(name string) bool {
	return name == "" || name == "." || name == ".." || !utf8.ValidString(name) ||
		strings.ContainsAny(name, `\:`) || strings.ContainsFunc(name, unicode.IsControl)
}
