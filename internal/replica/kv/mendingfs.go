package kv

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A mendingFS shows a stopped store's files as their spares say that they were. It changes none.
// A table or a blob file that is missing counts as one that was cut short.
type mendingFS struct {
	vfs.FS
	// sought has the names of the missing files that were asked for. Pebble opens only those that it has listed.
	sought *sync.Map
}

func (m mendingFS) Unwrap() vfs.FS { return m.FS }

// List leaves out the file of options, which Pebble would only compare with ours.
func (m mendingFS) List(dir string) ([]string, error) {
	names, err := m.FS.List(dir)
	for name := range m.sought.Range {
		names = append(names, name.(string))
	}
	names = append(names, missingBesideSpares(names)...)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }), err
}

func (m mendingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if hasBetterSpare(m.FS, path) {
		path = sparePath(m, path)
	}
	file, err := m.FS.Open(path, options...)
	if errors.Is(err, fs.ErrNotExist) && hasParity(path) {
		m.sought.Store(m.PathBase(path), true)
		file, err = vfs.NewMemFile(nil), nil
	}
	if p, sound := readParity(m.FS, path); sound && err == nil {
		if mended := p.mend(file); mended != nil {
			return vfs.NewMemFile(mended), file.Close()
		}
	}
	return file, err
}

// Stat gives a file that was cut short the size that it has once it is mended.
func (m mendingFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := m.FS.Stat(path)
	p, sound := readParity(m.FS, path)
	isCut, isMissing := sound && err == nil && info.Size() != int64(p.size), errors.Is(err, fs.ErrNotExist) && hasParity(path)
	if !isCut && !isMissing {
		return info, err
	}
	file, err := m.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Stat()
}
