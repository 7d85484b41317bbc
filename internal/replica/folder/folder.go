// Package folder lays out a coordinator's data folder:
//
//	LOCK          keeps a second process out
//	log/          the entries, and with each batch of them the member's [State]
//	store-NUMBER/ the machine's records, and their checkpoint
//	RESTORING     marks a restore that has not finished
//
// The log is the root of all else. A store counts only once the log's state names it, so a new store is built beside the old
// one, and takes its place in one write. A caller takes [Folder.Lock] before it changes anything.
package folder

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A Folder says where one coordinator's data is.
type Folder struct {
	// FS holds Dir. The default is the real file system.
	FS  vfs.FS
	Dir string
	// Sizes are by default those that suit the disk.
	Sizes Sizes
	// Rest is where in Dir the machine keeps data outside the store. Only a restore needs to know.
	Rest string
}

// WithDefaults fills in what is unset. All other methods need that.
func (f Folder) WithDefaults() Folder {
	if f.FS == nil {
		f.FS = vfs.Default
	}
	if f.Sizes == (Sizes{}) {
		usage, unknown := f.FS.GetDiskUsage(f.Dir)
		if unknown != nil { // the folder may be yet to make
			usage, unknown = f.FS.GetDiskUsage(f.FS.PathDir(f.Dir))
		}
		f.Sizes = DefaultSizes.on(usage, unknown)
	}
	return f
}

// Lock makes the folder if need be, and keeps other processes out of it until the result is closed.
func (f Folder) Lock() (io.Closer, error) {
	if err := f.FS.MkdirAll(f.Dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := f.FS.Lock(f.FS.PathJoin(f.Dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (is another coordinator using it?): %w", f.Dir, err)
	}
	if err := f.syncParents(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// syncParents makes the way to the folder durable. Any part of it may be new,
// also from a start that was killed, except one that this user may not read.
func (f Folder) syncParents() error {
	for dir := f.FS.PathJoin(f.Dir); dir != f.FS.PathDir(dir); {
		dir = f.FS.PathDir(dir)
		if err := wal.SyncDir(f.FS, dir); err != nil && !atomicfile.CannotSyncDir(err) {
			return err
		}
	}
	return nil
}

// LogDir is where the log's files are.
func (f Folder) LogDir() string { return f.FS.PathJoin(f.Dir, "log") }

// OpenLog opens the log, and says what it found there.
func (f Folder) OpenLog() (*wal.Log, wal.Found, error) {
	return wal.Open(f.FS, f.LogDir(), wal.Limits{SegmentBytes: f.Sizes.Segment, CacheBytes: f.Sizes.Cache})
}

// StorePrefix starts the name of every store's folder.
const StorePrefix = "store-"

// StoreDir is where the store with a number is.
func (f Folder) StoreDir(number uint64) string {
	return f.FS.PathJoin(f.Dir, fmt.Sprintf("%s%016x", StorePrefix, number))
}

// StoreNumbers lists the stores, whether or not the log names them.
func (f Folder) StoreNumbers() ([]uint64, error) {
	names, err := f.FS.List(f.Dir)
	var numbers []uint64
	for _, name := range names {
		digits, isStore := strings.CutPrefix(name, StorePrefix)
		if number, err := strconv.ParseUint(digits, 16, 64); isStore && err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// OpenStore opens the store in dir, which must exist unless create is set.
type OpenStore func(dir string, create bool) (kv.Store, error)

// OpenPebble opens a real store. failed hears once if its background work fails.
func (f Folder) OpenPebble(dir string, create bool, failed func(error)) (kv.Store, error) {
	store, err := kv.Open(kv.Config{FS: f.FS, Dir: dir, FlushBytes: f.Sizes.Flush}, create, failed)
	if err != nil {
		return nil, err
	}
	return store, nil
}

// FillStore has fill write the records of a new store, adds their checkpoint, and makes it all durable.
func (f Folder) FillStore(store kv.Store, at checkpoint.Checkpoint, fill func(kv.Store) error) error {
	if err := fill(store); err != nil {
		return err
	}
	batch := store.NewBatch()
	at.Save(batch)
	if err := batch.Commit(); err != nil {
		return err
	}
	if err := store.Flush(); err != nil {
		return err
	}
	return wal.SyncDir(f.FS, f.Dir)
}

// NewID draws the id of a group, a disk or a store. It is never 0, nor one that Raft reserves.
func NewID(random *rand.Rand) uint64 { return random.Uint64()>>2 + 1 }

// NewRand returns dice for [NewID] that no other process shares.
func NewRand() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}
