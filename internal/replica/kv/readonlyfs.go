package kv

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A ReadOnlyFS lets a stopped coordinator's folder be read and left as it is, since its disk may be full or failing.
// Opening a folder locks it, syncs it and tidies it. None of that reaches the disk.
type ReadOnlyFS struct{ vfs.FS }

func scratchFile() (vfs.File, error) {
	return vfs.NewMem().Create("scratch", vfs.WriteCategoryUnspecified)
}

// OpenReadWrite returns a file that is thrown away.
func (ReadOnlyFS) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return scratchFile()
}

// OpenDir is only ever called to sync.
func (ReadOnlyFS) OpenDir(string) (vfs.File, error) { return scratchFile() }

// Lock keeps nobody out.
func (ReadOnlyFS) Lock(string) (io.Closer, error) { return scratchFile() }

// Remove leaves the file.
func (ReadOnlyFS) Remove(string) error { return nil }
