package reduce

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/tidepool-compute/tidepool/contract"
)

var errCutShort = errors.New("is cut short")

// Encode returns the value's only encoding. If shards may fail, it starts with those that did. Then, for each output in contract order:
//
//	top and concat: the number of rows, as an i64
//	every value, row by row: an f64 as 8 little-endian bytes, an i64 as a varint
//	files, in place of both: their digest's hash, and its size as an i64
func (v *Value) Encode() []byte {
	const typicalBytes = 5
	size := 0
	for _, t := range v.tables {
		size += (len(t.words) + 1) * typicalBytes
		if t.typ == contract.F64 {
			size += len(t.words) * (contract.ValueBytes - typicalBytes)
		}
	}
	return v.appendEncoding(make([]byte, 0, size))
}

func (v *Value) appendEncoding(out []byte) []byte {
	out = v.failed.appendEncoding(out)
	for i, t := range v.tables {
		if t.isFiles {
			out = binary.AppendVarint(append(out, t.digest.Hash[:]...), int64(t.digest.Size))
		} else if !v.outputs[i].Reduce.OneRow() {
			out = binary.AppendVarint(out, int64(t.Rows()))
		}
		out = t.appendValues(out)
	}
	return out
}

func (t *Table) appendValues(out []byte) []byte {
	if t.typ == contract.F64 {
		for _, word := range t.words {
			out = binary.LittleEndian.AppendUint64(out, word)
		}
		return out
	}
	for i := 0; i < len(t.words); i++ {
		var count int
		out, count = appendShortVarints(out, t.words[i:], t.highs[min(i, len(t.highs)):])
		if i += count; i < len(t.words) {
			out = t.integer(i).appendVarint(out)
		}
	}
	return out
}

// Decode reads a block's value from anyone. It refuses all that no honest run of
// the block could encode: so equal values always have equal hashes.
func Decode(c *contract.Contract, b Block, encoded []byte) (*Value, error) {
	if err := b.Validate(c); err != nil {
		return nil, err
	}
	return decodeNew(c, b.Start, b.Size(), encoded)
}

// DecodeRoot is [Decode] for the value of the whole job, which has no more failed shards than it allows.
func DecodeRoot(c *contract.Contract, encoded []byte) (*Value, error) {
	root, err := decodeNew(c, 0, c.Shards, encoded)
	if err == nil && root.failed.count > c.MayFail {
		return nil, fmt.Errorf("%d shards have failed, but only %d may", root.failed.count, c.MayFail)
	}
	return root, err
}

func decodeNew(c *contract.Contract, start, shards uint64, encoded []byte) (*Value, error) {
	v := new(Value)
	if err := v.decode(c, start, shards, encoded); err != nil {
		return nil, err
	}
	return v, nil
}

var scratchValues = sync.Pool{New: func() any { return new(Value) }}

// Check refuses exactly what [Decode] does. It allocates nothing, and is several times as fast on long rows of integers.
func Check(c *contract.Contract, b Block, encoded []byte) error {
	if err := b.Validate(c); err != nil {
		return err
	}
	v := scratchValues.Get().(*Value)
	defer scratchValues.Put(v)
	return v.read(c, b.Start, b.Size(), encoded, true)
}

// MaxEncodedBytes returns a size that no encoding of the block's value exceeds.
func MaxEncodedBytes(c *contract.Contract, b Block) int {
	size := maxFailuresBytes(c, b.Level)
	for _, o := range c.Outputs {
		if o.Reduce == contract.Files {
			size += len(contract.Hash{}) + binary.MaxVarintLen64
			continue
		}
		size += maxOutputBytes(o, b.Level)
	}
	return size
}

func maxOutputBytes(o contract.Output, level uint8) int {
	each := contract.ValueBytes
	if o.Type == contract.I64 {
		each = binary.MaxVarintLen64
	}
	if isWide(o) {
		each = (64 + int(level) + 6) / 7
	}
	return binary.MaxVarintLen32 + maxRows(o)*int(o.Length)*each
}

func maxRows(o contract.Output) int {
	if o.Reduce == contract.Concat {
		return contract.MaxConcatBytes / o.RowBytes()
	}
	return int(max(o.Keep, 1))
}

