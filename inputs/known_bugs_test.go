//go:build knownbugs

package inputs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// A change is noticed by a file's size and time, and a writer can keep both.
func TestKnownBug_rewritten_input_keeps_its_time(t *testing.T) {
	file := filepath.Join(t.TempDir(), "a")
	write := func(text string) {
		if err := errors.Join(os.WriteFile(file, []byte(text), 0o600), os.Chtimes(file, time.Time{}, time.Unix(1e9, 0))); err != nil {
			t.Fatal(err)
		}
	}
	write("one")
	content, err := FromPath(file)
	if err != nil {
		t.Fatal(err)
	}
	if write("two"); content.CheckUnchanged() == nil {
		t.Error("a file that was rewritten counts as unchanged")
	}
}
