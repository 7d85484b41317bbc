package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
)

// FolderName is that of the objects' folder, inside a coordinator's data folder.
const FolderName = "objects"

const draftPrefix = "draft-"

// A Folder is a shelf with one file for each object. It is safe for concurrent use.
type Folder struct {
	fs     vfs.FS
	dir    string
	drafts atomic.Uint64
}

// OpenFolder opens the objects' folder of a data folder, which the caller has
// locked. It deletes what a crash left half written.
func OpenFolder(files vfs.FS, data string) (*Folder, error) {
	f := &Folder{fs: files, dir: files.PathJoin(data, FolderName)}
	entries, err := f.entries()
	for _, entry := range entries {
		if strings.HasPrefix(entry, draftPrefix) {
			err = errors.Join(err, files.Remove(files.PathJoin(f.dir, entry)))
		}
	}
	return f, err
}

// entries takes a missing folder for an empty one. The first write makes it, so a start needs no room.
func (f *Folder) entries() ([]string, error) {
	entries, err := f.fs.List(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}

func (f *Folder) path(name Name) string { return f.fs.PathJoin(f.dir, name.String()) }

// Space is the size of a disk, and how much of it is free.
type Space struct {
	TotalBytes uint64 `json:"total_bytes"`
	FreeBytes  uint64 `json:"free_bytes"`
}

// Reserve returns how much of the disk objects leave to the log and the ledger.
func (s Space) Reserve() uint64 {
	const most, share = 1 << 30, 8
	return min(most, s.TotalBytes/share)
}

// Room returns how many more bytes of objects the disk takes.
func (s Space) Room() uint64 { return s.FreeBytes - min(s.FreeBytes, s.Reserve()) }

// Full reports whether something other than objects has taken half of the reserve.
func (s Space) Full() bool { return s.FreeBytes < s.Reserve()/2 }

// Compare orders disks by how far they are from their reserves, the fullest first.
func (s Space) Compare(other Space) int {
	return cmp.Compare(s.FreeBytes+other.Reserve(), other.FreeBytes+s.Reserve())
}

// Space measures the folder's disk.
func (f *Folder) Space() (Space, error) {
	usage, err := f.fs.GetDiskUsage(f.fs.PathDir(f.dir))
	return Space{TotalBytes: usage.TotalBytes, FreeBytes: usage.AvailBytes}, err
}

// Write implements [Shelf]. It returns [ErrFull] sooner than touch the disk's reserve.
func (f *Folder) Write(_ context.Context, name Name, data []byte) error {
	if space, err := f.Space(); err == nil && space.Room() < name.Size {
		return ErrFull
	}
	draft := f.fs.PathJoin(f.dir, fmt.Sprint(draftPrefix, f.drafts.Add(1)))
	err := f.writeFile(draft, data)
	if err == nil {
		err = f.fs.Rename(draft, f.path(name))
	}
	if err != nil {
		_ = f.fs.Remove(draft) // or else the next start does
	} else if err = f.syncDir(f.dir); err == nil {
		err = f.syncDir(f.fs.PathDir(f.dir)) // cheap unless the folder is new
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func (f *Folder) writeFile(path string, data []byte) error {
	if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

func (f *Folder) syncDir(path string) error {
	dir, err := f.fs.OpenDir(path)
	if err == nil {
		err = errors.Join(dir.Sync(), dir.Close())
	}
	if atomicfile.CannotSyncDir(err) {
		return nil
	}
	return err
}

// Read implements [Source].
func (f *Folder) Read(_ context.Context, name Name, part Range) ([]byte, error) {
	file, err := f.fs.Open(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", name, ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, part.Length)
	if _, err := io.ReadFull(io.NewSectionReader(file, int64(part.Offset), int64(part.Length)), data); err != nil {
		return nil, fmt.Errorf("%s: %w: %w", f.path(name), ErrDamaged, err)
	}
	return data, nil
}

// Delete implements [Shelf]. An object that a power cut brings back is deleted again.
func (f *Folder) Delete(_ context.Context, name Name) error {
	if err := f.fs.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// List returns the objects, and leaves out other files.
func (f *Folder) List(context.Context) ([]Name, error) {
	entries, err := f.entries()
	return namesAmong(entries), err
}
