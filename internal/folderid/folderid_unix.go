//go:build unix

package folderid

import (
	"time"

	"golang.org/x/sys/unix"
)

// WrittenAt returns when a file's inode last changed. One that cannot be read counts as new.
func WrittenAt(file string) time.Time {
	var stat unix.Stat_t
	if unix.Stat(file, &stat) != nil {
		return time.Now()
	}
	return time.Unix(stat.Ctim.Unix())
}
