package inputs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
)

// describeFile writes a file in a new folder, and describes one of the two.
func describeFile(t *testing.T, folder bool, prepare func(file string)) (*Local, string) {
	t.Helper()
	root := t.TempDir()
	file := filepath.Join(root, "a")
	if prepare(file); !folder {
		root = file
	}
	content, err := FromPath(root)
	if err != nil {
		t.Fatal(err)
	}
	local, err := Describe([]contract.Input{content.Outline("x", false)}, []*Content{content})
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(20 * time.Millisecond) // a file's times go in ticks
	return local, file
}

func TestAFileThatKeepsItsSizeAndTimeIsJudgedByItsBytes(t *testing.T) {
	write := func(file, text string) {
		if err := errors.Join(os.WriteFile(file, []byte(text), 0o600), os.Chtimes(file, time.Time{}, time.Unix(1e9, 0))); err != nil {
			t.Fatal(err)
		}
	}
	for _, folder := range []bool{false, true} {
		for _, text := range []string{"one", "two"} {
			local, file := describeFile(t, folder, func(file string) { write(file, "one") })
			if write(file, text); (local.CheckUnchanged() == nil) != (text == "one") {
				t.Errorf("rewritten as %q, in a folder: %v: got %v", text, folder, local.CheckUnchanged())
			}
		}
	}
}
