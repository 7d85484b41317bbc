package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// Snapshots and backups are one format: a line with the version, then chunks.
// A chunk is its length (u32), its bytes, and the CRC-32C of all chunks so far
// (u32). The first holds the checkpoint, the next ones the machine's records
// (key and value, each after its length as a varint), and the last is empty.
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

func writeStream(w io.Writer, at checkpoint, records Reader) error {
	if _, err := io.WriteString(w, streamLine); err != nil {
		return err
	}
	chunks := chunkWriter{w: w}
	if err := chunks.write(at.encode()); err != nil {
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
	if c.sum = crc32.Update(c.sum, castagnoli, chunk); c.sum != binary.LittleEndian.Uint32(sum[:]) {
		return nil, errors.New("it has a wrong checksum")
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

// copyTo stores the records, as long as admit lets each chunk in.
func (c *chunkReader) copyTo(store Store, admit func(bytes int) error) error {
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
			machineWriter{batch}.Set(key, value)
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
