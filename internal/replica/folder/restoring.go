package folder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// restoringFile is in a folder from before a restore's first record until after its
// last. No coordinator starts there meanwhile. It has the number of the store that the
// restore writes, or zero while there is none, since an operator may put other data back beside it.
const restoringFile = "RESTORING"

// Restoring reports that a restore has begun here, and has not finished.
func (f Folder) Restoring() bool {
	_, err := f.FS.Stat(f.FS.PathJoin(f.Dir, restoringFile))
	return err == nil
}

// BeginRestore locks and marks the folder. It clears what an unfinished restore has left, and refuses any other data.
func (f Folder) BeginRestore() (lock io.Closer, err error) {
	if stores, _ := f.StoreNumbers(); len(stores) > 0 && !f.Restoring() {
		return nil, f.errNotEmpty()
	}
	if lock, err = f.Lock(); err != nil {
		return nil, err
	}
	if f.Restoring() {
		err = f.ClearUnfinishedRestore()
	} else if err = f.checkBlank(); err == nil {
		err = f.MarkRestoring(0)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (f Folder) checkBlank() error {
	_, found, err := f.OpenLog()
	if s, _, _ := DecodeState(found.State); s.Group != 0 || found.Damage != nil || f.HasRest() {
		return f.errNotEmpty()
	}
	return err
}

// HasRest reports that the machine has data here outside the store.
func (f Folder) HasRest() bool {
	files, _ := f.FS.List(f.FS.PathJoin(f.Dir, f.Rest))
	return f.Rest != "" && len(files) > 0
}

// MarkRestoring durably records which store the restore is about to write.
func (f Folder) MarkRestoring(store uint64) error {
	file, err := f.FS.OpenReadWrite(f.FS.PathJoin(f.Dir, restoringFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.LittleEndian.AppendUint64(nil, store), 0)
	return errors.Join(err, file.Sync(), file.Close(), wal.SyncDir(f.FS, f.Dir))
}

// CheckOnlyRestored fails if a marked folder holds data that its restore did not write.
func (f Folder) CheckOnlyRestored() error {
	file, err := f.FS.Open(f.FS.PathJoin(f.Dir, restoringFile))
	if err != nil {
		return err
	}
	defer file.Close()
	var own uint64
	_ = binary.Read(file, binary.LittleEndian, &own) // it may be empty
	stores, err := f.StoreNumbers()
	if slices.ContainsFunc(stores, func(number uint64) bool { return number != own }) || own == 0 && f.checkBlank() != nil {
		return fmt.Errorf("%s is marked by a restore that did not finish, but holds other data: move that away, or if you have put it back to use it, delete %s", f.Dir, restoringFile)
	}
	return err
}

// UnmarkRestoring is the last step of a restore.
func (f Folder) UnmarkRestoring() error {
	return errors.Join(f.FS.Remove(f.FS.PathJoin(f.Dir, restoringFile)), wal.SyncDir(f.FS, f.Dir))
}

// ClearUnfinishedRestore leaves the mark: without it the folder would pass for that of a new pool.
func (f Folder) ClearUnfinishedRestore() error {
	if err := f.CheckOnlyRestored(); err != nil {
		return err
	}
	stores, err := f.StoreNumbers()
	for _, number := range stores {
		err = errors.Join(err, f.FS.RemoveAll(f.StoreDir(number)))
	}
	if f.HasRest() {
		err = errors.Join(err, f.FS.RemoveAll(f.FS.PathJoin(f.Dir, f.Rest)))
	}
	if err = errors.Join(err, f.FS.RemoveAll(f.LogDir()), wal.SyncDir(f.FS, f.Dir)); err != nil {
		return err
	}
	return f.MarkRestoring(0)
}

func (f Folder) errNotEmpty() error {
	return fmt.Errorf("%s holds a coordinator's data: move it away first", f.Dir)
}
