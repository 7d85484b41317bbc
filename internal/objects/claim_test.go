package objects

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A mockBucket is just enough of S3 for whole objects. fault may answer a request in its place.
type mockBucket struct {
	url   string
	mu    sync.Mutex
	files map[string]string
	fault func(http.ResponseWriter, *http.Request) (answered bool)
}

func startMockBucket(t *testing.T) *mockBucket {
	b := &mockBucket{files: map[string]string{}}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	b.url = server.URL
	return b
}

func (b *mockBucket) config(prefix string) *BucketConfig {
	return &BucketConfig{URL: b.url + "/floods/" + prefix, AccessKey: "a", SecretKey: "s"}
}

func (b *mockBucket) setFault(fault func(http.ResponseWriter, *http.Request) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fault = fault
}

func (b *mockBucket) has(key string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, found := b.files[key]
	return found
}

func (b *mockBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b.mu.Lock()
	fault := b.fault
	b.mu.Unlock()
	if fault != nil && fault(w, r) {
		return
	}
	body, _ := io.ReadAll(r.Body)
	b.mu.Lock()
	defer b.mu.Unlock()
	key := strings.TrimPrefix(r.URL.Path, "/floods/")
	switch data, found := b.files[key]; {
	case r.Method == http.MethodPut:
		b.files[key] = string(body)
	case r.Method == http.MethodDelete:
		delete(b.files, key)
		w.WriteHeader(http.StatusNoContent)
	case r.URL.Query().Has("list-type"):
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range slices.Sorted(maps.Keys(b.files)) {
			rest, below := strings.CutPrefix(key, r.URL.Query().Get("prefix"))
			if _, file, deeper := strings.Cut(rest, "/"); below && deeper {
				fmt.Fprintf(w, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", strings.TrimSuffix(key, file))
			} else if below {
				fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case found:
		http.ServeContent(w, r, "", time.Now(), strings.NewReader(data))
	default:
		http.NotFound(w, r)
	}
}

func TestAnEarlierStateDeletesNothingFromTheBucket(t *testing.T) {
	for _, floor := range []uint64{1, 2} {
		bucket, rolledBack := startMockBucket(t), floor == 1
		name := NameOf(1, []byte("depths"))
		bucket.files["pool/0/"+name.String()], bucket.files["pool/0/floor-2"] = "depths", ""
		bucket.setFault(func(w http.ResponseWriter, _ *http.Request) bool { w.WriteHeader(http.StatusForbidden); return true })
		h := startHolders(t, 1, bucket.config("pool"))[0]
		h.Inventory.Replace(Change{Floor: floor})
		if h.Inventory.Claimed() {
			t.Fatal("the floor may rise before the folder has been seen")
		}
		bucket.setFault(nil)
		eventually(t, "the folder was claimed", h.Inventory.Claimed)
		h.Inventory.Follow(Change{Floor: 3})
		eventually(t, "the floor was marked", func() bool { return bucket.has("pool/0/floor-3") && !bucket.has("pool/0/floor-2") })
		if h.deleteDead(t.Context()); h.has(name) != rolledBack || h.Report().Forked != rolledBack {
			t.Fatalf("from floor %d: the object is kept: %v; %+v", floor, h.has(name), h.Report())
		}
		// The next leader has the floor of the mark, and must know all the same.
		h.Inventory.Replace(Change{Floor: 3})
		eventually(t, "the folder was claimed again", h.Inventory.Claimed)
		if h.deleteDead(t.Context()); h.has(name) != rolledBack {
			t.Errorf("from floor %d, after a restart: the object is kept: %v", floor, h.has(name))
		}
	}
}

func TestAnObjectSurvivesACoordinatorWithAnotherBucket(t *testing.T) {
	bucket := startMockBucket(t)
	holders := startHoldersOf(t, bucket.config("slip"), bucket.config("pool"), bucket.config("pool"))
	name := NameOf(1, []byte("depths"))
	if err := holders[0].Put(t.Context(), name, []byte("depths")); err != nil {
		t.Fatal(err)
	}
	holders[0].down.Store(true)
	if got, err := holders[1].Get(t.Context(), name); string(got) != "depths" {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestOneWriteServesAllWhoShareABucket(t *testing.T) {
	holders := startHolders(t, 3, startMockBucket(t).config("pool"))
	holders[0].gatherReports(t.Context())
	keepEverywhere(t, holders, []byte("depths"))
	if puts := holders[1].puts.Load() + holders[2].puts.Load(); puts > 0 {
		t.Errorf("the others were sent %d copies", puts)
	}
}

func TestAnInspectionListsTheBucketAfresh(t *testing.T) {
	bucket := startMockBucket(t)
	holders := startHolders(t, 1, bucket.config("pool"))
	eventually(t, "the folder was claimed", holders[0].Inventory.Claimed)
	keepEverywhere(t, holders, []byte("depths"))
	bucket.mu.Lock()
	clear(bucket.files)
	bucket.mu.Unlock()
	if reports, _ := holders[0].Inspect(t.Context()); reports[0].Missing+reports[0].Lost != 1 || reports[0].BucketFolder != "pool/0/" {
		t.Errorf("the bucket is empty, and the report is %+v", reports[0])
	}
}

func TestAnObjectThatABucketDeniedForAWhileIsFoundAgain(t *testing.T) {
	bucket := startMockBucket(t)
	holders := startHolders(t, 1, bucket.config("pool"))
	h, name := holders[0], keepEverywhere(t, holders, []byte("depths"))
	eventually(t, "the folder was claimed", h.Inventory.Claimed)
	bucket.setFault(func(w http.ResponseWriter, r *http.Request) bool {
		if !r.URL.Query().Has("list-type") {
			http.NotFound(w, r)
		}
		return !r.URL.Query().Has("list-type")
	})
	if _, err := h.Get(t.Context(), name); !errors.Is(err, ErrNotFound) {
		t.Fatal(err)
	}
	eventually(t, "it counted as lost", func() bool { return h.Inventory.IsLost(name) })
	bucket.setFault(nil)
	if h.fetch(t.Context(), name); h.Inventory.IsLost(name) {
		t.Error("it still counts as lost")
	}
}

func TestABucketThatRefusesReadsIsReported(t *testing.T) {
	bucket := startMockBucket(t)
	holders := startHolders(t, 1, bucket.config("pool"))
	h, name := holders[0], keepEverywhere(t, holders, []byte("depths"))
	bucket.setFault(func(w http.ResponseWriter, r *http.Request) bool {
		refused := strings.HasSuffix(r.URL.Path, name.String())
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	})
	if _, err := h.Get(t.Context(), name); err == nil || !strings.Contains(h.Report().Trouble, "bucket") {
		t.Errorf("get: %v; report: %+v", err, h.Report())
	}
	bucket.setFault(nil)
	if _, err := h.Get(t.Context(), name); err != nil || h.Report().Trouble != "" {
		t.Errorf("get: %v; report: %+v", err, h.Report())
	}
}

func TestAListingThatStandsStillIsGivenUp(t *testing.T) {
	bucket := startMockBucket(t)
	bucket.setFault(func(w http.ResponseWriter, r *http.Request) bool {
		fmt.Fprint(w, "<ListBucketResult>")
		w.(http.Flusher).Flush()
		<-r.Context().Done()
		return true
	})
	b := must(OpenBucket(*bucket.config("pool")))
	b.pagePatience = 50 * time.Millisecond
	if _, err := b.keys(t.Context(), b.folder()); err == nil || !strings.Contains(err.Error(), "stood still") {
		t.Errorf("got %v", err)
	}
}

func TestAFollowerThatCannotReachTheBucketSaysSoUnasked(t *testing.T) {
	bucket := startMockBucket(t)
	wrong := bucket.config("pool")
	wrong.AccessKey = "mistyped"
	bucket.setFault(func(w http.ResponseWriter, r *http.Request) bool {
		refused := strings.Contains(r.Header.Get("Authorization"), wrong.AccessKey)
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	})
	holders := startHoldersOf(t, bucket.config("pool"), bucket.config("pool"), wrong)
	eventually(t, "the follower is cut off", holders[2].CutOff)
	reports, _ := holders[0].Inspect(t.Context())
	for i, report := range reports {
		if faulty := i == 2; (report.Trouble != "") != faulty || holders[i].CutOff() != faulty {
			t.Errorf("%+v", report)
		}
	}
	bucket.setFault(nil)
	eventually(t, "it is back", func() bool { return !holders[2].CutOff() && holders[2].Report().Trouble == "" })
}

func TestAnInspectionWaitsForNoListingOfABucketThatHangs(t *testing.T) {
	bucket := startMockBucket(t)
	leader := startHoldersOf(t, bucket.config("pool"))[0]
	eventually(t, "the bucket was listed", leader.Inventory.Claimed)
	bucket.setFault(func(_ http.ResponseWriter, r *http.Request) bool {
		<-r.Context().Done()
		return true
	})
	leader.claim.mu.Lock() // as a listing holds it
	defer leader.claim.mu.Unlock()
	var reports atomic.Pointer[[]Report]
	go func() {
		found, _ := leader.Inspect(t.Context())
		reports.Store(&found)
	}()
	eventually(t, "the inspection ended", func() bool { return reports.Load() != nil })
	if report := (*reports.Load())[0]; report.Trouble == "" || report.BucketFolder != "" {
		t.Errorf("%+v", report)
	}
}

func TestAnAddedKeeperReadsWhatIsOnlyInAnEarlierEpochsFolder(t *testing.T) {
	bucket, data := startMockBucket(t), []byte("depths")
	h, name := startHoldersOf(t, bucket.config("pool"))[0], NameOf(1, data)
	h.Inventory.Follow(Change{Added: []Name{name}, Epoch: 1})
	must(0, h.Put(t.Context(), name, data))
	bucket.setFault(func(w http.ResponseWriter, r *http.Request) bool { // so that it is not copied
		refused := r.Method == http.MethodPut
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	})
	h.Inventory.Follow(Change{Epoch: 2})
	keeper := OpenRemote(h.Group, nil, h.Logger)
	if got, err := keeper.Get(t.Context(), name); string(got) != string(data) {
		t.Errorf("got %q, %v", got, err)
	}
}
