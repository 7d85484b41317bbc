package objects

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestAnUnknownObjectGoesOnceNoLaterStateCanBeMeant(t *testing.T) {
	name := NameOf(2, []byte("depths"))
	key := "pool/7/" + name.String()
	start := func(t *testing.T) (mockBucket, *holder) {
		bucket := startMockBucket(t)
		bucket.Put(key, "depths")
		return bucket, startHolders(t, 1, bucket.config("pool"))[0]
	}
	t.Run("its time is over", func(t *testing.T) {
		bucket, h := start(t)
		mark := "pool/7/" + doubt{time.Now().Add(-doubtTime - time.Minute).Unix(), name}.String()
		bucket.Put(mark, "")
		s := h.restarted(t, Change{Epoch: 7, Floor: 3}, false)
		eventually(t, "both have gone", func() bool { _ = s.survey(t.Context()); return !bucket.Has(key) && !bucket.Has(mark) })
	})
	t.Run("the ledger has taken and dropped it", func(t *testing.T) {
		bucket, h := start(t)
		s := h.restarted(t, Change{Epoch: 7, Floor: 2}, false)
		eventually(t, "the folder was claimed", s.Inventory.Claimed)
		s.Inventory.Follow(Change{Epoch: 7, Floor: 2, Added: []Name{name}})
		s.Inventory.Follow(Change{Epoch: 7, Floor: 3, Dropped: []Name{name}})
		eventually(t, "it has gone", func() bool { return !bucket.Has(key) })
	})
	t.Run("the ledger had dropped it before the start", func(t *testing.T) {
		bucket, h := start(t)
		h.restarted(t, Change{Epoch: 7, Floor: 3, Dropped: []Name{name}}, false)
		eventually(t, "it has gone", func() bool { return !bucket.Has(key) })
	})
}

// The hosts went back with their memory, so no coordinator has restarted. The later state's floor never rose.
func TestAnObjectThatTheLedgerHasNotDroppedStaysUnderOneDoubt(t *testing.T) {
	bucket := startMockBucket(t)
	s := startHolders(t, 1, bucket.config("pool"))[0].restarted(t, Change{Epoch: 7, Floor: 2}, false)
	eventually(t, "the folder was claimed", s.Inventory.Claimed)
	key := "pool/7/" + NameOf(2, []byte("depths")).String()
	bucket.Put(key, "depths")
	s.Inventory.Follow(Change{Epoch: 7, Floor: 3})
	for range 2 {
		must(0, s.survey(t.Context()))
		if s.deleteDead(t.Context()); !bucket.Has(key) {
			t.Fatal("the earlier state has deleted what the later one stored")
		}
	}
	if doubts := doubtsAmong(slices.Collect(maps.Keys(bucket.Files()))); len(doubts) != 1 {
		t.Errorf("its doubts are %v", doubts)
	}
}

func TestABucketAsksForAFloorAboveWhatWasJustDropped(t *testing.T) {
	v, name := NewInventory(), NameOf(2, []byte("depths"))
	v.useShelfPerEpoch()
	v.Follow(Change{Floor: 2, Added: []Name{name}})
	v.Follow(Change{Floor: 2, Dropped: []Name{name}})
	if !v.HasDroppedFrom(2) || v.HasDroppedFrom(3) {
		t.Error("it has forgotten the object")
	}
	if v.Follow(Change{Floor: 3}); v.HasDroppedFrom(2) {
		t.Error("the floor would rise for ever")
	}
}
