package reduce

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
)

// Folder combines adjacent blocks as the tree does. It holds one value for each
// level, in memory that all folders share. After an overflow every call returns that error.
type Folder struct {
	c     *contract.Contract
	next  uint64
	stack []subtree // whole subtrees whose right siblings have not ended yet
	err   error
}

type subtree struct {
	Block
	value *Value
}

// NewFolder returns a folder whose first block starts at shard start.
func NewFolder(c *contract.Contract, start uint64) *Folder {
	return &Folder{c: c, next: start}
}

// Reset empties the folder, and lets any other use its memory.
func (f *Folder) Reset(start uint64) {
	for _, tree := range f.stack {
		scratchValues.Put(tree.value)
	}
	f.stack, f.next, f.err = f.stack[:0], start, nil
}

// Next returns the shard at which the next block must start.
func (f *Folder) Next() uint64 { return f.next }

// ConcatBytes returns the size of all concat outputs so far, at 8 bytes a value.
func (f *Folder) ConcatBytes() (bytes int) {
	for _, tree := range f.stack {
		for i, t := range tree.value.tables {
			if f.c.Outputs[i].Reduce == contract.Concat {
				bytes += len(t.words) * contract.ValueBytes
			}
		}
	}
	return bytes
}

// Add adds the next block's value. It neither keeps nor changes v.
func (f *Folder) Add(b Block, v *Value) error {
	return f.add(b, func(own *Value) error { own.set(v); return nil })
}

// AddEncoded is [Decode] and [Folder.Add] without allocating.
func (f *Folder) AddEncoded(b Block, encoded []byte) error {
	return f.add(b, func(own *Value) error { return own.decode(f.c, b.Start, b.Size(), encoded) })
}

// AddShard is [Leaf] and [Folder.Add] for the next shard, without allocating.
// An error other than [ErrOverflow] is that shard's failure, and leaves the folder as it was.
func (f *Folder) AddShard(outputs [][]byte) error {
	return f.add(Block{Start: f.next}, func(own *Value) error { return own.setLeaf(f.c, outputs) })
}

func (f *Folder) add(b Block, fill func(*Value) error) error {
	if f.err != nil {
		return f.err
	}
	if err := b.Validate(f.c); err != nil {
		return err
	}
	if b.Start != f.next {
		return fmt.Errorf("%v came when shard %d was due", b, f.next)
	}
	own := scratchValues.Get().(*Value)
	if err := fill(own); err != nil {
		return err
	}
	f.stack, f.next = append(f.stack, subtree{b, own}), b.End()
	f.err = f.joinSiblings()
	return f.err
}

func (f *Folder) joinSiblings() error {
	for n := len(f.stack); n >= 2; n-- {
		left, right := &f.stack[n-2], f.stack[n-1]
		if !left.IsLeftOf(right.Block) {
			break
		}
		if err := left.value.absorb(right.value); err != nil {
			return err
		}
		left.Level++
		f.stack = f.stack[:n-1]
		scratchValues.Put(right.value)
	}
	return nil
}

// Encode is [Folder.Value] and [Value.Encode]. For a whole block it makes no copy in between.
func (f *Folder) Encode() ([]byte, error) {
	if f.err == nil && len(f.stack) == 1 {
		return f.stack[0].value.Encode(), nil
	}
	value, err := f.Value()
	if err != nil {
		return nil, err
	}
	return value.Encode(), nil
}

// Root is [Folder.Value] for a folder that starts at the job's first shard, and so can tell if too many have failed.
func (f *Folder) Root() (*Value, error) {
	if err := f.CheckFailures(); err != nil {
		return nil, err
	}
	return f.Value()
}

// Value returns the tree's value over all that was added: a block, or the first
// shards of one. More may be added afterwards.
func (f *Folder) Value() (*Value, error) {
	if f.err != nil {
		return nil, f.err
	}
	if len(f.stack) == 0 {
		return nil, errors.New("no shards were added")
	}
	var right *Value
	for _, tree := range slices.Backward(f.stack) {
		left := new(Value)
		left.set(tree.value)
		if right != nil {
			if tree.Start%(2*tree.Size()) != 0 {
				return nil, fmt.Errorf("shards %d to %d are no subtree", f.stack[0].Start, f.next-1)
			}
			if err := left.absorb(right); err != nil {
				return nil, err
			}
		}
		right = left
	}
	return right, nil
}
