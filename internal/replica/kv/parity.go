package kv

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
)

// A parity mends one file. The file's sectors are dealt into columns in turn, and each column's XOR gives back any
// one of them. So it mends any run of damage that is no longer than the columns together.
//
// It is stored as the file's size (u64), each sector's CRC-32, the columns, and the CRC-32 of all that.
type parity struct {
	size          int
	sums, columns []byte
}

const (
	sectorBytes, sizeBytes, sumBytes = 4 << 10, 8, 4
	// A small file is thus kept twice.
	leastColumns, sectorsPerColumn = 16, 16
)

func sectorsIn(size int) int { return (size + sectorBytes - 1) / sectorBytes }

func columnBytes(size int) int {
	return min(size, sectorBytes*max(leastColumns, sectorsIn(size)/sectorsPerColumn))
}

func appendSum(to, data []byte) []byte {
	return binary.LittleEndian.AppendUint32(to, crc32.ChecksumIEEE(data))
}

func hasSum(data, sum []byte) bool {
	return crc32.ChecksumIEEE(data) == binary.LittleEndian.Uint32(sum)
}

func parityOf(file io.Reader, size int) (parity, error) {
	p, buffer := parity{size: size, columns: make([]byte, columnBytes(size))}, make([]byte, sectorBytes)
	for i := range sectorsIn(size) {
		sector := buffer[:min(sectorBytes, size-i*sectorBytes)]
		if _, err := io.ReadFull(file, sector); err != nil {
			return p, err
		}
		p.sums = appendSum(p.sums, sector)
		p.toggle(i, sector)
	}
	return p, nil
}

func (p parity) columnOf(sector int) []byte {
	return p.columns[sector*sectorBytes%len(p.columns):]
}

// toggle adds a sector to its column, or takes it out again.
func (p parity) toggle(i int, sector []byte) { subtle.XORBytes(p.columnOf(i), p.columnOf(i), sector) }

func (p parity) encode() []byte {
	data := slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(p.size)), p.sums, p.columns)
	return appendSum(data, data)
}

func decodeParity(data []byte) (p parity, sound bool) {
	end := len(data) - sumBytes
	if end < sizeBytes || !hasSum(data[:end], data[end:]) {
		return p, false
	}
	size, body := binary.LittleEndian.Uint64(data), data[sizeBytes:end]
	sums := sumBytes * sectorsIn(int(size))
	if size/sectorBytes > uint64(len(body)) || len(body) != sums+columnBytes(int(size)) {
		return p, false
	}
	return parity{int(size), body[:sums], body[sums:]}, true
}

// mend returns the file's bytes, or nil if it can make them no better. It uses the parity up.
func (p parity) mend(file io.ReaderAt) (mended []byte) {
	data, bad := make([]byte, p.size), map[int][]byte{}
	for i, sector := range slices.Collect(slices.Chunk(data, sectorBytes)) {
		_, _ = file.ReadAt(sector, int64(i)*sectorBytes) // the sum tells
		if hasSum(sector, p.sums[i*sumBytes:]) {
			p.toggle(i, sector)
		} else {
			bad[i] = sector
		}
	}
	for i, sector := range bad {
		if left := p.columnOf(i)[:len(sector)]; hasSum(left, p.sums[i*sumBytes:]) {
			copy(sector, left)
			mended = data
		}
	}
	return mended
}
