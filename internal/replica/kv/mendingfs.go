package kv

import (
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A mendingFS shows a stopped store's files as their spares say that they were. It changes none.
type mendingFS struct{ vfs.FS }

func (m mendingFS) Unwrap() vfs.FS { return m.FS }

// List leaves out the file of options, which Pebble would only compare with ours.
func (m mendingFS) List(dir string) ([]string, error) {
	names, err := m.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }), err
}

func (m mendingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if spare := sparePath(m, path); isManifest(m, path) && m.soundRecordsIn(spare) > m.soundRecordsIn(path) {
		path = spare
	}
	file, err := m.FS.Open(path, options...)
	if p, sound := readParity(m.FS, path); sound && err == nil {
		if mended := p.mend(file); mended != nil {
			return vfs.NewMemFile(mended), file.Close()
		}
	}
	return file, err
}

// Stat gives a table that was cut short the size that it has once it is mended.
func (m mendingFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := m.FS.Stat(path)
	if p, sound := readParity(m.FS, path); !sound || err != nil || info.Size() == int64(p.size) {
		return info, err
	}
	file, err := m.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Stat()
}

func (m mendingFS) soundRecordsIn(manifest string) (count int) {
	file, err := m.FS.Open(manifest)
	if err != nil {
		return 0
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; count++ {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return count
		}
	}
}
