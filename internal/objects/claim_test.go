package objects

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/mockbucket"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

type mockBucket struct{ *mockbucket.Bucket }

func startMockBucket(t *testing.T) mockBucket { return mockBucket{mockbucket.Start(t)} }

func (b mockBucket) config(prefix string) *BucketConfig {
	return &BucketConfig{URL: b.URL + prefix, AccessKey: "a", SecretKey: "s"}
}

func TestAnEarlierStateDeletesNothingFromTheBucket(t *testing.T) {
	for _, floor := range []uint64{1, 2} {
		bucket, rolledBack := startMockBucket(t), floor == 1
		name := NameOf(1, []byte("depths"))
		bucket.Put("pool/0/"+name.String(), "depths")
		bucket.Put("pool/0/floor-2", "")
		bucket.SetFault(func(w http.ResponseWriter, _ *http.Request) bool { w.WriteHeader(http.StatusForbidden); return true })
		h := startHolders(t, 1, bucket.config("pool"))[0]
		h.Inventory.Replace(Change{Floor: floor, Dropped: []Name{name}})
		if h.Inventory.Claimed() {
			t.Fatal("the floor may rise before the folder has been seen")
		}
		bucket.SetFault(nil)
		eventually(t, "the folder was claimed", h.Inventory.Claimed)
		h.Inventory.Follow(Change{Floor: 3})
		eventually(t, "the floor was marked", func() bool { return bucket.Has("pool/0/floor-3") && !bucket.Has("pool/0/floor-2") })
		if h.deleteDead(t.Context()); h.has(name) != rolledBack || h.Report().Forked != rolledBack {
			t.Fatalf("from floor %d: the object is kept: %v; %+v", floor, h.has(name), h.Report())
		}
		// The next leader has the floor of the mark, and must know all the same.
		h.Inventory.Replace(Change{Floor: 3, Dropped: []Name{name}})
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

func TestWhatTheBucketLacksIsLostWhileAMinorityIsDownButStillSought(t *testing.T) {
	holders, data := startHolders(t, 3, startMockBucket(t).config("pool")), []byte("depths")
	leader, name := holders[0], NameOf(1, data)
	holders[1].down.Store(true)
	holders[2].down.Store(true)
	if err := holders[2].Folder.Write(t.Context(), name, data); err != nil {
		t.Fatal(err)
	}
	follow(holders, Change{Added: []Name{name}})
	if leader.fetch(t.Context(), name); leader.Inventory.IsLost(name) {
		t.Fatal("it is lost, though most have not been asked")
	}
	holders[1].down.Store(false)
	if leader.fetch(t.Context(), name); !leader.Inventory.IsLost(name) {
		t.Fatal("the leader waits for one that is down")
	}
	holders[2].down.Store(false)
	eventually(t, "the last copy was taken in", func() bool {
		leader.fetch(t.Context(), name)
		return leader.has(name) && !leader.Inventory.IsLost(name)
	})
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
	bucket.Clear()
	if reports, _ := holders[0].Inspect(t.Context()); reports[0].Missing+reports[0].Lost != 1 || reports[0].BucketFolder != "pool/0/" {
		t.Errorf("the bucket is empty, and the report is %+v", reports[0])
	}
}

func TestAnObjectThatABucketDeniedForAWhileIsFoundAgain(t *testing.T) {
	bucket := startMockBucket(t)
	holders := startHolders(t, 1, bucket.config("pool"))
	h, name := holders[0], keepEverywhere(t, holders, []byte("depths"))
	eventually(t, "the folder was claimed", h.Inventory.Claimed)
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
		if !r.URL.Query().Has("list-type") {
			mockbucket.NoSuchKey(w)
		}
		return !r.URL.Query().Has("list-type")
	})
	if _, err := h.Get(t.Context(), name); !errors.Is(err, ErrNotFound) {
		t.Fatal(err)
	}
	eventually(t, "it counted as lost", func() bool { return h.Inventory.IsLost(name) })
	bucket.SetFault(nil)
	if h.fetch(t.Context(), name); h.Inventory.IsLost(name) {
		t.Error("it still counts as lost")
	}
}

