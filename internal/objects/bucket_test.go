package objects

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/seaweed"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestBucket(t *testing.T) {
	tier.Long(t)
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

// Signing an address sends nothing, and shows where a request would go.
func TestABucketAtAmazonIsAskedAtTheHostInItsURL(t *testing.T) {
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com", "s3.eu-west-19.amazonaws.com", "s3.dualstack.eu-west-19.amazonaws.com"} {
		b, err := OpenBucket(BucketConfig{URL: "https://" + host + "/floods", AccessKey: "a", SecretKey: "s"})
		if err != nil {
			t.Fatal(err)
		}
		signed, err := b.client.PresignedGetObject(t.Context(), b.bucket, "x", time.Minute, nil)
		if err != nil || signed.Host != "floods."+host || !strings.Contains(signed.RawQuery, "eu-west-1") {
			t.Errorf("%s: %v, %v", host, signed, err)
		}
	}
}

func TestEarlierEpochsAreFoundHoweverThePrefixIsSpelt(t *testing.T) {
	for prefix, folder := range map[string]string{"": "0/", "team/data": "team/data/0/", "team//data/": "team/data/0/", "/team": "/team/0/", "./team": "team/0/"} {
		b, name := must(OpenBucket(*startMockBucket(t).config(prefix))), NameOf(1, nil)
		if must(0, b.Write(t.Context(), name, nil)); b.folder() != folder {
			t.Errorf("%q uses %q, where stored pools have %q", prefix, b.folder(), folder)
		}
		b.epoch = func() uint64 { return 1 }
		if _, err := (otherEpochs{b}).Read(t.Context(), name, name.Whole()); err != nil {
			t.Errorf("%q: %v", prefix, err)
		}
	}
}

func TestAProxysAnswerIsNotTakenForTheBuckets(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusOK} {
		bucket := startMockBucket(t)
		bucket.SetFault(func(w http.ResponseWriter, _ *http.Request) bool {
			http.Error(w, "<html>no such route</html>", status)
			return true
		})
		b, name := must(OpenBucket(*bucket.config("pool"))), NameOf(1, []byte("depths"))
		_, unread := b.Read(t.Context(), name, name.Whole())
		for what, err := range map[string]error{"read": unread, "probe": b.probe(t.Context()), "write": b.Write(t.Context(), name, []byte("depths"))} {
			if err == nil || lacks(err) {
				t.Errorf("with status %d, a %s gave %v", status, what, err)
			}
		}
	}
}

func TestAPartFromABucketIsThatPartOrAnError(t *testing.T) {
	const whole = "0123456789"
	read := func(stored string, heedsRange bool) ([]byte, error) {
		bucket, name := startMockBucket(t), NameOf(1, []byte(whole))
		bucket.Put("pool/0/"+name.String(), stored)
		bucket.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
			if !heedsRange {
				r.Header.Del("Range")
			}
			return false
		})
		return must(OpenBucket(*bucket.config("pool"))).Read(t.Context(), name, Range{Offset: 6, Length: 3})
	}
	for _, heedsRange := range []bool{true, false} {
		if part, err := read(whole, heedsRange); string(part) != "678" || err != nil {
			t.Errorf("heeds ranges %v: got %q, %v", heedsRange, part, err)
		}
		for _, cut := range []int{4, 8} {
			if _, err := read(whole[:cut], heedsRange); !errors.Is(err, ErrDamaged) {
				t.Errorf("heeds ranges %v, cut to %d bytes: %v", heedsRange, cut, err)
			}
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

func TestNothingCountsAsInANewEpochsFolderUntilItIsCopiedThere(t *testing.T) {
	listed, late := NameOf(1, []byte("depths")), NameOf(1, []byte("losses"))
	putBegan, epochRose := make(chan struct{}), make(chan struct{})
	var listable atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPut && !listable.Load():
			close(putBegan)
			<-epochRose
			w.Header().Set("ETag", `"stored"`)
		case r.URL.Query().Get("prefix") == "2/" && listable.Load():
			fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
		case r.URL.Query().Get("prefix") == "1/":
			fmt.Fprintf(w, "<ListBucketResult><Contents><Key>1/%s</Key></Contents></ListBucketResult>", listed)
		default:
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		}
	}))
	defer server.Close()
	h := startHolders(t, 1, &BucketConfig{URL: server.URL + "/floods", AccessKey: "a", SecretKey: "s"})[0]
	h.Inventory.Follow(Change{Added: []Name{listed}, Epoch: 1})
	eventually(t, "the first folder was listed", func() bool { return h.Report().HeldBytes > 0 })

	go func() {
		<-putBegan
		h.Inventory.Follow(Change{Added: []Name{late}, Epoch: 2})
		close(epochRose)
	}()
	if err := h.Put(t.Context(), late, []byte("losses")); err != nil {
		t.Fatal(err)
	}
	if reports, _ := h.Inspect(t.Context()); reports[0].Missing != 2 || reports[0].BucketFolder != "" {
		t.Errorf("both objects are only in the first folder, the second cannot be listed, and the report is %+v", reports[0])
	}
	listable.Store(true)
	if reports, _ := h.Inspect(t.Context()); reports[0].Missing != 2 || reports[0].BucketFolder != "2/" {
		t.Errorf("both objects are only in the first folder, the second is empty, and the report is %+v", reports[0])
	}
}
