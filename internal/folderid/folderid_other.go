//go:build !linux && !windows

package folderid

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

// Of returns a folder's identity. The file systems of macOS give no number to a second folder.
func Of(folder string) (string, error) {
	var stat syscall.Stat_t
	if err := syscall.Stat(folder, &stat); err != nil {
		return "", &os.PathError{Op: "stat", Path: folder, Err: err}
	}
	return fmt.Sprint(stat.Ino), nil
}

// madeAt knows nothing, since a copy can keep that date here.
func madeAt(string) (made time.Time, known bool) { return made, false }
