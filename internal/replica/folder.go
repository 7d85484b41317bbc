package replica

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

func (c Config) lockDir() (io.Closer, error) {
	if err := c.FS.MkdirAll(c.Dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := c.FS.Lock(c.FS.PathJoin(c.Dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (is another coordinator using it?): %w", c.Dir, err)
	}
	if err := c.syncParents(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// syncParents makes the way to the folder durable. Any part of it may be new,
// also from a start that was killed, except one that this user may not read.
func (c Config) syncParents() error {
	for dir := c.FS.PathJoin(c.Dir); dir != c.FS.PathDir(dir); {
		dir = c.FS.PathDir(dir)
		if err := wal.SyncDir(c.FS, dir); err != nil && !atomicfile.CannotSyncDir(err) {
			return err
		}
	}
	return nil
}

func (c Config) logDir() string { return c.FS.PathJoin(c.Dir, "log") }

func (c Config) openLog() (*wal.Log, wal.Found, error) {
	return wal.Open(c.FS, c.logDir(), wal.Limits{SegmentBytes: c.Sizes.Segment, CacheBytes: c.Sizes.Cache})
}

const storePrefix = "store-"

func (c Config) storeDir(number uint64) string {
	return c.FS.PathJoin(c.Dir, fmt.Sprintf("%s%016x", storePrefix, number))
}

// HasStore reports whether a folder holds any of a group's state.
func HasStore(dir string) bool {
	stores, _ := Config{FS: vfs.Default, Dir: dir}.storeNumbers()
	return len(stores) > 0
}

func (c Config) storeNumbers() ([]uint64, error) {
	names, err := c.FS.List(c.Dir)
	var numbers []uint64
	for _, name := range names {
		digits, isStore := strings.CutPrefix(name, storePrefix)
		if number, err := strconv.ParseUint(digits, 16, 64); isStore && err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}