func (v *Value) decode(c *contract.Contract, start, shards uint64, encoded []byte) error {
	return v.read(c, start, shards, encoded, false)
}

// read decodes a value. If it is only to check it, it leaves out numbers that are plainly sound.
func (v *Value) read(c *contract.Contract, start, shards uint64, rest []byte, onlyCheck bool) (err error) {
	v.shape(c.Outputs, c.MayFail)
	if rest, err = v.failed.decode(start, start+shards, rest); err != nil {
		return fmt.Errorf("the list of failed shards %w", err)
	}
	shards -= v.failed.count
	for i, output := range c.Outputs {
		if shards == 0 && output.Reduce.OneRow() {
			v.tables[i].shape(output, 0)
			continue
		}
		if onlyCheck && output.Type == contract.I64 && output.Reduce.OneRow() {
			var skipped int
			skipped, rest = skipShortVarints(int(output.Length)-1, rest)
			output.Length -= uint32(skipped)
		}
		if rest, err = v.tables[i].decode(output, shards, rest); err != nil {
			return fmt.Errorf("output %s %w", output.Name, err)
		}
	}
	if len(rest) > 0 {
		return fmt.Errorf("%d bytes follow the last output", len(rest))
	}
	return nil
}

// decode reads the table of so many shards that did not fail.
func (t *Table) decode(o contract.Output, shards uint64, rest []byte) (_ []byte, err error) {
	if o.Reduce == contract.Files {
		return t.readDigest(o, shards, rest)
	}
	rows := 1
	if !o.Reduce.OneRow() {
		if rows, rest, err = readRowCount(o, shards, rest); err != nil {
			return nil, err
		}
	}
	// A value takes at least a byte, so a few bytes cannot claim much memory.
	if rows*int(o.Length) > len(rest) {
		return nil, errCutShort
	}
	t.shape(o, rows)
	if o.Type == contract.F64 {
		rest, err = t.readFloats(rest)
	} else {
		rest, err = t.readIntegers(shards, rest)
	}
	if err == nil && o.Reduce == contract.Top && !t.descending() {
		err = errors.New("has rows out of order")
	}
	return rest, err
}

func (t *Table) readDigest(o contract.Output, shards uint64, rest []byte) ([]byte, error) {
	t.shape(o, 0)
	rest = rest[copy(t.digest.Hash[:], rest):]
	bytes, size, err := readVarint(rest)
	if err != nil {
		return nil, err
	}
	if bytes.high != 0 || bytes.low > shards*o.MaxBytes {
		return nil, fmt.Errorf("claims files of %v bytes, but can have 0 to %d", bytes.big(), shards*o.MaxBytes)
	}
	t.digest.Size = bytes.low
	return rest[size:], nil
}

func readRowCount(o contract.Output, shards uint64, encoded []byte) (rows int, rest []byte, err error) {
	count, size, err := readVarint(encoded)
	if err != nil {
		return 0, nil, err
	}
	if most := uint64(maxRows(o)) * min(shards, 1); count.high != 0 || count.low > most {
		return 0, nil, fmt.Errorf("claims %v rows, but can have 0 to %d", count.big(), most)
	}
	return int(count.low), encoded[size:], nil
}

func (t *Table) readFloats(encoded []byte) (rest []byte, err error) {
	size := len(t.words) * contract.ValueBytes
	if size > len(encoded) {
		return nil, errCutShort
	}
	return encoded[size:], t.setWords(encoded)
}

func (t *Table) readIntegers(shards uint64, rest []byte) ([]byte, error) {
	lows, highs := t.words, t.highs
	if len(highs) == 0 {
		shards = 1 // only a sum grows with its shards
	}
	for i := 0; i < len(lows); i++ {
		var count int
		count, rest = readShortVarints(lows[i:], rest)
		if len(highs) > 0 {
			for j := i; j < i+count; j++ {
				highs[j] = int64(lows[j]) >> 63
			}
		}
		if i += count; i == len(lows) {
			break
		}
		n, size, err := readVarint(rest)
		if err != nil {
			return nil, err
		}
		if !n.isSumOf(shards) {
			return nil, fmt.Errorf("has %v, which is out of range", n.big())
		}
		lows[i], rest = n.low, rest[size:]
		if len(highs) > 0 {
			highs[i] = n.high
		}
	}
	return rest, nil
}
