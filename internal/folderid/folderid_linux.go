package folderid

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Of returns a folder's identity. Its inode's number alone would not do, since a copy may get that of a folder which is gone.
// The device's number is left out, since it can change at a restart.
func Of(folder string) (string, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return "", &os.PathError{Op: "statx", Path: folder, Err: err}
	}
	return fmt.Sprint(stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), nil
}

// MadeAt returns when a folder was made. One whose file system does not say counts as new.
func MadeAt(folder string) time.Time {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return time.Now()
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec))
}
