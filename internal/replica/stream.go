package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
)

// Snapshots and backups are one format: a line with the version, then chunks.
// A chunk is its length (u32), its bytes, and the CRC-32C of all chunks so far
// (u32). The first holds the checkpoint, the next ones the machine's records
// (key and value, each after its length as a varint), and the last is empty.
//
// In a backup of a damaged store, a record without a key stands for each range that could not
// be read. Its value has the range's first key after its length, and then the key after the range.
const (
	streamLine = "tidepool snapshot 1\n"
	chunkBytes = 1 << 20
	// A chunk ends with a whole record, and no record is anywhere near this.
	maxChunkBytes = 1 << 30
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type chunkWriter struct {
	w   io.Writer
	sum uint32
}

func (c *chunkWriter) write(chunk []byte) error {
	c.sum = crc32.Update(c.sum, castagnoli, chunk)
	for _, part := range [][]byte{binary.LittleEndian.AppendUint32(nil, uint32(len(chunk))), chunk, binary.LittleEndian.AppendUint32(nil, c.sum)} {
		if _, err := c.w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// A recordScan visits the machine's records in order, and tells lack of each range that it cannot read. It ends if either fails.
type recordScan func(visit func(key, value []byte) error, lack func(keyvalue.Gap, error) error) error

// allOrNothing returns a scan that fails at any damage.
func allOrNothing(records Reader) recordScan {
	return func(visit func(key, value []byte) error, _ func(keyvalue.Gap, error) error) error {
		return records.Scan(nil, visit)
	}
}

func appendField(data, field []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

func writeStream(w io.Writer, at checkpoint, records recordScan) error {
	if _, err := io.WriteString(w, streamLine); err != nil {
		return err
	}
	chunks := chunkWriter{w: w}
	if err := chunks.write(at.encode()); err != nil {
		return err
	}
	var chunk []byte
	add := func(key, value []byte) (err error) {
		if chunk = appendField(appendField(chunk, key), value); len(chunk) >= chunkBytes {
			err, chunk = chunks.write(chunk), chunk[:0]
		}
		return err
	}
	err := records(add, func(gap keyvalue.Gap, _ error) error { return add(nil, append(appendField(nil, gap.From), gap.To...)) })
	if err == nil && len(chunk) > 0 {
		err = chunks.write(chunk)
	}
	if err != nil {
		return err
	}
	return chunks.write(nil)
}

// readSized reads a u32 length and that many bytes, into buffer. Memory grows
// with what arrives, not with what the length claims.
func readSized(r io.Reader, buffer *bytes.Buffer, limit uint32) ([]byte, error) {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(head[:])
	if length > limit {
		return nil, fmt.Errorf("a length of %d bytes is past the limit of %d", length, limit)
	}
	buffer.Reset()
	_, err := io.CopyN(buffer, r, int64(length))
	return buffer.Bytes(), err
}

var (
	errChecksum     = errors.New("it has a wrong checksum")
	errTakenDamaged = errors.New("the pool's store was damaged when it was taken")
)

type chunkReader struct {
	r      io.Reader
	sum    uint32
	buffer bytes.Buffer
}

func (c *chunkReader) read() ([]byte, error) {
	chunk, err := readSized(c.r, &c.buffer, maxChunkBytes)
	var sum [4]byte
	if err == nil {
		_, err = io.ReadFull(c.r, sum[:])
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errors.New("it is cut short")
	} else if err != nil {
		return nil, err
	}
	computed := crc32.Update(c.sum, castagnoli, chunk)
	if c.sum = binary.LittleEndian.Uint32(sum[:]); c.sum != computed { // the next chunk's follows from the stated one
		return nil, errChecksum
	}
	return chunk, nil
}

// openStream reads as far as the checkpoint.
func openStream(r io.Reader) (*chunkReader, checkpoint, error) {
	line := make([]byte, len(streamLine))
	if _, err := io.ReadFull(r, line); err != nil || string(line) != streamLine {
		return nil, checkpoint{}, fmt.Errorf("it does not start with %q", streamLine)
	}
	chunks := &chunkReader{r: r}
	first, err := chunks.read()
	if err != nil {
		return nil, checkpoint{}, err
	}
	at, err := decodeCheckpoint(first)
	return chunks, at, err
}

// scanWhole is a [recordScan] that fails at any damage.
func (c *chunkReader) scanWhole(visit func(key, value []byte) error, _ func(keyvalue.Gap, error) error) error {
	for {
		chunk, err := c.read()
		if err != nil || len(chunk) == 0 {
			return err
		}
		if err := eachRecord(chunk, visit); err != nil {
			return err
		}
	}
}

// salvage is a [recordScan] that goes on after a damaged chunk.
func (c *chunkReader) salvage(visit func(key, value []byte) error, lack func(keyvalue.Gap, error) error) error {
	var next []byte // the lowest key that may yet come
	var damage error
	take := func(key, value []byte) (err error) {
		first, gap := key, keyvalue.Gap{}
		if len(key) == 0 {
			gap.From, gap.To, _ = cutSized(bytes.Clone(value))
			first = gap.From
		}
		if damage != nil {
			if err := lack(keyvalue.Gap{From: bytes.Clone(next), To: bytes.Clone(first)}, damage); err != nil {
				return err
			}
		}
		if damage = nil; len(key) == 0 {
			next = append(next[:0], gap.To...)
			return lack(gap, errTakenDamaged)
		}
		next = append(append(next[:0], key...), 0)
		return visit(key, value)
	}
	for {
		switch chunk, err := c.read(); {
		case errors.Is(err, errChecksum):
			damage = err
		case len(chunk) > 0:
			if err := eachRecord(chunk, take); err != nil {
				return err
			}
		case err == nil && damage == nil:
			return nil
		default:
			return lack(keyvalue.Gap{From: next}, cmp.Or(damage, err))
		}
	}
}

func eachRecord(chunk []byte, visit func(key, value []byte) error) error {
	for len(chunk) > 0 {
		key, rest, keyOK := cutSized(chunk)
		value, rest, valueOK := cutSized(rest)
		if !keyOK || !valueOK {
			return errors.New("one of its records is cut short")
		}
		if err := visit(key, value); err != nil {
			return err
		}
		chunk = rest
	}
	return nil
}

func cutSized(data []byte) (field, rest []byte, ok bool) {
	length, n := binary.Uvarint(data)
	if n <= 0 || length > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n:][:length], data[n:][length:], true
}
