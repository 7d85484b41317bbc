// Package atomicfile replaces a file whole or not at all.
package atomicfile

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

const ownersRights = 0o700

// Write puts data at path, and returns once it is on disk. Readers, other writers and a power
// cut see the old contents or the new. The file has at most mode: the umask
// applies, and others get no right that the old file denied them.
func Write(path string, data []byte, mode os.FileMode) error {
	_, err := Stream(path, mode, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
	return err
}

// Stream is [Write] for what write produces, and returns its size. It refuses a bad path before calling write.
func Stream(path string, mode os.FileMode, write func(io.Writer) error) (int64, error) {
	// A rename would put a plain file in place of a device or a pipe.
	if old, err := os.Stat(path); err == nil && !old.Mode().IsRegular() {
		return 0, fmt.Errorf("cannot write %s: it is not a plain file", path)
	} else if err == nil {
		mode &= old.Mode() | ownersRights
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	draft := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"-"+rand.Text()[:10])
	file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return 0, fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	defer os.Remove(file.Name())
	defer file.Close()
	buffered := bufio.NewWriter(file)
	if err := write(buffered); err != nil {
		return 0, err
	}
	if err := errors.Join(buffered.Flush(), file.Sync()); err != nil {
		return 0, err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	if err := errors.Join(err, file.Close()); err != nil {
		return 0, err
	}
	return size, Rename(file.Name(), path)
}

// Rename is [os.Rename], and returns once a power cut cannot undo it.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(to))
	if err == nil {
		defer folder.Close()
		err = folder.Sync()
	}
	if CannotSyncDir(err) {
		return nil
	}
	return err
}

// CannotSyncDir tells a folder that is never synced from a sync that failed. That is one on
// Windows, on some network or read-only file systems, or that the user may not read.
func CannotSyncDir(err error) bool {
	return runtime.GOOS == "windows" || errors.Is(err, os.ErrPermission) || errors.Is(err, errors.ErrUnsupported) ||
		errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EBADF)
}
