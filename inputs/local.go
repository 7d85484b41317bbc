package inputs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
)

// MaxWholeBytes is the largest file that [Describe] leaves whole. A job with no larger
// input, and no folder, has a version 1 contract. Like the cut, this may never change.
const MaxWholeBytes = 4 << 20

// Local is a job's inputs on this machine, each list in the contract's order. It is a [Source].
type Local struct {
	Inputs   []contract.Input
	Indexes  []*Index
	Contents []*Content
}

// Outline returns an input's entry in a contract, but for its hash. With whole, no file is cut.
func (c *Content) Outline(name string, whole bool) contract.Input {
	input := contract.Input{Name: name, Size: c.size}
	switch {
	case c.kept != nil:
		input = c.keptAs
		input.Name = name
	case c.folder:
		input.Kind = contract.Folder
	case c.size > MaxWholeBytes && !whole:
		input.Kind = contract.Chunked
	}
	return input
}

// Describe reads the contents, and fills in the hash of each of their outlines.
func Describe(inputs []contract.Input, contents []*Content) (*Local, error) {
	encoded, left := map[string][]byte{}, room{entries: MaxEntries}
	for i, content := range contents {
		input := &inputs[i]
		var err error
		if input.Hash, encoded[input.Name], err = content.describe(*input, &left); err != nil {
			return nil, fmt.Errorf("input %q: %w", input.Name, err)
		}
	}
	indexes, err := LoadIndexes(inputs, func(input contract.Input) ([]byte, error) { return encoded[input.Name], nil })
	local := &Local{inputs, indexes, contents}
	return local, cmp.Or(err, local.checkListings())
}

// CheckUnchanged fails if any input has changed on disk since it was found. It reads them all again. A nil Local has none.
func (l *Local) CheckUnchanged() error {
	if l == nil {
		return nil
	}
	// The listings are taken last, so that they show a file which has grown meanwhile.
	reread := l.checkOnDisk((*Content).checkBytes)
	return cmp.Or(l.checkListings(), reread)
}

func (l *Local) checkListings() error {
	return l.checkOnDisk(func(c *Content, _ contract.Input) error { return c.checkListing() })
}

func (l *Local) checkOnDisk(check func(*Content, contract.Input) error) error {
	for i, content := range l.Contents {
		if content.root == "" {
			continue
		}
		if err := check(content, l.Inputs[i]); err != nil {
			return fmt.Errorf("input %q: %w", l.Inputs[i].Name, err)
		}
	}
	return nil
}

// describe returns an input's hash, and its index unless it is whole.
func (c *Content) describe(input contract.Input, left *room) (hash contract.Hash, index []byte, err error) {
	if c.kept != nil {
		return input.Hash, nil, nil
	} else if input.Kind == contract.Whole {
		hash, err = c.hash()
		return hash, nil, err
	}
	index, err = c.index(input, left)
	return contract.HashOf(index), index, err
}

func (c *Content) hash() (contract.Hash, error) {
	hasher := sha256.New()
	_, err := io.CopyBuffer(hasher, c.Open(), make([]byte, min(c.size+1, MaxChunkBytes)))
	return contract.Hash(hasher.Sum(nil)), err
}

// index checks the paths first, since cutting can take minutes.
func (c *Content) index(input contract.Input, left *room) (encoded []byte, err error) {
	var x Index
	if c.folder {
		if err := checkFiles(input, c.files, left); err != nil {
			return nil, err
		}
		x.Files = c.files
	}
	x.Chunks, err = c.Cut()
	return x.Encode(), err
}

// Set returns the inputs as shards read them.
func (l *Local) Set() *Set {
	s := NewSet(l.Inputs, l.Indexes, l)
	if slices.ContainsFunc(l.Contents, (*Content).needsProof) {
		s.Prove = func(ctx context.Context, input int, file uint64) error { return l.prove(ctx, s, input, file) }
	}
	return s
}

// Memory returns the set of c's inputs, given each one's bytes. The caller has checked their
// hashes, and leaves them unchanged. Reading one that is missing, or is a folder, fails.
func Memory(c *contract.Contract, files map[string][]byte) *Set {
	local := &Local{Inputs: c.Inputs}
	for _, input := range c.Inputs {
		data := files[input.Name]
		content := FromBytes(data)
		if content.size != input.Size {
			content = NewFile(input.Size, func(int, []byte, int64) error {
				return fmt.Errorf("it has %d bytes, but the contract says %d", len(data), input.Size)
			})
		}
		local.Contents = append(local.Contents, content)
		local.Indexes = append(local.Indexes, &Index{Chunks: []Chunk{{Hash: contract.HashOf(data), Size: input.Size}}})
	}
	return local.Set()
}

// Blob returns the bytes that have an input's hash: the input if it is whole, and otherwise its index.
func (l *Local) Blob(input int) *Content {
	if l.Inputs[input].Kind == contract.Whole {
		return l.Contents[input]
	}
	return FromBytes(l.Indexes[input].Encode())
}

// Load returns every input by name, checked. It refuses a folder.
func (l *Local) Load() (map[string][]byte, error) {
	loaded, reader := make(map[string][]byte, len(l.Inputs)), l.Set().NewReader()
	for i, input := range l.Inputs {
		if input.Kind == contract.Folder || input.Kind == contract.Kept {
			return nil, fmt.Errorf("input %q is a folder, which cannot be loaded as one file", input.Name)
		}
		loaded[input.Name] = make([]byte, input.Size)
		if err := reader.ReadAt(context.Background(), i, loaded[input.Name], 0); err != nil {
			return nil, err
		}
	}
	return loaded, nil
}

// ReadChunk implements [Source].
func (l *Local) ReadChunk(ctx context.Context, input int, chunk Chunk, p []byte, within uint64) error {
	if kept := l.Contents[input].kept; kept != nil {
		return kept.Read(ctx, chunk.KeptFile(), p, within)
	}
	return l.Contents[input].Read(p, chunk.Offset+within)
}

// Expect implements [Source]. The operating system reads ahead by itself.
func (*Local) Expect(context.Context, int, []Chunk) {}

// Discard implements [Source]. Only a kept file can be made again.
func (l *Local) Discard(_ context.Context, input int, chunk Chunk) {
	if kept := l.Contents[input].kept; kept != nil && kept.Discard != nil {
		kept.Discard(chunk.KeptFile())
	}
}
