package folderid

import (
	"fmt"
	"os"

	"golang.org/x/sys/windows"
)

// Of returns a folder's ID. NTFS gives no index to a second folder.
func Of(folder string) (ID, error) {
	opened, err := os.Open(folder)
	if err != nil {
		return ID{}, err
	}
	defer opened.Close()
	var info windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(windows.Handle(opened.Fd()), &info); err != nil {
		return ID{}, &os.PathError{Op: "identify", Path: folder, Err: err}
	}
	return ID{Text: fmt.Sprint(info.VolumeSerialNumber, info.FileIndexHigh, info.FileIndexLow)}, nil
}
