package contract

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

// magic starts every encoding. Its number is the version of the whole answer:
// this layout, the seeds, the sandbox and the tree.
const magic = "tidepool/1/contract/"

// Encode returns the contract's only encoding. Every number is 8 big-endian
// bytes, and a text is its length in bytes followed by those bytes.
//
//	magic, kernel hash, seed, shards, memory bytes,
//	count, { argument },
//	count, { name, hash, size },
//	count, { name, type, length, reduce, keep }
func (c *Contract) Encode() []byte {
	e := encoder(magic)
	e.hash(c.Kernel)
	e.text(c.Seed)
	e.number(c.Shards)
	e.number(c.MemoryBytes)
	e.number(uint64(len(c.Args)))
	for _, arg := range c.Args {
		e.text(arg)
	}
	e.number(uint64(len(c.Inputs)))
	for _, input := range c.Inputs {
		e.text(input.Name)
		e.hash(input.Hash)
		e.number(input.Size)
	}
	e.number(uint64(len(c.Outputs)))
	for _, output := range c.Outputs {
		e.text(output.Name)
		e.text(string(output.Type))
		e.number(uint64(output.Length))
		e.text(string(output.Reduce))
		e.number(uint64(output.Keep))
	}
	return e
}

// Decode reads what [Contract.Encode] wrote for a valid contract, and refuses all else.
func Decode(encoded []byte) (*Contract, error) {
	if len(encoded) > MaxEncodedBytes {
		return nil, fmt.Errorf("the contract has %d bytes, over the limit of %d", len(encoded), MaxEncodedBytes)
	}
	body, ok := bytes.CutPrefix(encoded, []byte(magic))
	if !ok {
		return nil, fmt.Errorf("not a version 1 contract: it starts with %.20q", encoded)
	}
	d := decoder{rest: body}
	c := &Contract{Kernel: d.hash(), Seed: d.text(), Shards: d.number(), MemoryBytes: d.number()}
	for n := d.number(); n > 0 && !d.short; n-- {
		c.Args = append(c.Args, d.text())
	}
	for n := d.number(); n > 0 && !d.short; n-- {
		c.Inputs = append(c.Inputs, Input{Name: d.text(), Hash: d.hash(), Size: d.number()})
	}
	for n := d.number(); n > 0 && !d.short; n-- {
		c.Outputs = append(c.Outputs, Output{
			Name: d.text(), Type: Type(d.text()), Length: uint32(d.number()), Reduce: Reducer(d.text()), Keep: uint32(d.number()),
		})
	}
	if d.short {
		return nil, errors.New("the contract is cut short")
	}
	if !bytes.Equal(c.Encode(), encoded) {
		return nil, errors.New("the contract has bytes after its end, or a number out of range")
	}
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return c, nil
}

type encoder []byte

func (e *encoder) number(n uint64) { *e = binary.BigEndian.AppendUint64(*e, n) }
func (e *encoder) hash(h Hash)     { *e = append(*e, h[:]...) }

func (e *encoder) text(s string) {
	e.number(uint64(len(s)))
	*e = append(*e, s...)
}

// A decoder returns zeros once it has run short, so callers check only at the end.
type decoder struct {
	rest  []byte
	short bool
}

func (d *decoder) take(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.rest, d.short = nil, true
		return nil
	}
	taken := d.rest[:n]
	d.rest = d.rest[n:]
	return taken
}

func (d *decoder) number() uint64 {
	var raw [8]byte
	copy(raw[:], d.take(8))
	return binary.BigEndian.Uint64(raw[:])
}

func (d *decoder) hash() (h Hash) {
	copy(h[:], d.take(uint64(len(h))))
	return h
}

func (d *decoder) text() string { return string(d.take(d.number())) }
