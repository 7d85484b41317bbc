package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

const smallFlush, usualFlush = 256 << 10, 64 << 20

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// numbered returns the value with that number, which does not compress.
func numbered(number uint64, size int) []byte {
	value := make([]byte, size)
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], number)
	_, _ = rand.NewChaCha8(seed).Read(value)
	copy(value, seed[:8])
	return value
}

func entryKey(value []byte) []byte { return append([]byte("e"), value[:8]...) }

func openTestStore(dir string, flushBytes int, create bool) (*Pebble, error) {
	return Open(Config{FS: vfs.Default, Dir: dir, FlushBytes: flushBytes}, create, func(error) {})
}

// storeValues writes and flushes values, both small ones and those that go to blob files.
func storeValues(t testing.TB, store Store, count int) (values [][]byte) {
	for number := range uint64(count) {
		value := numbered(number, []int{100, 5000}[number%2])
		batch := store.NewBatch()
		batch.Set(entryKey(value), value)
		must(t, batch.Commit())
		values = append(values, value)
	}
	must(t, store.Flush())
	return values
}

var harms = map[string]func(path string, data []byte) error{
	"deleted":   func(path string, _ []byte) error { return os.Remove(path) },
	"emptied":   func(path string, _ []byte) error { return os.Truncate(path, 0) },
	"cut short": func(path string, data []byte) error { return os.Truncate(path, int64(len(data)/2)) },
	"flipped early": func(path string, data []byte) error {
		data[len(data)/8] ^= 1
		return os.WriteFile(path, data, 0o600)
	},
	"flipped late": func(path string, data []byte) error {
		data[len(data)-20] ^= 1
		return os.WriteFile(path, data, 0o600)
	},
}

func harmFile(t *testing.T, dir, pattern string, harm func(string, []byte) error) {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	must(t, err)
	path := slices.Max(paths) // an older one may be on its way out
	data, err := os.ReadFile(path)
	must(t, errors.Join(err, harm(path, data)))
}

func getByScan(r Reader, key []byte) (found []byte, err error) {
	err = r.Scan(key, func(_, value []byte) error { found = slices.Clone(value); return nil })
	return found, err
}

func checkValueOrDamage(t *testing.T, store Store, values [][]byte) {
	for _, read := range []func(Reader, []byte) ([]byte, error){Reader.Get, getByScan} {
		for _, want := range values {
			if got, err := read(store, entryKey(want)); !errors.Is(err, ErrDamaged) && (err != nil || !bytes.Equal(got, want)) {
				t.Fatalf("got %d of %d bytes, and the error %v", len(got), len(want), err)
			}
		}
	}
}

func TestEveryReadGivesTheValueOrReportsDamage(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, pattern := range []string{"*.sst", "*.blob"} {
		for name, harm := range harms {
			t.Run(pattern+" "+name, func(t *testing.T) {
				dir := t.TempDir()
				store, err := openTestStore(dir, smallFlush, true)
				must(t, err)
				values := storeValues(t, store, 40)
				harmFile(t, dir, pattern, harm)
				checkValueOrDamage(t, store, values)
				must(t, store.Close())
				if store, err = openTestStore(dir, smallFlush, false); !errors.Is(err, ErrDamaged) {
					must(t, err)
					checkValueOrDamage(t, store, values)
					must(t, store.Close())
				}
			})
		}
	}
}

// openTuned opens a new store with another policy for its blob files.
func openTuned(t *testing.T, dir string, tune func(*pebble.Options, *pebble.ValueSeparationPolicy)) *Pebble {
	options := pebbleOptions(Config{FS: vfs.Default, FlushBytes: smallFlush})
	policy := options.Experimental.ValueSeparationPolicy()
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return policy }
	options.Logger, options.EventListener = pebbleLogger{func(err error) { t.Error(err) }}, new(pebble.EventListener)
	tune(options, &policy)
	store := new(Pebble)
	must(t, store.open(dir, options))
	t.Cleanup(func() { must(t, store.Close()) })
	return store
}

