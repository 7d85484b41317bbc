package inputs

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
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

// Only the first write to a mapped page sets any of a file's times.
func TestAFileThatIsWrittenThroughAMappingIsJudgedByItsBytes(t *testing.T) {
	for _, folder := range []bool{false, true} {
		var mapped []byte
		local, _ := describeFile(t, folder, func(path string) {
			file, err := os.Create(path)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			_ = file.Truncate(3)
			if mapped, err = syscall.Mmap(int(file.Fd()), 0, 3, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED); err != nil {
				t.Fatal(err)
			}
			copy(mapped, "one")
		})
		if copy(mapped, "two"); local.CheckUnchanged() == nil {
			t.Errorf("a file that was rewritten counts as unchanged, in a folder: %v", folder)
		}
	}
}
