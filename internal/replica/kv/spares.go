package kv

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// One bad sector in a table, a blob file or the manifest, which lists those, can cost records that all others rest on.
// So each has a spare beside it: the manifest a copy, and the others their [parity].
//
// A spare is checked before it is used. So it is not synced, and the store goes on if it cannot be written.
const sparePrefix, spareSuffix, manifestPrefix = "spare-", ".bin", "MANIFEST-"

func sparePath(fs vfs.FS, path string) string {
	return fs.PathJoin(fs.PathDir(path), sparePrefix+fs.PathBase(path)+spareSuffix)
}

func isManifest(fs vfs.FS, path string) bool {
	return strings.HasPrefix(fs.PathBase(path), manifestPrefix)
}

func hasParity(path string) bool {
	return strings.HasSuffix(path, tableSuffix) || strings.HasSuffix(path, blobSuffix)
}

func readParity(fs vfs.FS, path string) (p parity, sound bool) {
	if !hasParity(path) {
		return p, false
	}
	file, err := fs.Open(sparePath(fs, path))
	if err != nil {
		return p, false
	}
	defer file.Close()
	data, _ := io.ReadAll(file) // the sum tells
	return decodeParity(data)
}

func writeParity(fs vfs.FS, path string) error {
	const readBytes = 256 << 10
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	p, err := parityOf(bufio.NewReaderSize(file, readBytes), int(info.Size()))
	if err != nil {
		return err
	}
	spare, err := fs.Create(sparePath(fs, path), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = spare.Write(p.encode())
	return errors.Join(err, spare.Close())
}

// renewParity is for a file that has just been found sound. It leaves the last of the disk alone: a write
// that finds no room spends the ballast and then waits, and the coordinator stores nothing meanwhile.
func renewParity(fs vfs.FS, path string) {
	const mostLeft, shareLeft = 1 << 30, 8 // as objects leave
	if disk, err := fs.GetDiskUsage(fs.PathDir(path)); err == nil && disk.AvailBytes < min(mostLeft, disk.TotalBytes/shareLeft) {
		return
	}
	if _, sound := readParity(fs, path); !sound && hasParity(path) {
		_ = writeParity(fs, path) // or the next check does
	}
}

// A sparingFS writes and deletes spares along with their files.
type sparingFS struct{ vfs.FS }

func (s sparingFS) Unwrap() vfs.FS { return s.FS }

func (s sparingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(path, category)
	switch {
	case err != nil:
	case hasParity(path):
		return newFile{file, s.FS, path}, nil
	case isManifest(s, path):
		if spare, err := s.FS.Create(sparePath(s, path), category); err == nil {
			return &copiedFile{File: file, spare: spare}, nil
		}
	}
	return file, err
}

func (s sparingFS) Remove(path string) error {
	_ = s.FS.Remove(sparePath(s, path)) // most kinds of file have none
	return s.FS.Remove(path)
}

// removeStraySpares deletes those whose files an earlier release has deleted.
func removeStraySpares(fs vfs.FS, dir string) {
	names, _ := fs.List(dir) // or the next start does it
	for _, name := range missingBesideSpares(names) {
		_ = fs.Remove(sparePath(fs, fs.PathJoin(dir, name)))
	}
}

func missingBesideSpares(names []string) (missing []string) {
	slices.Sort(names)
	for _, name := range names {
		original, isSpare := strings.CutPrefix(strings.TrimSuffix(name, spareSuffix), sparePrefix)
		if _, found := slices.BinarySearch(names, original); isSpare && !found {
			missing = append(missing, original)
		}
	}
	return missing
}

type newFile struct {
	vfs.File
	fs   vfs.FS
	path string
}

func (t newFile) Close() error {
	err := t.File.Close()
	if err == nil {
		_ = writeParity(t.fs, t.path) // or the next check of the files does
	}
	return err
}

type copiedFile struct {
	vfs.File
	spare vfs.File
	// failed ends the spare, since the records after a gap would pass for a whole manifest.
	failed error
}

func (f *copiedFile) Write(data []byte) (int, error) {
	same := bytes.Clone(data) // a file may change the data that it is given
	written, err := f.File.Write(data)
	if f.failed == nil {
		_, f.failed = f.spare.Write(same[:written])
	}
	return written, err
}

func (f *copiedFile) Close() error {
	_ = f.spare.Close()
	return f.File.Close()
}
