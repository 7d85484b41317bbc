package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
)

// folderLock is the file by which a folder is held.
const folderLock = ".tidepool.lock"

// ErrHeld says that another writer has a folder.
var ErrHeld = errors.New("another command is writing in it")

// tryLock is replaced by a test, which has no file system without locks.
var tryLock = (*flock.Flock).TryLock

// HoldFolder makes dir, and makes the caller its only writer until release, or until its process ends.
func HoldFolder(dir string) (release func(), err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, folderLock)
	release, err = hold(path)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.ENOLCK) {
		_ = os.Remove(path)
		return holdByMarker(path + "ed")
	}
	return release, err
}

// hold locks the file at path, which lasts only until release.
func hold(path string) (release func(), err error) {
	lock := flock.New(path, flock.SetPermissions(0o666))
	if locked, err := tryLock(lock); err != nil {
		return nil, err
	} else if !locked {
		return nil, ErrHeld
	}
	held, _ := lock.Stat()
	if named, _ := os.Stat(path); !os.SameFile(held, named) { // its last holder had it until just now, and removed it
		_ = lock.Close()
		return nil, ErrHeld
	}
	return func() {
		removed := os.Remove(path) == nil
		if _ = lock.Close(); !removed {
			_ = os.Remove(path) // Windows removes no file that is open
		}
	}, nil
}

// holdByMarker serves a file system without locks, as some clusters have. There a killed process leaves its marker behind.
func holdByMarker(path string) (release func(), err error) {
	if err := os.Mkdir(path, 0o755); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%w, or was killed and left %s, which you may then delete", ErrHeld, path)
	} else if err != nil {
		return nil, err
	}
	return func() { _ = os.Remove(path) }, nil
}
