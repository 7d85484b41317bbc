// Package muncie is the example flood study: the White River at Muncie, Indiana.
// Its README gives the data's source and licence.
package muncie

import (
	"embed"
	"io/fs"
	"os"
)

// StudyFile is the name of the study among the files.
const StudyFile = "study.toml"

//go:embed data
var data embed.FS

// Write copies the study and its data into dir. It overwrites nothing.
func Write(dir string) error {
	files, err := fs.Sub(data, "data")
	if err != nil {
		return err
	}
	return os.CopyFS(dir, files)
}
