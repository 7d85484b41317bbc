package kv

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func unpaced(int) error { return nil }

func TestACheckFindsDamageThatTheCacheHides(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.sst", "*.blob", "MANIFEST-*", "OPTIONS-*"} {
		for name, harm := range harms {
			t.Run(pattern+" "+name, func(t *testing.T) {
				dir := t.TempDir()
				store, err := openTestStore(dir, smallFlush, true)
				must(t, err)
				values := storeValues(t, store, 40)
				must(t, store.Close())
				store, err = openTestStore(dir, smallFlush, false)
				must(t, err)
				defer store.Close()
				checkValueOrDamage(t, store, values)
				must(t, store.CheckFiles(unpaced))
				harmFile(t, dir, pattern, harm)
				if err := store.CheckFiles(unpaced); !errors.Is(err, ErrDamaged) {
					t.Errorf("got %v", err)
				}
			})
		}
	}
}

func TestASoundStorePassesItsCheckBesideTheWriter(t *testing.T) {
	t.Parallel()
	store := openTuned(t, t.TempDir(), func(options *pebble.Options, policy *pebble.ValueSeparationPolicy) {
		options.MaxManifestFileSize, policy.RewriteMinimumAge = 1, 0
	})
	written, checked := make(chan struct{}), make(chan error, 1)
	go func() {
		for {
			select {
			case <-written:
				close(checked)
				return
			default:
				if err := store.CheckFiles(unpaced); err != nil {
					offer(checked, err)
				}
			}
		}
	}()
	for round := range 30 {
		storeValues(t, store, 200-round*6)
		must(t, compactAll(t, store))
	}
	close(written)
	for err := range checked {
		t.Error(err)
	}
}

func TestACheckReadsEveryBlockOfATableWithOlderValues(t *testing.T) {
	dir := t.TempDir()
	store, err := openTestStore(dir, smallFlush, true)
	must(t, err)
	defer store.Close()
	older := numbered(1, 500)
	for _, value := range [][]byte{older, numbered(2, 500)} {
		batch := store.NewBatch()
		batch.Set([]byte("key"), value)
		must(t, batch.Commit())
		defer store.View().Close()
	}
	must(t, store.Flush())
	harmFile(t, dir, "*.sst", func(path string, data []byte) error {
		data[bytes.Index(data, older[100:120])] ^= 1
		return os.WriteFile(path, data, 0o600)
	})
	if err := store.CheckFiles(unpaced); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
