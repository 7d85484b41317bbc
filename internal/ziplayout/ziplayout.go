// Package ziplayout refuses a ZIP archive that tools would unpack differently.
//
// An archive says most things twice, and each tool believes another half. Package zip reads names and sizes
// from the directory. unzip takes sizes from the local headers and names from extra fields, Python prefers
// a ZIP64 end record, and a tool that reads a stream sees no directory at all. So a file that a person
// unpacks is the one that was checked only if both halves agree, and nothing lies between the entries.
//
// Offsets in records are those of PKWARE's APPNOTE.TXT.
package ziplayout

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
)

const (
	localBytes, centralBytes, endBytes, end64Bytes, locatorBytes = 30, 46, 22, 56, 20

	zip64Field, unicodePathField   = 1, 0x7075
	encryptedFlag, sizesFollowFlag = 1, 8

	// splitMark starts an archive that was to be split, even if one part held it all.
	splitMark = "PK\x07\x08"
)

var le = binary.LittleEndian

var (
	errTrailing  = errors.New("was altered: bytes follow its end")
	errAstray    = errors.New("was altered: it has bytes before its start, between its entries, or after its directory")
	errTwoEnds   = errors.New("was altered: its two end records disagree")
	errOtherName = errors.New("has a second name, under which tools would unpack it")
	errOtherBody = errors.New("has headers that disagree, so tools would unpack other bytes")
)

// Check looks at the file from which archive was read. It returns the entry that is at fault, or
// nil if that is the archive as a whole. A read that fails counts as a fault.
func Check(file *io.SectionReader, archive *zip.Reader) (*zip.File, error) {
	start, end, err := findDirectory(file, archive)
	if err != nil {
		return nil, err
	}
	type span struct{ start, end uint64 }
	spans, at := []span{{start, end}}, start
	for _, entry := range archive.File {
		header := record(file, at, centralBytes, "PK\x01\x02")
		if header == nil {
			return nil, errAstray
		}
		at += uint64(centralBytes + len(entry.Name) + len(entry.Extra) + len(entry.Comment))
		wide := widen(entry.Extra, header[24:], header[20:], header[42:])
		if wide == nil {
			return entry, errOtherBody
		}
		body, err := checkLocal(file, entry, wide[2])
		if err != nil {
			return entry, err
		}
		spans = append(spans, span{wide[2], body + entry.CompressedSize64})
	}
	if at != end {
		return nil, errAstray
	}
	// A gap may hold the sizes that follow an entry, but must be too short for another.
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	for i, next := range spans[1:] {
		if next.start < spans[i].end || next.start-spans[i].end >= localBytes {
			return nil, errAstray
		}
	}
	var first uint64
	if record(file, 0, len(splitMark), splitMark) != nil {
		first = uint64(len(splitMark))
	}
	if spans[0].start != first || spans[len(spans)-1].start != start {
		return nil, errAstray
	}
	return nil, nil
}

// findDirectory returns the directory's bounds, if the end records allow only one reading.
func findDirectory(file *io.SectionReader, archive *zip.Reader) (start, end uint64, err error) {
	end = uint64(file.Size()) - endBytes - uint64(len(archive.Comment))
	last := record(file, end, endBytes, "PK\x05\x06")
	if last == nil || int(le.Uint16(last[20:])) != len(archive.Comment) {
		return 0, 0, errTrailing
	}
	count, size, start := uint64(le.Uint16(last[10:])), uint64(le.Uint32(last[12:])), uint64(le.Uint32(last[16:]))
	if locator := record(file, end-locatorBytes, locatorBytes, "PK\x06\x07"); locator != nil {
		end -= locatorBytes + end64Bytes
		wide := record(file, end, end64Bytes, "PK\x06\x06")
		if wide == nil || le.Uint32(locator[4:]) != 0 || le.Uint64(locator[8:]) != end || le.Uint32(locator[16:]) != 1 {
			return 0, 0, errAstray
		}
		agrees := func(short, most uint64, long []byte) bool { return short == most || short == le.Uint64(long) }
		if !agrees(count, math.MaxUint16, wide[32:]) || !agrees(size, math.MaxUint32, wide[40:]) || !agrees(start, math.MaxUint32, wide[48:]) {
			return 0, 0, errTwoEnds
		}
		count, size, start = le.Uint64(wide[32:]), le.Uint64(wide[40:]), le.Uint64(wide[48:])
	}
	if start > end || end-start != size || count != uint64(len(archive.File)) {
		return 0, 0, errAstray
	}
	return start, end, nil
}

