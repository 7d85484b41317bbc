//go:build knownbugs && linux

package inputs

import (
	"os"
	"syscall"
	"testing"
)

// A change is noticed by a file's size and times. Only the first write to a mapped page sets those.
func TestKnownBug_rewritten_input_keeps_its_time(t *testing.T) {
	var mapped []byte
	local, _ := describeFile(t, false, func(path string) {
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
		t.Error("a file that was rewritten counts as unchanged")
	}
}
