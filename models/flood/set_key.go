package flood

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
)

// keyNoteFile, beside the jobs' folders, has the key of their set. It is written before the pool hears of that.
const keyNoteFile = "set.key"

// A keyNote says where it was written, since a new study often begins as a copy of another's folder. In the
// original's set, the copy would be shown to all who may read that, and deleting either would delete both.
type keyNote struct {
	Key    string `json:"key"`
	Host   string `json:"host"`
	Folder string `json:"folder"`
}

// setKey returns the key of the set that has a folder's jobs. The folder keeps it if it is moved, and a copy gets its own.
func setKey(folder string) (string, error) {
	saved, err := readKeyNote(folder)
	if err != nil {
		return "", err
	}
	here := keyNote{Key: saved.Key}
	here.Host, _ = os.Hostname() // without one, the folder alone decides
	if folder, err = filepath.Abs(folder); err != nil {
		return "", err
	}
	if here.Folder, err = filepath.EvalSymlinks(folder); err != nil {
		return "", err
	}
	if saved.Key == "" || saved.isCopyAt(here) {
		here.Key = rand.Text()
	}
	text, _ := json.Marshal(here)
	return here.Key, atomicfile.Write(filepath.Join(folder, keyNoteFile), text, 0o644)
}

// isCopyAt takes a folder for a copy unless it can see that the original is gone.
func (n keyNote) isCopyAt(here keyNote) bool {
	if isSameFolder(n.Folder, here.Folder) { // on any host, since a container has a new name each time
		return false
	}
	original, err := readKeyNote(n.Folder)
	return n.Host != here.Host || err != nil || original.Key == n.Key
}

func isSameFolder(a, b string) bool {
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}

// readKeyNote returns the zero note for a folder that has none.
func readKeyNote(folder string) (note keyNote, err error) {
	path := filepath.Join(folder, keyNoteFile)
	text, err := os.ReadFile(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return note, nil
	case err == nil && json.Unmarshal(text, &note) != nil:
		err = fmt.Errorf("%s is damaged: delete it, and the study is computed afresh", path)
	}
	return note, err
}
