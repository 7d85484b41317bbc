package objects

import (
	"net/http"
	"slices"
	"strings"
	"testing"
)

func TestAReplacedObjectStaysUntilTheFloorsMarkHasPassedItsSuccessor(t *testing.T) {
	bucket := startMockBucket(t)
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) (refused bool) {
		if refused = strings.HasSuffix(r.URL.Path, "floor-6"); refused {
			w.WriteHeader(http.StatusForbidden)
		}
		return refused
	})
	holders := startHolders(t, 1, bucket.config("pool"))
	h, former, successor := holders[0], keepEverywhere(t, holders, []byte("depths")), NameOf(5, []byte("dep"))
	eventually(t, "the folder was claimed", h.Inventory.Claimed)
	must(0, h.PutSuccessor(t.Context(), former, successor, []byte("dep")))
	h.Inventory.Follow(Change{Added: []Name{successor}, Dropped: []Name{former}, Floor: 6})
	if h.deleteDead(t.Context()); !h.has(former) {
		t.Fatal("it has gone, and an earlier state would not see that a later one was here")
	}
	bucket.SetFault(nil)
	eventually(t, "it was deleted", func() bool { return !h.has(former) })
}

func TestForwardsStayForAsLongAsTheyLeadToAnObject(t *testing.T) {
	bucket := startMockBucket(t)
	first, second, third := NameOf(1, []byte("depths")), NameOf(2, []byte("depth")), NameOf(3, []byte("dep"))
	spent := "pool/0/" + forward{first, NameOf(2, []byte("its trim was refused"))}.String()
	for _, key := range []string{spent, "pool/0/" + forward{first, second}.String(), "pool/0/" + forward{second, third}.String()} {
		bucket.Put(key, "")
	}
	bucket.Put("pool/0/"+third.String(), "dep")
	h := startHolders(t, 1, bucket.config("pool"))[0]
	h.Inventory.Replace(Change{Added: []Name{first, third}, Floor: 4})
	eventually(t, "the spent one was deleted", func() bool { return !bucket.Has(spent) })
	if got := must(h.Successors(t.Context())); !slices.Equal(got[first], []Name{second, third}) || len(got) != 1 {
		t.Errorf("got %v", got)
	}
	h.Inventory.Follow(Change{Dropped: []Name{first, third}, Floor: 4})
	eventually(t, "only the floor's mark was left", func() bool { return h.survey(t.Context()) == nil && len(bucket.Files()) == 1 })
}

func FuzzForwardsAmong(f *testing.F) {
	f.Add(forward{NameOf(1, nil), NameOf(2, nil)}.String())
	f.Fuzz(func(t *testing.T, key string) {
		for _, found := range forwardsAmong([]string{key}) {
			if !strings.HasSuffix(strings.TrimRight(key, "/"), found.String()) {
				t.Errorf("%q is read as %v", key, found)
			}
		}
	})
}

func TestALeaderThatLacksTheOthersBucketReplacesNothing(t *testing.T) {
	leader := startHoldersOf(t, nil, startMockBucket(t).config("pool"), nil)[0]
	eventually(t, "it heard of the bucket", func() bool { return len(leader.Reports()) == 3 })
	if leader.PutSuccessor(t.Context(), NameOf(1, []byte("depths")), NameOf(2, []byte("dep")), []byte("dep")) == nil {
		t.Error("it has replaced an object, and left no forward")
	}
}
