package ballast

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// An FS turns a full disk into a slow one: what needs room takes it from the ballast, or waits for it.
// Nothing is acknowledged meanwhile, a leader hands over, and the coordinator
// goes on by itself once there is room. A failed sync is never tried again,
// since the kernel may have dropped the data.
type FS struct {
	vfs.FS
	ballast *ballast
	logDir  string
	// running is set once the store is open, without which the log is of no use.
	running atomic.Bool
	stop    <-chan struct{}
	waiting atomic.Pointer[error]
	warn    func(error)
}

// New returns the file system for a data folder, whose log is in logDir. Nothing waits once stop is closed. warn hears when waiting begins.
func New(under vfs.FS, data, logDir string, stop <-chan struct{}, warn func(error)) *FS {
	return &FS{FS: under, ballast: newBallast(under, data), logDir: logDir, stop: stop, warn: warn}
}

// Opened says that the store is open. From then on half of the ballast is for the log alone.
func (fs *FS) Opened() { fs.running.Store(true) }

// KeepFilled takes the ballast back whenever there is room, until ctx ends.
func (fs *FS) KeepFilled(ctx context.Context) {
	const interval = time.Minute
	for ok := true; ok; ok = wait.For(ctx, interval) {
		fs.ballast.refill()
	}
}

// Waiting returns the error that a write is waiting out, if one is.
func (fs *FS) Waiting() error {
	if err := fs.waiting.Load(); err != nil {
		return *err
	}
	return nil
}

func (fs *FS) retry(path string, attempt func() error) error {
	const pause = 100 * time.Millisecond
	leaving := 0
	if fs.running.Load() && !strings.HasPrefix(path, fs.logDir) {
		leaving = ballastSlices / 2
	}
	for waited := false; ; waited = true {
		err := attempt()
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) && !errors.Is(err, syscall.EMFILE) {
			if waited {
				fs.waiting.Store(nil)
			}
			return err
		}
		if !errors.Is(err, syscall.EMFILE) && fs.ballast.release(leaving) {
			continue
		}
		if fs.waiting.Swap(new(err)) == nil {
			fs.warn(err)
		}
		select {
		case <-fs.stop:
			return err
		case <-time.After(pause):
		}
	}
}

func (fs *FS) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := fs.retry(name, func() (err error) { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return patientFile{file, fs, name}, nil
}

// Create implements [vfs.FS].
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

// Open implements [vfs.FS].
func (fs *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

// OpenReadWrite implements [vfs.FS].
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

// OpenDir implements [vfs.FS].
func (fs *FS) OpenDir(name string) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

// List implements [vfs.FS].
func (fs *FS) List(dir string) (names []string, err error) {
	err = fs.retry(dir, func() (err error) { names, err = fs.FS.List(dir); return err })
	return names, err
}

// Rename implements [vfs.FS].
func (fs *FS) Rename(from, to string) error {
	return fs.retry(to, func() error { return fs.FS.Rename(from, to) })
}

// MkdirAll implements [vfs.FS].
func (fs *FS) MkdirAll(dir string, mode os.FileMode) error {
	return fs.retry(dir, func() error { return fs.FS.MkdirAll(dir, mode) })
}

// RemoveAll implements [vfs.FS].
func (fs *FS) RemoveAll(dir string) error {
	return fs.retry(dir, func() error { return fs.FS.RemoveAll(dir) })
}

// Unwrap implements [vfs.FS].
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

type patientFile struct {
	vfs.File
	fs   *FS
	name string
}

func (f patientFile) Write(data []byte) (written int, err error) {
	err = f.fs.retry(f.name, func() error {
		n, err := f.File.Write(data[written:])
		written += n
		return err
	})
	return written, err
}

// WriteAt is how the log writes.
func (f patientFile) WriteAt(data []byte, offset int64) (written int, err error) {
	again := false
	err = f.fs.retry(f.name, func() (err error) {
		if again {
			f.fs.ballast.claim(f.File, offset)
		}
		again = true
		written, err = f.File.WriteAt(data, offset)
		return err
	})
	return written, err
}

// SyncData names the file, which Linux's error does not.
func (f patientFile) SyncData() error { return f.named(f.File.SyncData()) }

func (f patientFile) SyncTo(length int64) (whole bool, err error) {
	whole, err = f.File.SyncTo(length)
	return whole, f.named(err)
}

func (f patientFile) named(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return &os.PathError{Op: "sync", Path: f.name, Err: errno}
	}
	return err
}
