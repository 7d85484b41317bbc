package objects

import (
	"net/http"
	"testing"
	"time"
)

func TestALearnerFillsTheBucketBeforeItVotes(t *testing.T) {
	bucket := startMockBucket(t)
	holders, data := startHoldersOf(t, nil, bucket.config("pool")), []byte("depths")
	leader, learner := holders[0], holders[1]
	onDisk, restored, lost := NameOf(1, data), NameOf(2, data), NameOf(3, data)
	if err := leader.keep(t.Context(), onDisk, data); err != nil {
		t.Fatal(err)
	}
	bucket.Put("pool/7/"+restored.String(), string(data))
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			w.WriteHeader(http.StatusForbidden)
		}
		return r.Method == http.MethodPut
	})
	learner.Inventory.Replace(Change{Added: []Name{onDisk, restored, lost}})
	learner.learning.Store(true)
	eventually(t, "it had tried", func() bool { return learner.Report().Trouble != "" })
	if time.Sleep(2 * roundPause); learner.Inventory.BucketFilled() {
		t.Fatal("it would vote while one disk has the only copy")
	}
	bucket.SetFault(nil)
	eventually(t, "it was done", learner.Inventory.BucketFilled)
	if !bucket.Has("pool/0/"+onDisk.String()) || bucket.Has("pool/0/"+restored.String()) {
		t.Error("it must copy what only a disk has, and no more")
	}
	learner.learning.Store(false)
	if learner.Inventory.Replace(Change{}); learner.Inventory.BucketFilled() {
		t.Error("that counts for its next ledger too")
	}
}

func TestAReplacementDoesNotWaitForTheDead(t *testing.T) {
	holders, name := startHolders(t, 4, nil), NameOf(1, []byte("lost"))
	learner := holders[3]
	learner.learning.Store(true)
	holders[1].down.Store(true)
	holders[2].down.Store(true)
	follow(holders[3:], Change{Added: []Name{name}})
	if time.Sleep(4 * roundPause); learner.Inventory.IsLost(name) {
		t.Fatal("it gave up while most voters may have the object")
	}
	holders[1].down.Store(false)
	eventually(t, "it had all that there is", func() bool { return learner.Inventory.Counts().Missing == 0 })
}

func TestALearnerWithoutRoomDeletesWhatDiedWhileItWasAway(t *testing.T) {
	holders := startHolders(t, 3, nil)
	away := holders[2]
	kept, deleted, underWay := keepEverywhere(t, holders, []byte("kept")), keepEverywhere(t, holders, []byte("deleted")), NameOf(2, []byte("new"))
	if err := away.keep(t.Context(), underWay, []byte("new")); err != nil {
		t.Fatal(err)
	}
	follow(holders[:2], Change{Dropped: []Name{deleted}, Floor: 2})
	away.cramped.Store(true)
	away.learning.Store(true)
	eventually(t, "it had made room", func() bool { return !away.has(deleted) })
	if time.Sleep(roundPause); !away.has(kept) || !away.has(underWay) {
		t.Error("it has deleted an object that is wanted, or may yet be")
	}
}
