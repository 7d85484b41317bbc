package wal

import (
	"io/fs"
	"syscall"
)

// inodeOf returns a file's number and change time, which no copy can preserve.
func inodeOf(info fs.FileInfo) (number, changed uint64) {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ino, uint64(stat.Ctim.Nano())
	}
	return 0, 0
}
