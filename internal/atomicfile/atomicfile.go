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

	"github.com/rogpeppe/go-internal/robustio"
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
	return Resume(path, "", mode, func(_ io.Reader, w io.Writer) error { return write(w) })
}

// Resume is [Stream] for a long download. If that fails, what it wrote is kept in the file
// at partial, unless that is empty. The next call's write is given it, and adds the rest.
func Resume(path, partial string, mode os.FileMode, write func(had io.Reader, w io.Writer) error) (size int64, err error) {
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
	flags := os.O_RDWR | os.O_APPEND | os.O_CREATE | os.O_EXCL
	// The rename also keeps two writers from adding to one file.
	if info, err := os.Lstat(partial); err == nil && info.Mode().IsRegular() && os.Rename(partial, draft) == nil {
		flags = os.O_RDWR | os.O_APPEND
	}
	file, err := os.OpenFile(draft, flags, mode)
	if err != nil {
		return 0, fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	defer os.Remove(file.Name())
	defer file.Close()
	buffered := bufio.NewWriter(file)
	if err := write(file, buffered); err != nil {
		if kept, _ := file.Seek(0, io.SeekEnd); partial != "" && kept > 0 && file.Close() == nil {
			_ = os.Rename(draft, partial) // or the next call starts afresh
		}
		return 0, err
	}
	if err := errors.Join(buffered.Flush(), file.Sync()); err != nil {
		return 0, err
	}
	size, err = file.Seek(0, io.SeekEnd)
	if err := errors.Join(err, file.Close()); err != nil {
		return 0, err
	}
	return size, Rename(file.Name(), path)
}

// Rename is [os.Rename], and returns once a power cut cannot undo it. Windows renames
// nothing over a file that is open, so there it waits up to two seconds for readers to finish.
func Rename(from, to string) error {
	if err := robustio.Rename(from, to); err != nil {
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
