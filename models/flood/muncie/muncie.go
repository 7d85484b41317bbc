// Package muncie is the example flood study: the White River at Muncie, Indiana.
// Its README gives the data's source and licence.
package muncie

import (
	"embed"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// StudyFile is the name of the study among the files.
const StudyFile = "study.toml"

//go:embed data
var data embed.FS

// Write copies the study and its data into dir. If any of the files is there
// already, it writes nothing.
func Write(dir string) error {
	files, err := fs.Sub(data, "data")
	if err != nil {
		return err
	}
	entries, err := fs.ReadDir(files, ".")
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists already; choose another folder", path)
		}
	}
	return os.CopyFS(dir, files)
}
