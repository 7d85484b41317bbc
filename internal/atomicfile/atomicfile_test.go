//go:build unix

package atomicfile

import (
	"bytes"
	"errors"
	"io"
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

func TestADownloadIsAlwaysWhereTheNextRunLooksAndHasOneWriter(t *testing.T) {
	path, start := filepath.Join(t.TempDir(), "study.zip"), bytes.Repeat([]byte("x"), 1<<20)
	partial, broken := Beside(path, ".part"), errors.New("broken off")
	_, err := Resume(path, partial, 0o644, func(_ io.Reader, w io.Writer) error {
		_, _ = w.Write(start)
		if kept, _ := os.ReadFile(partial); !bytes.Equal(kept, start) {
			t.Errorf("a kill would leave %d bytes to go on from", len(kept))
		}
		size, err := Resume(path, partial, 0o644, func(had io.Reader, w io.Writer) error {
			_, err := io.Copy(w, had)
			return err
		})
		if size != 0 || err != nil {
			t.Errorf("a second writer took over %d bytes, or %v", size, err)
		}
		return broken
	})
	size, resumed := Resume(path, partial, 0o644, func(had io.Reader, _ io.Writer) error {
		_, err := io.Copy(io.Discard, had)
		return err
	})
	if left, _ := os.ReadDir(filepath.Dir(path)); !errors.Is(err, broken) || resumed != nil || size != 1<<20 || len(left) != 1 {
		t.Errorf("got %v, then %d bytes and %v, and the files %v", err, size, resumed, left)
	}
}
