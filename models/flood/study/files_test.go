package study

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAStudyReadsTheSameFilesThroughALinkToItsFolder(t *testing.T) {
	project, elsewhere := t.TempDir(), t.TempDir()
	for folder, text := range map[string]string{project: "right", elsewhere: "wrong"} {
		if err := os.WriteFile(filepath.Join(folder, "peaks.csv"), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Mkdir(filepath.Join(project, "town"), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink(filepath.Join(project, "town"), filepath.Join(elsewhere, "link")); err != nil {
		t.Skip("this system makes no links:", err)
	}
	_, locate := Files(filepath.Join(elsewhere, "link", "study.toml"))
	for _, name := range []string{"../peaks.csv", `..\peaks.csv`} {
		if text, err := os.ReadFile(locate(name)); string(text) != "right" {
			t.Errorf("%s holds %q, %v", name, text, err)
		}
	}
}
