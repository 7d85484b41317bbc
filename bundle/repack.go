package bundle

import (
	"archive/zip"
	"errors"
	"io"
	"os"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/ziplayout"
)

// WrapFalseEnds does for a pool's export what [Source.ReadsTwice] does for another. It rewrites the file
// only if a part holds a ZIP record that seems to end it, for which readers would refuse the export.
func WrapFalseEnds(path string) (size int64, err error) {
	size, err = checkLayout(path)
	if !errors.Is(err, ziplayout.ErrOtherEnd) {
		return size, nil // any other fault is for a reader to name
	}
	return atomicfile.Stream(path, 0o644, func(w io.Writer) error {
		archive, err := zip.OpenReader(path)
		if err != nil {
			return err
		}
		defer archive.Close() // before the rename, for Windows
		out := &writer{archive: newChecksummedZIP(w), source: Source{ReadsTwice: true}}
		for _, part := range archive.File {
			fill := func(w io.Writer) error {
				body, err := part.Open()
				if err == nil {
					defer body.Close()
					_, err = io.Copy(w, body)
				}
				return err
			}
			out.seal.SealedAt = part.Modified.UTC()
			out.file(part.Name, fill, fill)
		}
		if out.err != nil {
			return out.err
		}
		return out.archive.Close()
	})
}

func checkLayout(path string) (size int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if size, err = file.Seek(0, io.SeekEnd); err != nil {
		return 0, err
	}
	archive, err := zip.NewReader(file, size)
	if err == nil {
		_, err = ziplayout.Check(io.NewSectionReader(file, 0, size), archive)
	}
	return size, err
}
