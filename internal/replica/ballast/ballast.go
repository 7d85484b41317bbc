// Package ballast lets a coordinator outlast a full disk: it holds some room back, and has writes wait for more.
package ballast

import (
	"errors"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Ballast is disk space that a coordinator holds for the day when something else
// fills its disk. The log then gets it, a slice at a time, so that elections and
// the commands that make room still work. The log claims each slice as it is let go, so a
// program that goes on filling the disk gets none. A running store may have only half of them.
type ballast struct {
	fs  vfs.FS
	dir string

	mu     sync.Mutex
	slices int
}

const (
	ballastSlices     = 16
	ballastSliceBytes = 4 << 20
	// Share is such that on a small disk, all the slices take no more than one part in so many.
	Share = 64
)

func (b *ballast) path(slice int) string { return b.fs.PathJoin(b.dir, strconv.Itoa(slice)) }

// newBallast counts on all the slices, since an earlier start may have left any of them.
func newBallast(fs vfs.FS, data string) *ballast {
	b := &ballast{fs: fs, dir: fs.PathJoin(data, "ballast")}
	if names, _ := fs.List(b.dir); len(names) > 0 {
		b.slices = ballastSlices
	}
	return b
}

func sliceBytes(usage vfs.DiskUsage) uint64 {
	return min(ballastSliceBytes, usage.TotalBytes/Share/ballastSlices)
}

// claim sets a slice's worth of room aside for a file, from an offset on. Without it the file only waits sooner.
func (b *ballast) claim(file vfs.File, offset int64) {
	if usage, err := b.fs.GetDiskUsage(b.dir); err == nil {
		_ = file.Preallocate(offset, int64(sliceBytes(usage)))
	}
}

// refill takes all the slices, if the disk can well spare them. It is best effort: without them a full disk only stops sooner.
func (b *ballast) refill() {
	usage, err := b.fs.GetDiskUsage(b.fs.PathDir(b.dir))
	size := sliceBytes(usage)
	const spareTimes = 4
	if err != nil || usage.AvailBytes < spareTimes*ballastSlices*size || b.fs.MkdirAll(b.dir, 0o700) != nil {
		return
	}
	for slice := range ballastSlices {
		file, err := b.fs.OpenReadWrite(b.path(slice), vfs.WriteCategoryUnspecified)
		if err != nil || errors.Join(file.Preallocate(0, int64(size)), file.Close()) != nil {
			break
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slices = ballastSlices
}

// release frees one slice, unless only so many are left, and reports whether it did.
func (b *ballast) release(leaving int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.slices > leaving {
		if b.slices--; b.fs.Remove(b.path(b.slices)) == nil {
			return true
		}
	}
	return false
}