func TestABucketThatRefusesReadsIsReported(t *testing.T) {
	bucket := startMockBucket(t)
	holders := startHolders(t, 1, bucket.config("pool"))
	h, name := holders[0], keepEverywhere(t, holders, []byte("depths"))
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
		refused := strings.HasSuffix(r.URL.Path, name.String())
		if refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	})
	if _, err := h.Get(t.Context(), name); err == nil || !strings.Contains(h.Report().Trouble, "bucket") {
		t.Errorf("get: %v; report: %+v", err, h.Report())
	}
	bucket.SetFault(nil)
	if _, err := h.Get(t.Context(), name); err != nil || h.Report().Trouble != "" {
		t.Errorf("get: %v; report: %+v", err, h.Report())
	}
}

func TestAListingThatStandsStillIsGivenUp(t *testing.T) {
	bucket := startMockBucket(t)
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
		fmt.Fprint(w, "<ListBucketResult>")
		w.(http.Flusher).Flush()
		<-r.Context().Done()
		return true
	})
	b := must(OpenBucket(*bucket.config("pool")))
	b.silencePatience = 50 * time.Millisecond
	if _, err := b.keys(t.Context(), b.folder()); err == nil || !strings.Contains(err.Error(), "stood still") {
		t.Errorf("got %v", err)
	}
}

func TestAReadThatStandsStillIsNotGivenMoreTime(t *testing.T) {
	for _, sent := range []string{"", "dep"} {
		bucket := startMockBucket(t)
		bucket.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
			if sent != "" {
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				fmt.Fprint(w, sent)
				w.(http.Flusher).Flush()
			}
			<-r.Context().Done()
			return true
		})
		b, name := must(OpenBucket(*bucket.config("pool"))), NameOf(1, []byte("depths"))
		b.silencePatience = 50 * time.Millisecond
		if _, err := readPart(t.Context(), b, name, name.Whole()); err == nil || !strings.Contains(err.Error(), "stood still") {
			t.Errorf("after %q: %v", sent, err)
		}
	}
}

func TestAFollowerThatCannotReachTheBucketSaysSoUnasked(t *testing.T) {
	bucket := startMockBucket(t)
	wrong := bucket.config("pool")
	wrong.AccessKey = "mistyped"
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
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
	bucket.SetFault(nil)
	eventually(t, "it is back", func() bool { return !holders[2].CutOff() && holders[2].Report().Trouble == "" })
}

func TestALeaderThatMayNotWriteFailsUntilItMay(t *testing.T) {
	bucket := startMockBucket(t)
	leader := startHoldersOf(t, bucket.config("pool"))[0]
	longAgo := time.Now().Add(-failingAfter)
	leader.streak.notePut(longAgo, longAgo, errors.New("an earlier failure"))
	for _, status := range []int{http.StatusInsufficientStorage, http.StatusForbidden, http.StatusOK} {
		bucket.SetFault(func(w http.ResponseWriter, r *http.Request) (refused bool) {
			if refused = r.Method == http.MethodPut && status != http.StatusOK; refused {
				w.WriteHeader(status)
			}
			return refused
		})
		err := leader.Put(t.Context(), NameOf(1, nil), nil)
		if failing := leader.Failing(); (err == nil) != (status == http.StatusOK) || (failing != nil) != (status == http.StatusForbidden) {
			t.Errorf("with status %d a put gave %v, and what counts against the leader is %v", status, err, failing)
		}
	}
	// One that has given way makes no put that could show that it may write again.
	lapsed := time.Now().Add(-failureMemory)
	leader.streak.notePut(lapsed.Add(-failingAfter), lapsed.Add(-failingAfter), errors.New("denied"))
	leader.streak.notePut(lapsed, lapsed, errors.New("denied"))
	if leader.streak.failing == nil || leader.Failing() != nil {
		t.Errorf("after a pause, %v counts against it as %v", leader.streak.failing, leader.Failing())
	}
}

