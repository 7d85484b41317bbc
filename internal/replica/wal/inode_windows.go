package wal

import (
	"io/fs"
	"syscall"
)

// inodeOf has no file number to give here, but a copy has a new creation time.
func inodeOf(info fs.FileInfo) (number, changed uint64) {
	if data, ok := info.Sys().(*syscall.Win32FileAttributeData); ok {
		return 0, uint64(data.CreationTime.Nanoseconds())
	}
	return 0, 0
}
