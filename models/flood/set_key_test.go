package flood

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

func TestAMovedFolderKeepsItsSetAndACopyGetsItsOwn(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	original, copied, moved := filepath.Join(root, "original"), filepath.Join(root, "copied"), filepath.Join(root, "moved")
	do := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	keyOf := func(folder string) string {
		t.Helper()
		key, err := setKey(folder)
		do(err)
		return key
	}
	do(os.Mkdir(original, 0o755))
	key := keyOf(original)

	do(os.CopyFS(copied, os.DirFS(original)))
	if own := keyOf(copied); own == key || keyOf(copied) != own || keyOf(original) != key {
		t.Error("a copy and its original do not each keep a set of their own")
	}

	do(os.Rename(original, moved))
	if keyOf(moved) != key {
		t.Error("a folder that was moved lost its set")
	}
	if link := filepath.Join(root, "link"); os.Symlink(moved, link) == nil && keyOf(link) != key {
		t.Error("a link to a folder was taken for a copy")
	}

	noteElsewhere := func(folder string) {
		text, _ := json.Marshal(keyNote{Key: key, Host: "another host", Folder: folder})
		do(os.WriteFile(filepath.Join(moved, keyNoteFile), text, 0o644))
	}
	if noteElsewhere(moved); keyOf(moved) != key {
		t.Error("a folder lost its set when its host was renamed")
	}
	if noteElsewhere(original); keyOf(moved) == key {
		t.Error("a copy from another host joined its original's set")
	}
}
