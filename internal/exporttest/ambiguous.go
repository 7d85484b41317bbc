package exporttest

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

var le = binary.LittleEndian

// Ambiguous returns archives in which package zip finds these entries, and some common tool
// finds others. They are keyed by their tricks. The one under "" has none, and is sound.
func (e Entries) Ambiguous() map[string][]byte {
	victim, forged := e[len(e)-1], []byte("forged\n")
	renamed, longer, other, cut := victim, victim, victim, Entry{FileHeader: zip.FileHeader{Name: "inputs/x\x00/"}}
	renamed.Extra = slices.Concat([]byte{0x75, 0x70, 6, 0, 1}, le.AppendUint32(nil, crc32.ChecksumIEEE([]byte(victim.Name))), []byte("x"))
	longer.Data = slices.Concat(victim.Data, forged)
	other.Name = "x"

	var bodies, directory []byte
	for _, entry := range e[:len(e)-1] {
		directory = append(directory, entry.central(len(bodies))...)
		bodies = append(bodies, entry.local()...)
	}
	at := len(bodies)
	pack := func(local []byte, central ...[]byte) []byte {
		listed := slices.Concat(directory, slices.Concat(central...))
		count := uint16(len(e) - 1 + len(central))
		end, _ := binary.Append([]byte("PK\x05\x06\x00\x00\x00\x00"), le, struct {
			Counts      [2]uint16
			Size, Start uint32
			Comment     uint16
		}{[2]uint16{count, count}, uint32(len(listed)), uint32(at + len(local)), 0})
		return slices.Concat(bodies, local, listed, end)
	}
	local, central := victim.local(), victim.central(at)
	patched := func(offset int, value byte) []byte {
		header := bytes.Clone(local)
		header[offset] = value
		return header
	}

	// The last entry's comment holds a second directory, which lacks that entry, and its ZIP64 end records.
	second := uint64(at + len(local) + len(directory) + len(central))
	commented, fewer := victim, uint64(len(e)-1)
	end64, _ := binary.Append([]byte("PK\x06\x06,\x00\x00\x00\x00\x00\x00\x00-\x00-\x00"), le, []uint64{0, fewer, fewer, uint64(len(directory)), second})
	locator := le.AppendUint32(le.AppendUint64([]byte("PK\x06\x07\x00\x00\x00\x00"), second+uint64(len(directory))), 1)
	commented.Comment = string(slices.Concat(directory, end64, locator))

	// The last entry's sizes follow it, but with no mark by which a stream's reader could find them.
	const sizesFollow, crcAt, nameSizeAt = 8, 14, 26
	unmarked := slices.Concat(patched(6, sizesFollow), local[crcAt:nameSizeAt])

	return map[string][]byte{
		"an end that a stream does not show": pack(unmarked, central),
		"":                                   pack(local, central),
		"a Unicode path in the directory":    pack(local, renamed.central(at)),
		"a Unicode path in a local header":   pack(renamed.local(), central),
		"another name in a local header":     pack(other.local(), central),
		"another size in a local header":     pack(longer.local(), central),
		"another method in a local header":   pack(patched(8, byte(zip.Deflate)), central),
		"encryption in a local header":       pack(patched(6, 1), central),
		"an entry that is not listed":        pack(slices.Concat(local, longer.local()), central),
		"a folder with a zero in its name":   pack(slices.Concat(local, cut.local()), central, cut.central(at+len(local))),
		"a second directory, through ZIP64":  pack(local, commented.central(at)),
		"bytes before the first entry":       append([]byte("#!/bin/sh\n"), pack(local, central)...),
	}
}

// shared is the part that an entry's two headers have in common. Its data is stored.
func (e Entry) shared() []byte {
	size := uint32(len(e.Data))
	fields, _ := binary.Append([]byte{20, 0, 0, 0, 0, 0, 0, 0, 33, 0}, le, []uint32{crc32.ChecksumIEEE(e.Data), size, size})
	return le.AppendUint16(le.AppendUint16(fields, uint16(len(e.Name))), uint16(len(e.Extra)))
}

func (e Entry) local() []byte {
	return slices.Concat([]byte("PK\x03\x04"), e.shared(), []byte(e.Name), e.Extra, e.Data)
}

func (e Entry) central(offset int) []byte {
	rest := le.AppendUint32(append(le.AppendUint16(nil, uint16(len(e.Comment))), make([]byte, 8)...), uint32(offset))
	return slices.Concat([]byte("PK\x01\x02\x14\x00"), e.shared(), rest, []byte(e.Name), e.Extra, []byte(e.Comment))
}

// EndingAt returns a file that a stream's reader would take to end after size bytes, if crcError is zero. Harmless marks come before that.
func EndingAt(size int, crcError uint32) []byte {
	before := make([]byte, size)
	copy(before[size/2:], "PK\x07\x08PK\x07\x08")
	return le.AppendUint32(slices.Concat(before, []byte("PK\x07\x08")), crc32.ChecksumIEEE(before)+crcError)
}
