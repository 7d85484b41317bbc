package backup

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

// Each object of a backup stands alone, but one lost record of the ledger can cost all the jobs. So the
// snapshot is stored in groups of blocks, which can mend each other. The last group is filled up with zeros.
//
// A block is its payload, and then the CRC-32 of that, seeded with the block's number in the file. A group is
// a table of blocks, row by row. Its last row is the XOR of the others, and mends one block in each column.
// So a run of up to 28 KiB of bad bytes costs nothing.
const (
	blockBytes   = 4 << 10
	payloadBytes = blockBytes - crc32.Size
	columns      = 8
	dataBlocks   = 8 * columns
	groupBlocks  = dataBlocks + columns
	groupBytes   = groupBlocks * blockBytes
)

type group struct {
	bytes  [groupBytes]byte
	number uint32
}

func (g *group) payload(block int) []byte { return g.bytes[block*blockBytes:][:payloadBytes] }

func (g *group) statedSum(block int) []byte { return g.bytes[block*blockBytes+payloadBytes:] }

func (g *group) sum(block int) uint32 {
	return crc32.Update(g.number*groupBlocks+uint32(block), crc32.IEEETable, g.payload(block))
}

func (g *group) isSound(block int) bool {
	return g.sum(block) == binary.LittleEndian.Uint32(g.statedSum(block))
}

// hasSoundBlock reports whether data is at least a remnant of a first group.
func hasSoundBlock(data []byte) bool {
	g := new(group)
	for block := range copy(g.bytes[:], data) / blockBytes {
		if g.isSound(block) {
			return true
		}
	}
	return false
}

// derive makes a block from the others of its column.
func (g *group) derive(block int) {
	clear(g.payload(block))
	for other := block % columns; other < groupBlocks; other += columns {
		if other != block {
			subtle.XORBytes(g.payload(block), g.payload(block), g.payload(other))
		}
	}
}

// mend leaves a column with several bad blocks as it is. The snapshot's own checksums then find what is lost.
func (g *group) mend() {
	for column := range columns {
		var bad []int
		for block := column; block < groupBlocks; block += columns {
			if !g.isSound(block) {
				bad = append(bad, block)
			}
		}
		if len(bad) == 1 {
			g.derive(bad[0])
		}
	}
}

type parityWriter struct {
	w io.Writer
	group
	filled int
}

func (p *parityWriter) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		n := copy(p.payload(p.filled / payloadBytes)[p.filled%payloadBytes:], data[written:])
		if written, p.filled = written+n, p.filled+n; p.filled == dataBlocks*payloadBytes {
			err = p.writeGroup()
		}
	}
	return written, err
}

func (p *parityWriter) writeGroup() error {
	for block := range groupBlocks {
		if block >= dataBlocks {
			p.derive(block)
		}
		binary.LittleEndian.PutUint32(p.statedSum(block), p.sum(block))
	}
	_, err := p.w.Write(p.bytes[:])
	clear(p.bytes[:])
	p.number, p.filled = p.number+1, 0
	return err
}

func (p *parityWriter) Close() error {
	if p.filled == 0 {
		return nil
	}
	return p.writeGroup()
}

// A parityReader does not know where the blocks end. The snapshot says so itself.
type parityReader struct {
	r io.Reader
	group
	unread []byte
}

func (p *parityReader) Read(data []byte) (int, error) {
	if len(p.unread) == 0 {
		if err := p.readGroup(); err != nil {
			return 0, err
		}
	}
	n := copy(data, p.unread)
	p.unread = p.unread[n:]
	return n, nil
}

func (p *parityReader) readGroup() error {
	n, err := io.ReadFull(p.r, p.bytes[:])
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	clear(p.bytes[n:])
	p.mend()
	p.number, p.unread = p.number+1, p.bytes[:0]
	for block := range min(dataBlocks, (n+blockBytes-1)/blockBytes) {
		p.unread = append(p.unread, p.payload(block)...) // which moves it over the sums before it
	}
	return nil
}
