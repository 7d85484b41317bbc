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

func madeAt(folder string) (made time.Time, known bool) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_BTIME, &stat)
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)), err == nil && stat.Mask&unix.STATX_BTIME != 0
}
