package bundle

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
)

const (
	// The directory may have freeDirectoryBytes, and entryBytes for each file of an input or a source, which
	// allows for the longest path. That many entries fit maxDirectoryBytes with room to spare.
	freeDirectoryBytes, entryBytes, maxDirectoryBytes = 1 << 20, 512, inputs.MaxEntries * entryBytes
	// An archive that a tool has repacked may unpack to maxInflation times its
	// size, plus freeBytes. That admits text grids, and stops bombs.
	maxInflation = 20
	freeBytes    = 16 << 20
)

var errHugeDirectory = errors.New("lists far more parts than an export has")

// archive is a ZIP file whose names and sizes are harmless.
type archive struct {
	files  []*zip.File
	byName map[string]*zip.File
	reader *zip.Reader
	medium *medium
}

func openArchive(r io.ReaderAt, size int64) (*archive, error) {
	from := &medium{file: io.NewSectionReader(r, 0, size), left: freeDirectoryBytes}
	reader, err := zip.NewReader(from, size)
	switch {
	case errors.Is(err, errHugeDirectory):
		return nil, &PartError{wholeArchive, err}
	case err != nil && !errors.Is(err, zip.ErrInsecurePath):
		return nil, from.refuse(wholeArchive, "is truncated, or is not an export (%w)", err)
	}
	from.listed = true

	a := &archive{byName: map[string]*zip.File{}, reader: reader, medium: from}
	room := freeBytes + maxInflation*uint64(size)
	for _, file := range reader.File {
		if isInputFolder(file.Name) && file.UncompressedSize64 == 0 {
			continue // tools add an entry for a folder
		}
		if err := a.admit(file, room); err != nil {
			return nil, &PartError{printable(file.Name), err}
		}
		room -= file.UncompressedSize64
	}
	return a, nil
}

func isInputFolder(name string) bool {
	inside := strings.HasPrefix(name, inputsFolder) || strings.HasPrefix(name, sourcesFolder)
	return name == indexesFolder || inside && strings.HasSuffix(name, "/") && isPlainPath(name)
}

func isPlainPath(name string) bool {
	return fs.ValidPath(strings.TrimSuffix(name, "/")) && !strings.ContainsAny(name, `\:`)
}

func (a *archive) admit(file *zip.File, room uint64) error {
	switch {
	case !isPlainPath(file.Name):
		return errors.New("is a path that leaves the archive")
	case !file.Mode().IsRegular():
		return errors.New("is a link or a folder, not a plain file")
	case a.byName[file.Name] != nil:
		return errors.New("appears twice")
	case file.UncompressedSize64 > room:
		return fmt.Errorf("is a compression bomb: it would unpack to %d bytes", file.UncompressedSize64)
	}
	a.files, a.byName[file.Name] = append(a.files, file), file
	return nil
}

// printable quotes a name from the archive, unless it is plain.
func printable(name string) string {
	if quoted := fmt.Sprintf("%+.220q", name); name == "" || quoted != `"`+name+`"` {
		return quoted
	}
	return name
}

// use calls read with a part that has at most limit bytes. It must read it all.
// The ZIP reader never yields more than the size that a part declares.
func (a *archive) use(name string, limit uint64, read func(body io.Reader, size uint64) error) error {
	file := a.byName[name]
	if file == nil {
		return refuse(name, "is missing")
	}
	if file.UncompressedSize64 > limit {
		return refuse(name, "was altered: it has %d bytes, but can have at most %d", file.UncompressedSize64, limit)
	}
	body, err := file.Open()
	if errors.Is(err, zip.ErrAlgorithm) {
		return refuse(name, "is neither stored nor deflated: pack the archive again with one of those methods")
	}
	sum := crc32.NewIEEE() // the ZIP reader passes over a CRC-32 of zero
	if err == nil {
		defer body.Close()
		err = read(io.TeeReader(body, sum), file.UncompressedSize64)
	}
	if err == nil && sum.Sum32() != file.CRC32 {
		err = zip.ErrChecksum
	}
	if err != nil {
		return a.medium.refuse(name, "was altered: %w", err)
	}
	return nil
}

// check streams a part, and compares its hash.
func (a *archive) check(name string, limit uint64, want contract.Hash) error {
	return a.use(name, limit, func(body io.Reader, _ uint64) error { return copyChecked(io.Discard, body, want) })
}

// load returns a part that has the given hash.
func (a *archive) load(name string, limit uint64, want contract.Hash) ([]byte, error) {
	var data bytes.Buffer
	err := a.use(name, limit, func(body io.Reader, size uint64) error {
		data.Grow(int(size))
		return copyChecked(&data, body, want)
	})
	return data.Bytes(), err
}

// readerAt returns a part's bytes, unchecked. It unpacks a compressed one into memory.
func (a *archive) readerAt(name string) (io.ReaderAt, error) {
	file := a.byName[name]
	if file.Method != zip.Store {
		data, err := a.read(name, file.UncompressedSize64)
		return bytes.NewReader(data), err
	}
	start, err := file.DataOffset()
	return io.NewSectionReader(a.medium.file, start, int64(file.UncompressedSize64)), err
}

// read returns a part that has at most limit bytes, unchecked.
func (a *archive) read(name string, limit uint64) ([]byte, error) {
	var data bytes.Buffer
	err := a.use(name, limit, func(body io.Reader, size uint64) error {
		data.Grow(int(size) + bytes.MinRead)
		_, err := data.ReadFrom(body)
		return err
	})
	return data.Bytes(), err
}

// A medium is the file as the ZIP reader sees it.
type medium struct {
	file *io.SectionReader
	// Until the directory is listed, these keep the ZIP reader from loading one of any size.
	read, left int64
	listed     bool
	failed     error
}

func (m *medium) ReadAt(p []byte, offset int64) (int, error) {
	n, err := m.file.ReadAt(p, offset)
	if !m.listed {
		m.read += int64(n)
		m.left += int64(entryBytes*(bytes.Count(p[:n], []byte(inputsFolder))+bytes.Count(p[:n], []byte(sourcesFolder))) - n)
		if m.left < 0 || m.read > maxDirectoryBytes {
			return 0, errHugeDirectory
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		m.failed = err
	}
	return n, err
}

// refuse blames a part only if the file could be read: a failing disk is no forgery.
func (m *medium) refuse(part, format string, args ...any) error {
	if m.failed != nil {
		return fmt.Errorf("%s could not be read: %w", part, m.failed)
	}
	return refuse(part, format, args...)
}
