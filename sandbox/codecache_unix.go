//go:build unix

package sandbox

import (
	"io/fs"
	"os"
	"syscall"
)

func isPrivate(file fs.FileInfo) bool {
	return file.Mode().Perm()&0o077 == 0 && int(file.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}
