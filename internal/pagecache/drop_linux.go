package pagecache

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Drop has the next reading of a file go to the disk, since the system's cache would hide a bad sector.
func Drop(files vfs.FS, path string) {
	file, err := files.Open(path)
	if err != nil {
		return // that reading meets the error too
	}
	defer file.Close()
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) // it is only advice
	}
}
