package ziplayout

import (
	"archive/zip"
	"bytes"
	"errors"
	"hash/crc32"
	"io"
)

// If a stored entry's size follows its bytes, a tool that reads a stream takes it
// to end at the first sizesMark that has the CRC-32 of all before it.
const sizesMark, markAndCRC = "PK\x07\x08", 8

var errOtherEnd = errors.New("would end elsewhere for tools that read the archive as a stream, so they would unpack other files: unpack it with unzip, and pack it again with zip -0")

// An EndFinder is written a stored entry's bytes, and finds where such a tool would end it.
type EndFinder struct {
	Found bool
	size  uint64
	crc   uint32
	rest  []byte // which follows those bytes
}

func (f *EndFinder) Write(p []byte) (int, error) {
	if f.Found {
		return len(p), nil
	}
	f.rest = append(f.rest, p...)
	rest := f.rest
	for len(rest) >= markAndCRC {
		passed := bytes.Index(rest, []byte(sizesMark))
		if passed < 0 {
			passed = len(rest) - len(sizesMark)
		} else if passed == 0 && le.Uint32(rest[len(sizesMark):]) == f.crc {
			f.Found = true
			break
		}
		passed = max(passed, 1)
		f.crc, f.size, rest = crc32.Update(f.crc, crc32.IEEETable, rest[:passed]), f.size+uint64(passed), rest[passed:]
	}
	f.rest = append(f.rest[:0], rest...)
	return len(p), nil
}

func checkEnd(file *io.SectionReader, entry *zip.File, body uint64) error {
	var end EndFinder
	size := entry.CompressedSize64 + markAndCRC
	_, _ = io.CopyBuffer(&end, io.NewSectionReader(file, int64(body), int64(size)), make([]byte, min(size, 32<<10)))
	if !end.Found || end.size != entry.CompressedSize64 {
		return errOtherEnd
	}
	return nil
}
