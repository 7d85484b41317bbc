package ballast

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// On a besiegedDisk another program takes whatever is freed, as soon as the next write is over.
type besiegedDisk struct {
	vfs.FS
	free int64
}

const besiegedSliceBytes = 64 << 10

func (d *besiegedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const total = besiegedSliceBytes * ballastSlices * Share
	return vfs.DiskUsage{TotalBytes: total, AvailBytes: uint64(d.free)}, nil
}

func (d *besiegedDisk) Remove(string) error {
	d.free += besiegedSliceBytes
	return nil
}

func (d *besiegedDisk) Create(string, vfs.DiskWriteCategory) (vfs.File, error) {
	return &besiegedFile{disk: d}, nil
}

type besiegedFile struct {
	vfs.File
	disk            *besiegedDisk
	size, allocated int64
}

func (f *besiegedFile) Preallocate(offset, length int64) error {
	more := max(offset+length-f.allocated, 0)
	if more > f.disk.free {
		return syscall.ENOSPC
	}
	f.disk.free, f.allocated = f.disk.free-more, f.allocated+more
	return nil
}

func (f *besiegedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer func() { f.disk.free = 0 }()
	if err := f.Preallocate(offset, int64(len(data))); err != nil {
		return 0, &os.PathError{Op: "write", Err: err}
	}
	f.size = offset + int64(len(data))
	return len(data), nil
}

func (f *besiegedFile) Write(data []byte) (int, error) { return f.WriteAt(data, f.size) }

func TestNeitherTheStoreNorAnotherProgramTakesTheLogsBallast(t *testing.T) {
	disk, stopped := &besiegedDisk{FS: vfs.NewMem()}, make(chan struct{})
	close(stopped) // so that a write fails where it would wait
	fs := &FS{FS: disk, ballast: &ballast{fs: disk, slices: ballastSlices}, logDir: "log", stop: stopped, warn: func(error) {}}
	fs.running.Store(true)
	table, _ := fs.Create("store/1.sst", vfs.WriteCategoryUnspecified)
	for err := error(nil); err == nil; {
		_, err = table.Write(make([]byte, 1000))
	}
	segment, _ := fs.Create("log/1.log", vfs.WriteCategoryUnspecified)
	for offset := int64(0); offset < besiegedSliceBytes*ballastSlices/4; offset += 1000 {
		if _, err := segment.WriteAt(make([]byte, 1000), offset); err != nil {
			t.Fatalf("after %d bytes: %v", offset, err)
		}
	}
}
