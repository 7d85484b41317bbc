// Package snapshot turns a whole store into one stream, for a peer or a backup, and such a stream into a store.
//
// Snapshots and backups are one format: a line with the version, then chunks.
// A chunk is its length (u32), its bytes, and the CRC-32C of all chunks so far
// (u32). The first holds the checkpoint, the next ones the machine's records
// (key and value, each after its length as a varint), and the last is empty.
package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
)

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

// Write writes a checkpoint and the machine's records, which must not change meanwhile.
func Write(w io.Writer, at checkpoint.Checkpoint, records kv.Reader) error {
	if _, err := io.WriteString(w, streamLine); err != nil {
		return err
	}
	chunks := chunkWriter{w: w}
	if err := chunks.write(at.Encode()); err != nil {
		return err
	}
	var chunk []byte
	err := records.Scan(nil, func(key, value []byte) (err error) {
		chunk = append(binary.AppendUvarint(chunk, uint64(len(key))), key...)
		chunk = append(binary.AppendUvarint(chunk, uint64(len(value))), value...)
		if len(chunk) >= chunkBytes {
			err, chunk = chunks.write(chunk), chunk[:0]
		}
		return err
	})
	if err == nil && len(chunk) > 0 {
		err = chunks.write(chunk)
	}
	if err != nil {
		return err
	}
	return chunks.write(nil)
}

// A Reader reads the records of a snapshot, once.
type Reader struct {
	r      io.Reader
	sum    uint32
	buffer bytes.Buffer
}

func (c *Reader) read() ([]byte, error) {
	chunk, err := protocol.ReadSized(c.r, &c.buffer, maxChunkBytes)
	var sum [4]byte
	if err == nil {
		_, err = io.ReadFull(c.r, sum[:])
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errors.New("it is cut short")
	} else if err != nil {
		return nil, err
	}
	if c.sum = crc32.Update(c.sum, castagnoli, chunk); c.sum != binary.LittleEndian.Uint32(sum[:]) {
		return nil, errors.New("it has a wrong checksum")
	}
	return chunk, nil
}

// Open reads as far as the checkpoint.
func Open(r io.Reader) (*Reader, checkpoint.Checkpoint, error) {
	line := make([]byte, len(streamLine))
	if _, err := io.ReadFull(r, line); err != nil || string(line) != streamLine {
		return nil, checkpoint.Checkpoint{}, fmt.Errorf("it does not start with %q", streamLine)
	}
	chunks := &Reader{r: r}
	first, err := chunks.read()
	if err != nil {
		return nil, checkpoint.Checkpoint{}, err
	}
	at, err := checkpoint.Decode(first)
	return chunks, at, err
}

// copyTo stores the records, as long as admit lets each chunk in.
func (c *Reader) copyTo(store kv.Store, admit func(bytes int) error) error {
	for {
		chunk, err := c.read()
		if err != nil || len(chunk) == 0 {
			return err
		}
		if err := admit(len(chunk)); err != nil {
			return err
		}
		batch := store.NewBatch()
		for len(chunk) > 0 {
			key, rest, keyOK := cutSized(chunk)
			value, rest, valueOK := cutSized(rest)
			if !keyOK || !valueOK {
				return errors.New("one of its records is cut short")
			}
			checkpoint.MachineWriter(batch).Set(key, value)
			chunk = rest
		}
		if err := batch.Commit(); err != nil {
			return err
		}
	}
}

func cutSized(data []byte) (field, rest []byte, ok bool) {
	length, n := binary.Uvarint(data)
	if n <= 0 || length > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n:][:length], data[n:][length:], true
}

// Skip reads and checks the rest of the snapshot, and leaves its source at whatever follows.
func (c *Reader) Skip() error {
	for {
		if chunk, err := c.read(); err != nil || len(chunk) == 0 {
			return err
		}
	}
}
