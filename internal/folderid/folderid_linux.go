package folderid

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Of returns a folder's ID. Its inode's number alone would not do, since a copy may get that of a folder which is gone.
// The device's number is left out, since it can change at a restart.
func Of(folder string) (id ID, err error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return id, &os.PathError{Op: "statx", Path: folder, Err: err}
	}
	if stat.Mask&unix.STATX_BTIME != 0 && stat.Btime.Sec != 0 {
		id.Born = time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UTC()
	}
	id.Text = fmt.Sprintf("%d %s", stat.Ino, id.Born.Format(time.RFC3339Nano))
	return id, nil
}
