//go:build !linux && !windows

package folderid

import (
	"fmt"
	"os"
	"syscall"
)

// Of returns a folder's ID. The file systems of macOS give no number to a second folder.
func Of(folder string) (ID, error) {
	var stat syscall.Stat_t
	if err := syscall.Stat(folder, &stat); err != nil {
		return ID{}, &os.PathError{Op: "stat", Path: folder, Err: err}
	}
	return ID{Text: fmt.Sprint(stat.Ino)}, nil
}