// checkLocal compares the local header at an offset with the directory's, and returns where the entry's bytes start.
func checkLocal(file *io.SectionReader, entry *zip.File, at uint64) (body uint64, err error) {
	header := record(file, at, localBytes, "PK\x03\x04")
	if header == nil {
		return 0, errOtherBody
	}
	nameBytes := int(le.Uint16(header[26:]))
	rest := record(file, at+localBytes, nameBytes+int(le.Uint16(header[28:])), "")
	if rest == nil {
		return 0, errOtherBody
	}
	name, extra := string(rest[:nameBytes]), rest[nameBytes:]
	// To a tool in C, a name ends at a zero byte.
	if name != entry.Name || strings.Contains(name, "\x00") || renames(extra, name) || renames(entry.Extra, name) {
		return 0, errOtherName
	}
	flags, sizes := le.Uint16(header[6:]), widen(extra, header[22:], header[18:])
	agrees := func(local, central uint64) bool { return local == central || local == 0 && flags&sizesFollowFlag != 0 }
	if (flags|entry.Flags)&encryptedFlag != 0 || le.Uint16(header[8:]) != entry.Method || !agrees(uint64(le.Uint32(header[14:])), uint64(entry.CRC32)) ||
		sizes == nil || !agrees(sizes[0], entry.UncompressedSize64) || !agrees(sizes[1], entry.CompressedSize64) ||
		entry.CompressedSize64 > uint64(file.Size()) {
		return 0, errOtherBody
	}
	body = at + localBytes + uint64(len(rest))
	if flags&sizesFollowFlag != 0 && entry.Method == zip.Store {
		err = checkEnd(file, entry, body)
	}
	return body, err
}

// renames reports whether a field for a Unicode path holds another name.
func renames(extra []byte, name string) bool {
	const versionAndCRC = 5
	return slices.ContainsFunc(fields(extra, unicodePathField), func(field []byte) bool {
		return len(field) > versionAndCRC && string(field[versionAndCRC:]) != name
	})
}

// widen reads numbers of 32 bits, and takes each that is all ones from the ZIP64 field. It returns nil unless exactly one field has it.
func widen(extra []byte, numbers ...[]byte) (values []uint64) {
	wide := fields(extra, zip64Field)
	for _, number := range numbers {
		value := uint64(le.Uint32(number))
		if value == math.MaxUint32 {
			if len(wide) != 1 || len(wide[0]) < 8 {
				return nil
			}
			value, wide[0] = le.Uint64(wide[0]), wide[0][8:]
		}
		values = append(values, value)
	}
	return values
}

// fields returns those of an entry's extra fields that have an id. The last may be cut short.
func fields(extra []byte, id uint16) (found [][]byte) {
	for len(extra) >= 4 {
		field := extra[4:min(len(extra), 4+int(le.Uint16(extra[2:])))]
		if le.Uint16(extra) == id {
			found = append(found, field)
		}
		extra = extra[4+len(field):]
	}
	return found
}

// record returns nil unless the file has such a record at that offset.
func record(file *io.SectionReader, at uint64, size int, signature string) []byte {
	p := make([]byte, size)
	if n, _ := file.ReadAt(p, int64(at)); n < size || !bytes.HasPrefix(p, []byte(signature)) {
		return nil
	}
	return p
}