func TestAnInspectionWaitsForNoListingOfABucketThatHangs(t *testing.T) {
	tier.Long(t)
	bucket := startMockBucket(t)
	leader := startHoldersOf(t, bucket.config("pool"))[0]
	eventually(t, "the bucket was listed", leader.Inventory.Claimed)
	bucket.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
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
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) bool { // so that it is not copied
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

func TestWhatABucketHasLostIsNotFoundThoughAMinorityIsDown(t *testing.T) {
	bucket, name := startMockBucket(t), NameOf(1, []byte("lost"))
	holders := startHolders(t, 3, bucket.config("pool"))
	holders[2].down.Store(true)
	if _, err := holders[0].Get(t.Context(), name); !errors.Is(err, ErrNotFound) {
		t.Errorf("two of three lack it: %v", err)
	}
	holders[2].down.Store(false)
	var listings atomic.Int64
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) (refused bool) {
		if refused = r.URL.Query().Get("prefix") == "pool/" && listings.Add(1) == 1; refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	})
	if _, err := holders[0].Get(t.Context(), name); err == nil || errors.Is(err, ErrNotFound) {
		t.Errorf("an earlier folder may have it: %v", err)
	}
}

func TestABucketThatDeniesDeletionsIsReportedUntilItAllowsThem(t *testing.T) {
	t.Parallel()
	bucket := startMockBucket(t)
	holders := startHoldersOf(t, bucket.config("pool"))
	leader, name := holders[0], keepEverywhere(t, holders[:1], []byte("depths"))
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusForbidden)
		}
		return r.Method == http.MethodDelete
	})
	follow(holders, Change{Dropped: []Name{name}, Floor: 2})
	eventually(t, "it is reported", func() bool { return strings.Contains(leader.Report().Trouble, "may not delete") })
	bucket.SetFault(nil)
	eventually(t, "the object has gone", func() bool { return leader.Report().Trouble == "" && !leader.has(name) })
}

// The later state has confirmed a put at floor 2, and has stopped at once.
func TestAPutIsConfirmedOnlyOnceItsFloorIsMarked(t *testing.T) {
	bucket := startMockBucket(t)
	h, name := startHolders(t, 1, bucket.config("pool"))[0], NameOf(2, []byte("depths"))
	h.Inventory.Replace(Change{Floor: 1})
	eventually(t, "the folder was claimed", h.Inventory.Claimed)
	h.Inventory.Follow(Change{Floor: 2})
	must(0, h.Put(t.Context(), name, []byte("depths")))
	h.Inventory.Follow(Change{Added: []Name{name}, Floor: 2})

	h.Inventory.Replace(Change{Floor: 1})
	eventually(t, "the folder was claimed again", h.Inventory.Claimed)
	h.Inventory.Follow(Change{Floor: 3})
	if h.deleteDead(t.Context()); !bucket.Has("pool/0/" + name.String()) {
		t.Error("the earlier state has deleted what the later one stored")
	}
}

func TestARestartedPoolKeepsWhatALaterStateStoredUnderTheSameFloor(t *testing.T) {
	for _, fromCopies := range []bool{true, false} {
		bucket := startMockBucket(t)
		h, dropped, later := startHolders(t, 1, bucket.config("pool"))[0], NameOf(1, []byte("old")), NameOf(2, []byte("depths"))
		has := func(name Name) bool { return bucket.Has("pool/7/" + name.String()) }
		bucket.Put("pool/7/"+later.String(), "depths")
		for start, floor := range []uint64{2, 3} { // the second is a plain restart
			bucket.Put("pool/7/"+dropped.String(), "old")
			s := h.restarted(t, Change{Epoch: 7, Floor: floor, Dropped: []Name{dropped}}, fromCopies && start == 0)
			eventually(t, "what was dropped was deleted", func() bool { return !has(dropped) })
			s.Inventory.Follow(Change{Epoch: 7, Floor: 3})
			if s.deleteDead(t.Context()); !has(later) || s.Report().Forked {
				t.Fatalf("from copies: %v, at start %d the object is kept: %v; %+v", fromCopies, start, has(later), s.Report())
			}
		}
	}
}
