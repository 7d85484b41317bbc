package bundle

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
)

// The seal covers the parts, but not the ZIP headers around them. So the archive's
// comment, which ends the file, is the hash of every byte before it. It shows
// damage, not forgery. A tool that repacks the parts drops it, which is allowed.
const (
	checksumBytes = 2 * sha256.Size
	// endRecordBytes is the size of ZIP's last record, without its comment.
	endRecordBytes = 22
)

// checksummedZIP writes a ZIP archive that ends with its own hash.
type checksummedZIP struct {
	*zip.Writer
	out    io.Writer
	hasher hash.Hash
	// sink is where the ZIP writer's bytes go now.
	sink struct{ io.Writer }
}

func newChecksummedZIP(out io.Writer) *checksummedZIP {
	z := &checksummedZIP{out: out, hasher: sha256.New()}
	z.sink.Writer = io.MultiWriter(out, z.hasher)
	z.Writer = zip.NewWriter(&z.sink)
	return z
}

// Close holds the directory back, since the hash covers it and is written with it.
func (z *checksummedZIP) Close() error {
	var tail bytes.Buffer
	z.sink.Writer = &tail
	if err := errors.Join(z.SetComment(strings.Repeat("?", checksumBytes)), z.Writer.Close()); err != nil {
		return err
	}
	tail.Truncate(tail.Len() - checksumBytes)
	z.hasher.Write(tail.Bytes())
	tail.WriteString(contract.Hash(z.hasher.Sum(nil)).String())
	_, err := tail.WriteTo(z.out)
	return err
}

// checkContainer comes last, so that an altered part is refused by its own name.
func (a *archive) checkContainer() error {
	size := a.medium.file.Size()
	endAt := size - endRecordBytes - int64(len(a.comment))
	end := a.record(endAt, endRecordBytes, "PK\x05\x06")
	if end == nil {
		return a.medium.refuse(wholeArchive, "was altered: bytes follow its end")
	}
	if !a.directoryAdjoins(end, endAt) {
		return a.medium.refuse(wholeArchive, "was altered: it has bytes before its start, or after its directory")
	}
	if a.comment == "" {
		return nil
	}
	want, err := contract.ParseHash(a.comment)
	if err == nil {
		err = copyChecked(io.Discard, io.NewSectionReader(a.medium, 0, size-checksumBytes), want)
	}
	if err != nil {
		return a.medium.refuse(wholeArchive, "was altered: its parts are sound, but its own checksum is not")
	}
	return nil
}

// record returns nil unless the file has such a record at that offset.
func (a *archive) record(at int64, size int, signature string) []byte {
	p := make([]byte, size)
	if n, _ := a.medium.ReadAt(p, at); n < size || !bytes.HasPrefix(p, []byte(signature)) {
		return nil
	}
	return p
}

// directoryAdjoins reports whether the directory is just before the end records, by the offset
// that they give. The ZIP reader would guess at another, and other readers guess otherwise.
func (a *archive) directoryAdjoins(end []byte, endAt int64) bool {
	const end64Bytes, locatorBytes = 56, 20
	le, end64At := binary.LittleEndian, endAt-locatorBytes-end64Bytes
	if int64(le.Uint32(end[12:]))+int64(le.Uint32(end[16:])) == endAt {
		return true
	}
	end64 := a.record(end64At, end64Bytes, "PK\x06\x06")
	return end64 != nil && le.Uint64(end64[40:])+le.Uint64(end64[48:]) == uint64(end64At)
}
