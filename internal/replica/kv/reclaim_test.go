package kv

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A tightFS says that it has so many bytes free.
type tightFS struct {
	vfs.FS
	free  atomic.Uint64
	total uint64
}

func (fs *tightFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.free.Load(), TotalBytes: fs.total}, nil
}

func bytesIn(t *testing.T, fs vfs.FS, dir string) (total int64) {
	names, err := fs.List(dir)
	must(t, err)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(dir, name)); err == nil {
			total += info.Size()
		}
	}
	return total
}

func TestAnIdleStoreGivesBackTheDiskOfADeletedPrefix(t *testing.T) {
	for _, event := range []string{"nothing", "a restart", "a full disk", "an open view", "a shared file"} {
		t.Run(event, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkReclaimingDespite(t, event) })
		})
	}
}

// checkReclaimingDespite stores two jobs' values, and deletes the first's.
func checkReclaimingDespite(t *testing.T, event string) {
	const dir, valueBytes, values, littleRoom = "/store", 64 << 10, 64, 1 << 20
	fs := &tightFS{FS: vfs.NewMem()}
	fs.free.Store(littleRoom)
	open := func(create bool) *Pebble {
		store, err := Open(Config{FS: fs, Dir: dir, FlushBytes: usualFlush}, create, func(err error) { t.Error(err) })
		must(t, err)
		return store
	}
	store := open(true)
	defer func() { must(t, store.Close()) }()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for job := range byte(2) {
		batch := store.NewBatch()
		batch.Set([]byte{0}, nil)
		for number := range byte(values) {
			_, _ = random.Read(value)
			batch.Set([]byte{1, job, number}, value)
		}
		must(t, batch.Commit())
		if job == 1 || event != "a shared file" {
			must(t, store.Flush())
		}
	}
	must(t, compactAll(t, store))
	view := store.View()
	batch := store.NewBatch()
	batch.DeletePrefix([]byte{1, 0})
	batch.Set([]byte{0}, nil)
	must(t, batch.Commit())
	if event == "an open view" {
		time.Sleep(time.Minute)
	}
	must(t, view.Close())
	switch event {
	case "a shared file": // which Pebble rewrites only once it is a minute old
		time.Sleep(time.Minute)
	case "a restart":
		must(t, store.Flush())
		must(t, store.Close())
		store = open(false)
	case "a full disk":
		fs.free.Store(0)
		synctest.Wait() // for old tables to go
		before := bytesIn(t, fs, dir)
		time.Sleep(time.Minute)
		if after := bytesIn(t, fs, dir); after != before {
			t.Errorf("with no room, the store went from %d to %d bytes", before, after)
		}
		fs.free.Store(littleRoom)
	}
	time.Sleep(time.Minute)
	if used := bytesIn(t, fs, dir); used > values*valueBytes*11/10 {
		t.Errorf("%d bytes of values take %d", values*valueBytes, used)
	}
	_, err := store.Get([]byte{1, 1, 0})
	must(t, err)
}

func TestNoBlobFileIsRewrittenOnAFullDisk(t *testing.T) {
	disk := &tightFS{FS: vfs.NewMem(), total: 64 << 20}
	disk.free.Store(1 << 20)
	policy := pebbleOptions(Config{FS: disk, FlushBytes: smallFlush}).Experimental.ValueSeparationPolicy
	if policy().TargetGarbageRatio < 1 {
		t.Error("a rewrite may start with 1 MiB free")
	}
	if disk.free.Store(32 << 20); policy().TargetGarbageRatio >= 1 {
		t.Error("none may start with half of the disk free")
	}
}
