package objects

import (
	"crypto/rand"
	"errors"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/seaweed"
)

func TestBucket(t *testing.T) {
	url := seaweed.ForTest(t)
	config := func(prefix string) *BucketConfig {
		return &BucketConfig{URL: url + prefix, AccessKey: seaweed.AccessKey, SecretKey: seaweed.SecretKey}
	}
	t.Run("keeps and deletes", func(t *testing.T) { checkStore(t, startHolders(t, 3, config(""))) })

	t.Run("a restored copy leaves the original alone", func(t *testing.T) {
		original, restored := startHolders(t, 1, config("/drill")), startHolders(t, 1, config("/drill"))
		original[0].Inventory.Follow(Change{Epoch: 1})
		restored[0].Inventory.Follow(Change{Epoch: 2})
		name := keepEverywhere(t, original, []byte("depths"))
		follow(restored, Change{Added: []Name{name}})
		eventually(t, "the copy had its own object", func() bool { return restored[0].Report().HeldBytes > 0 })
		follow(restored, Change{Dropped: []Name{name}, Floor: 2})
		eventually(t, "the copy deleted it", func() bool { return !restored[0].has(name) })
		if !original[0].has(name) {
			t.Fatal("the original has lost its object")
		}
	})

	t.Run("takes over what the disks hold", func(t *testing.T) {
		holders, data := startHolders(t, 3, config("/moved")), []byte("depths")
		name := NameOf(1, data)
		if err := holders[2].Folder.Write(t.Context(), name, data); err != nil {
			t.Fatal(err)
		}
		follow(holders, Change{Added: []Name{name}})
		eventually(t, "the bucket had the object", func() bool { return holders[0].has(name) })
	})

	t.Run("a wrong key is named, and loses nothing", func(t *testing.T) {
		wrong := config("/locked")
		wrong.SecretKey = "wrong"
		h, name := startHolders(t, 1, wrong)[0], NameOf(1, nil)
		if err := h.Put(t.Context(), name, nil); err == nil || !strings.Contains(h.Report().Trouble, "bucket") {
			t.Fatalf("put: %v; report: %+v", err, h.Report())
		}
		if _, err := h.Get(t.Context(), name); err == nil || errors.Is(err, ErrNotFound) {
			t.Fatalf("get: %v", err)
		}
	})
}

func TestBucketSettingsAreChecked(t *testing.T) {
	for _, config := range []BucketConfig{
		{URL: "s3://bucket", AccessKey: "a", SecretKey: "s"},
		{URL: "https://s3.example.org/", AccessKey: "a", SecretKey: "s"},
		{URL: "https://s3.example.org/bucket"},
	} {
		if _, err := OpenBucket(config); err == nil {
			t.Errorf("took %+v", config)
		}
	}
}

// BenchmarkPut stores new objects of a map's size, 32 at a time.
func BenchmarkPut(b *testing.B) {
	const size, atOnce = 600_000, 32
	measure := func(b *testing.B, bucket *BucketConfig) {
		leader := startHolders(b, 3, bucket)[0]
		var stamps atomic.Uint64
		b.SetBytes(size)
		b.SetParallelism(max(1, atOnce/runtime.GOMAXPROCS(0)))
		b.ResetTimer()
		b.RunParallel(func(puts *testing.PB) {
			for data := make([]byte, size); puts.Next(); data = make([]byte, size) {
				rand.Read(data)
				if err := leader.Put(b.Context(), NameOf(stamps.Add(1), data), data); err != nil {
					b.Error(err)
				}
			}
		})
	}
	b.Run("disks", func(b *testing.B) { measure(b, nil) })
	url := seaweed.ForTest(b)
	b.Run("bucket", func(b *testing.B) {
		measure(b, &BucketConfig{URL: url, AccessKey: seaweed.AccessKey, SecretKey: seaweed.SecretKey})
	})
}
