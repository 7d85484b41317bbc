// Package reduce combines shards' outputs over a tree that depends on the shard
// count alone, so a result cannot depend on who ran what, or when.
//
// n > 1 shards split into the first k and the rest, where k is the largest power
// of two below n. Every aligned run of 2^l shards, a [Block], is then a node of
// the tree. Whoever runs a block adds its shards to a [Folder] and sends
// [Value.Encode]. Whoever collects blocks adds them to another, in order.
// docs/spec.md defines the bytes.
package reduce

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
)

// Value is the outputs of one subtree. Nothing changes it once it is returned.
type Value struct {
	outputs []contract.Output
	tables  []Table // one for each output
	failed  failures
}

// Leaf returns one shard's value, from the files it wrote, in contract order.
// An error is that shard's failure, and reads the same on every machine.
func Leaf(c *contract.Contract, shard uint64, outputs [][]byte) (*Value, error) {
	if err := (Block{Start: shard}).Validate(c); err != nil {
		return nil, err
	}
	v := new(Value)
	if err := v.setLeaf(c, outputs); err != nil {
		return nil, err
	}
	return v, nil
}

// ResultHash returns SHA-256("tidepool/1/result/" ‖ contract hash ‖ root's encoding).
func ResultHash(c *contract.Contract, root *Value) contract.Hash {
	return ResultHashOf(c, root.Encode())
}

// ResultHashOf is [ResultHash] for a root that is encoded already.
func ResultHashOf(c *contract.Contract, encoded []byte) contract.Hash {
	contractHash, sum := c.Hash(), sha256.New()
	for _, part := range [][]byte{[]byte("tidepool/1/result/"), contractHash[:], encoded} {
		sum.Write(part)
	}
	return contract.Hash(sum.Sum(nil))
}

// Outputs returns the value's tables by name.
func (v *Value) Outputs() Outputs {
	outputs := make(Outputs, len(v.tables))
	for i, table := range v.tables {
		outputs[v.outputs[i].Name] = table
	}
	outputs.Declare(v.outputs)
	return outputs
}

// Digest returns that of the files of an output with [contract.Files], given its place in the contract.
func (v *Value) Digest(output int) contract.Digest { return v.tables[output].digest }

// MemoryBytes returns about how much memory the value takes.
func (v *Value) MemoryBytes() int {
	const tableBytes = 128
	size := cap(v.failed.first) * contract.ValueBytes
	for _, t := range v.tables {
		size += tableBytes + (cap(t.words)+cap(t.highs))*contract.ValueBytes
	}
	return size
}

// shape gives v one table for each output and no failed shard, keeping any memory that it has.
func (v *Value) shape(outputs []contract.Output, mayFail uint64) {
	v.failed.reset(mayFail)
	v.outputs, v.tables = outputs, resize(v.tables, len(outputs))
}

func (v *Value) set(from *Value) {
	v.shape(from.outputs, from.failed.allowed)
	v.failed.absorb(&from.failed)
	for i := range from.tables {
		v.tables[i].set(&from.tables[i])
	}
}

func (t *Table) set(source *Table) {
	t.typ, t.length = source.typ, source.length
	t.isFiles, t.digest = source.isFiles, source.digest
	t.words = append(t.words[:0], source.words...)
	t.highs = append(t.highs[:0], source.highs...)
}

func (v *Value) setLeaf(c *contract.Contract, files [][]byte) error {
	if len(files) != len(c.Outputs) {
		return fmt.Errorf("%d outputs were written, not %d", len(files), len(c.Outputs))
	}
	v.shape(c.Outputs, c.MayFail)
	for i, output := range c.Outputs {
		if err := v.tables[i].setLeaf(output, files[i]); err != nil {
			return fmt.Errorf("output %s %w", output.Name, err)
		}
	}
	return nil
}

func (t *Table) setLeaf(o contract.Output, file []byte) error {
	switch {
	case o.Reduce == contract.Files && uint64(len(file)) > o.MaxBytes:
		return fmt.Errorf("has %d bytes, over its max_size of %d", len(file), o.MaxBytes)
	case o.Reduce == contract.Files:
		t.shape(o, 0)
		t.digest = contract.DigestOf(file)
		return nil
	case o.Reduce.OneRow() && len(file) != o.RowBytes():
		return fmt.Errorf("has %d bytes, not the %d of one row", len(file), o.RowBytes())
	case len(file)%o.RowBytes() != 0:
		return fmt.Errorf("has %d bytes, which is not whole rows of %d", len(file), o.RowBytes())
	case o.Reduce == contract.Concat && len(file) > contract.MaxConcatBytes:
		return fmt.Errorf("has %d bytes, over the limit of %d MiB", len(file), contract.MaxConcatBytes>>20)
	}
	t.shape(o, len(file)/o.RowBytes())
	if err := t.setWords(file); err != nil {
		return err
	}
	for i := range t.highs {
		t.highs[i] = int64(t.words[i]) >> 63
	}
	if o.Reduce == contract.Top {
		t.keepLargest(int(o.Keep))
	}
	return nil
}

// setWords fills the table from 8-byte little-endian values.
func (t *Table) setWords(raw []byte) error {
	words, marks := t.words, uint64(0)
	for i := range words {
		word := binary.LittleEndian.Uint64(raw[i*contract.ValueBytes : (i+1)*contract.ValueBytes])
		words[i], marks = word, marks|markOf(word)
	}
	if t.typ == contract.F64 && marks >= notFiniteMark {
		i := slices.IndexFunc(words, func(word uint64) bool { return markOf(word) >= notFiniteMark })
		return fmt.Errorf("has %v, which is not finite, in row %d, column %d", math.Float64frombits(words[i]), i/t.length, i%t.length)
	}
	return nil
}

// keepLargest sorts the rows by falling first value, earlier rows first among equals, and cuts them at keep.
func (t *Table) keepLargest(keep int) {
	if !t.descending() {
		order := make([]int32, t.Rows())
		for row := range order {
			order[row] = int32(row)
		}
		slices.SortFunc(order, func(a, b int32) int {
			return cmp.Or(cmp.Compare(t.rowRank(int(b)), t.rowRank(int(a))), cmp.Compare(a, b))
		})
		order = order[:min(keep, len(order))]
		sorted := make([]uint64, 0, len(order)*t.length)
		for _, row := range order {
			sorted = append(sorted, t.row(int(row))...)
		}
		t.words = sorted
	}
	t.words = t.words[:min(keep, t.Rows())*t.length]
}

func (t *Table) descending() bool {
	for row := t.Rows() - 1; row > 0; row-- {
		if t.rowRank(row) > t.rowRank(row-1) {
			return false
		}
	}
	return true
}

// resize returns a slice of n elements, which may hold old data.
func resize[T any](s []T, n int) []T {
	// Growing clears the new memory in one step that nothing can interrupt, and a collection then holds up the whole process. make does it in pieces.
	const large = 1 << 17
	if n > max(cap(s), large) {
		return make([]T, n)
	}
	return slices.Grow(s[:0], n)[:n]
}
