package contract

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// A magic starts every encoding. Its number is the version of the whole answer: this layout,
// the seeds, the sandbox and the tree. Version 2 adds the kind of each input, and version 3 clauses.
// Versions 4 and 5 have the layout of version 3. One revises the sandbox, and the other adds clocks that differ by shard.
var magics = []string{1: "tidepool/1/contract/", 2: "tidepool/2/contract/", 3: "tidepool/3/contract/", 4: "tidepool/4/contract/", 5: "tidepool/5/contract/"}

// Version returns the first that can hold the contract: 5 for shards' own clocks, 4 for the revised sandbox,
// 3 if it has a clause, 2 if an input is not whole, and otherwise 1.
func (c *Contract) Version() int {
	if c.ShardClocks {
		return 5
	}
	if c.RevisedSandbox {
		return 4
	}
	if len(c.clauses()) > 0 {
		return 3
	}
	if slices.ContainsFunc(c.Inputs, func(input Input) bool { return input.Kind != Whole }) {
		return 2
	}
	return 1
}

// VersionOf returns the version that an encoded contract says it has, or -1 if it is none that this program knows.
func VersionOf(encoded []byte) int {
	return slices.IndexFunc(magics, func(magic string) bool { return magic != "" && bytes.HasPrefix(encoded, []byte(magic)) })
}

// Encode returns the contract's only encoding. Every number is 8 big-endian
// bytes, and a text is its length in bytes followed by those bytes.
//
//	magic, kernel hash, seed, shards, memory bytes,
//	count, { argument },
//	count, { name, hash, size, and from version 2 kind },
//	count, { name, type, length, reduce, keep },
//	and in version 3 count, { key, clause }
func (c *Contract) Encode() []byte {
	version := c.Version()
	e := Encoder(magics[version])
	e.Hash(c.Kernel)
	e.Text(c.Seed)
	e.Number(c.Shards)
	e.Number(c.MemoryBytes)
	e.Number(uint64(len(c.Args)))
	for _, arg := range c.Args {
		e.Text(arg)
	}
	e.Number(uint64(len(c.Inputs)))
	for _, input := range c.Inputs {
		e.Text(input.Name)
		e.Hash(input.Hash)
		e.Number(input.Size)
		if version >= 2 {
			e.Text(string(input.Kind))
		}
	}
	e.Number(uint64(len(c.Outputs)))
	for _, output := range c.Outputs {
		e.Text(output.Name)
		e.Text(string(output.Type))
		e.Number(uint64(output.Length))
		e.Text(string(output.Reduce))
		e.Number(uint64(output.Keep))
	}
	if version >= 3 {
		e.clauses(c.clauses())
	}
	return e
}

// Decode reads what [Contract.Encode] wrote for a valid contract, and refuses all else.
func Decode(encoded []byte) (*Contract, error) {
	if len(encoded) > MaxEncodedBytes {
		return nil, fmt.Errorf("the contract has %d bytes, over the limit of %d", len(encoded), MaxEncodedBytes)
	}
	version := VersionOf(encoded)
	if version < 0 {
		return nil, fmt.Errorf("not a contract of version 1 to 5: it starts with %.20q", encoded)
	}
	d := Decoder{Rest: encoded[len(magics[version]):]}
	c := &Contract{Kernel: d.Hash(), Seed: d.Text(), Shards: d.Number(), MemoryBytes: d.Number(), RevisedSandbox: version >= 4, ShardClocks: version >= 5}
	for n := d.Number(); n > 0 && !d.Short; n-- {
		c.Args = append(c.Args, d.Text())
	}
	for n := d.Number(); n > 0 && !d.Short; n-- {
		input := Input{Name: d.Text(), Hash: d.Hash(), Size: d.Number()}
		if version >= 2 {
			input.Kind = Kind(d.Text())
		}
		c.Inputs = append(c.Inputs, input)
	}
	for n := d.Number(); n > 0 && !d.Short; n-- {
		c.Outputs = append(c.Outputs, Output{
			Name: d.Text(), Type: Type(d.Text()), Length: uint32(d.Number()), Reduce: Reducer(d.Text()), Keep: uint32(d.Number()),
		})
	}
	if version >= 3 {
		if err := c.readClauses(&d); err != nil {
			return nil, err
		}
	}
	if d.Short {
		return nil, errors.New("the contract is cut short")
	}
	if !bytes.Equal(c.Encode(), encoded) {
		return nil, errors.New("the contract has bytes after its end, a number out of range, a clause out of place, or the wrong version for what it holds")
	}
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return c, nil
}

// An Encoder appends values as a contract encodes them.
type Encoder []byte

// Number appends 8 big-endian bytes.
func (e *Encoder) Number(n uint64) { *e = binary.BigEndian.AppendUint64(*e, n) }

// Hash appends 32 bytes.
func (e *Encoder) Hash(h Hash) { *e = append(*e, h[:]...) }

// Text appends a length, and those bytes.
func (e *Encoder) Text(s string) {
	e.Number(uint64(len(s)))
	*e = append(*e, s...)
}

// A Decoder reads what an [Encoder] wrote. It returns zeros once it has run short, so callers check only at the end.
type Decoder struct {
	Rest  []byte
	Short bool
}

func (d *Decoder) take(n uint64) []byte {
	if n > uint64(len(d.Rest)) {
		d.Rest, d.Short = nil, true
		return nil
	}
	taken := d.Rest[:n]
	d.Rest = d.Rest[n:]
	return taken
}

// Number reads a number.
func (d *Decoder) Number() uint64 {
	var raw [8]byte
	copy(raw[:], d.take(8))
	return binary.BigEndian.Uint64(raw[:])
}

// Hash reads a hash.
func (d *Decoder) Hash() (h Hash) {
	copy(h[:], d.take(uint64(len(h))))
	return h
}

// Text reads a text.
func (d *Decoder) Text() string { return string(d.take(d.Number())) }
