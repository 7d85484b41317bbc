package bundle

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/ziplayout"
)

// The seal covers the parts, but not the ZIP headers around them. So the archive's
// comment, which ends the file, is the hash of every byte before it. It shows
// damage, not forgery. A tool that repacks the parts drops it, which is allowed.
const checksumBytes = 2 * sha256.Size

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
	if entry, err := ziplayout.Check(io.NewSectionReader(a.medium, 0, size), a.reader); entry != nil {
		return a.medium.refuse(printable(entry.Name), "%w", err)
	} else if err != nil {
		return a.medium.refuse(wholeArchive, "%w", err)
	}
	if a.reader.Comment == "" {
		return nil
	}
	want, err := contract.ParseHash(a.reader.Comment)
	if err == nil {
		err = copyChecked(io.Discard, io.NewSectionReader(a.medium, 0, size-checksumBytes), want)
	}
	if err != nil {
		return a.medium.refuse(wholeArchive, "was altered: its parts are sound, but its own checksum is not")
	}
	return nil
}
