package inputs

import (
	"io/fs"
	"syscall"
)

// changeTime is one that no writer can put back.
func changeTime(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }
