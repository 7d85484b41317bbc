package folderid

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/windows"
)

// Of returns a folder's identity. NTFS gives no index to a second folder.
func Of(folder string) (string, error) {
	opened, err := os.Open(folder)
	if err != nil {
		return "", err
	}
	defer opened.Close()
	var info windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(windows.Handle(opened.Fd()), &info); err != nil {
		return "", &os.PathError{Op: "identify", Path: folder, Err: err}
	}
	return fmt.Sprint(info.VolumeSerialNumber, info.FileIndexHigh, info.FileIndexLow), nil
}

// WrittenAt takes every file for a new one, since a copy can keep all of its dates here.
func WrittenAt(string) time.Time { return time.Now() }

// madeAt knows nothing, since a copy can keep that date here.
func madeAt(string) (made time.Time, known bool) { return made, false }
