// Package atomicfile replaces a file whole or not at all, and keeps a folder to one writer.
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

// Beside returns the name of path with a suffix, in the folder of the file that it stands for.
func Beside(path, suffix string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return path + suffix
}

// claim makes the caller the only writer of a partial file until release, or until its process ends.
func claim(partial string) (release func(), ok bool) {
	if info, err := os.Lstat(partial); partial == "" || err == nil && !info.Mode().IsRegular() {
		return nil, false
	}
	release, err := hold(partial + ".lock") // Windows would keep us from writing to a file that is itself locked
	return release, err == nil
}

// Resume is [Stream] for a long download, which it writes to the file at partial, [Beside] path. However it ends, the
// next call's write is given what is there, and adds the rest. A call that finds another at work there starts afresh.
func Resume(path, partial string, mode os.FileMode, write func(had io.Reader, w io.Writer) error) (size int64, err error) {
	// A rename would put a plain file in place of a device or a pipe.
	if old, err := os.Stat(path); err == nil && !old.Mode().IsRegular() {
		return 0, fmt.Errorf("cannot write %s: it is not a plain file", path)
	} else if err == nil {
		mode &= old.Mode() | ownersRights
	}
	path = Beside(path, "")
	draft := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"-"+rand.Text()[:10])
	flags := os.O_RDWR | os.O_APPEND | os.O_CREATE | os.O_EXCL
	release, resumable := claim(partial)
	if resumable {
		defer release()
		draft, flags = partial, flags&^os.O_EXCL
	}
	file, err := os.OpenFile(draft, flags, mode)
	if err != nil {
		return 0, fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	defer func() {
		file.Close()
		if left, err := os.Stat(draft); err == nil && (!resumable || left.Size() == 0) {
			os.Remove(draft)
		}
	}()
	buffered := bufio.NewWriter(file)
	if err := write(file, buffered); err != nil {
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