func compactAll(t *testing.T, store *Pebble) error {
	return pebbleError(store.dir, store.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
}

func offer(first chan<- error, err error) {
	select {
	case first <- err:
	default:
	}
}

// Pebble rewrites a blob file of which much is deleted, in a goroutine of its own.
func TestRewriteReportsADamagedBlobFile(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			dir, ended, reported := t.TempDir(), make(chan error, 1), make(chan error, 1)
			store := openTuned(t, dir, func(options *pebble.Options, policy *pebble.ValueSeparationPolicy) {
				policy.RewriteMinimumAge = 0
				options.EventListener = new(pebble.TeeEventListener(
					*failureListener(func(err error) { offer(reported, err) }),
					pebble.EventListener{BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) { offer(ended, info.Err) }},
				))
			})
			values := storeValues(t, store, 320)
			deleteHalf := func() error {
				for _, value := range values[:len(values)/2] {
					must(t, store.db.Delete(entryKey(value), pebble.NoSync))
				}
				values = values[len(values)/2:]
				must(t, compactAll(t, store))
				return <-ended
			}
			must(t, deleteHalf())
			must(t, deleteHalf()) // a rewritten file has another kind of index
			if len(reported) > 0 {
				t.Fatalf("a sound store heard of %v", <-reported)
			}
			harmFile(t, dir, "*.blob", harm)
			if err := deleteHalf(); !errors.Is(err, ErrDamaged) {
				t.Errorf("got %v", err)
			}
			if len(reported) == 0 || !errors.Is(<-reported, ErrDamaged) {
				t.Error("the store did not hear of it")
			}
		})
	}
}

// A compaction reads the values too, if its tables point into too many blob files.
func TestCompactionReportsADamagedBlobFile(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			store := openTuned(t, dir, func(options *pebble.Options, policy *pebble.ValueSeparationPolicy) {
				options.DisableAutomaticCompactions, policy.MaxBlobReferenceDepth = true, 1
			})
			storeValues(t, store, 40)
			harmFile(t, dir, "*.blob", harm)
			storeValues(t, store, 2)
			if err := compactAll(t, store); !errors.Is(err, ErrDamaged) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// Pebble takes its memory tables out of the cache's size.
func TestCacheHasRoomBesideFullMemoryTables(t *testing.T) {
	t.Parallel()
	store, err := openTestStore(t.TempDir(), usualFlush, true)
	must(t, err)
	defer store.Close()
	key := entryKey(storeValues(t, store, 60_000)[0])
	_, err = store.Get(key)
	if must(t, err); store.db.Metrics().BlockCache.Size == 0 {
		t.Error("a read left nothing in the cache")
	}
}

// It holds the pool's secret, and an operator may have made the folder above it.
func TestStoreIsPrivate(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	store, err := openTestStore(dir, smallFlush, true)
	must(t, err)
	defer store.Close()
	if info, err := os.Stat(dir); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("got %v, %v", info.Mode(), err)
	}
}

func TestRewriteReportsAWriteThatFails(t *testing.T) {
	t.Parallel()
	for _, writesLeft := range []int64{0, 1, 5} {
		var writes atomic.Int64
		reported := make(chan error, 1)
		store := openTuned(t, t.TempDir(), func(options *pebble.Options, policy *pebble.ValueSeparationPolicy) {
			policy.RewriteMinimumAge = 0
			options.FS = failingRewrites{cmp.Or(options.FS, vfs.Default), func() bool { return writes.Add(1) > writesLeft }}
			options.EventListener = failureListener(func(err error) { offer(reported, err) })
		})
		for _, value := range storeValues(t, store, 320)[:160] {
			must(t, store.db.Delete(entryKey(value), pebble.NoSync))
		}
		must(t, compactAll(t, store))
		if err := <-reported; !errors.Is(err, syscall.EIO) {
			t.Errorf("got %v", err)
		}
	}
}

type failingRewrites struct {
	vfs.FS
	fails func() bool
}

func (f failingRewrites) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || category != "pebble-blob-file-rewrite" {
		return file, err
	}
	return errorfs.WrapFile(file, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && f.fails() {
			return syscall.EIO
		}
		return nil
	})), nil
}
