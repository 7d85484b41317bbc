//go:build unix

package atomicfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func wantMode(t *testing.T, path string, want os.FileMode) {
	t.Helper()
	if err := Write(path, []byte("confidential"), 0o644); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != want {
		t.Errorf("got %v, %v, want the mode %v", info.Mode(), err, want)
	}
}

func TestAFileIsNoMoreOpenThanItsOwnerHasChosen(t *testing.T) {
	private, public := filepath.Join(t.TempDir(), "private"), filepath.Join(t.TempDir(), "public")
	defer syscall.Umask(syscall.Umask(0o077))
	wantMode(t, private, 0o600)

	syscall.Umask(0o022)
	wantMode(t, private, 0o600)
	wantMode(t, public, 0o644)
}
