package objects

import (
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
		h.restarted(t, Change{Epoch: 7, Floor: 3}, false)
		eventually(t, "both have gone", func() bool { return !bucket.Has(key) && !bucket.Has(mark) })
	})
	t.Run("the ledger has taken and dropped it", func(t *testing.T) {
		bucket, h := start(t)
		s := h.restarted(t, Change{Epoch: 7, Floor: 2}, false)
		eventually(t, "the folder was claimed", s.Inventory.Claimed)
		s.Inventory.Follow(Change{Epoch: 7, Floor: 2, Added: []Name{name}})
		s.Inventory.Follow(Change{Epoch: 7, Floor: 3, Dropped: []Name{name}})
		eventually(t, "it has gone", func() bool { return !bucket.Has(key) })
	})
	t.Run("only the leader has changed", func(t *testing.T) {
		bucket := startMockBucket(t)
		holders := startHolders(t, 3, bucket.config("pool"))
		follow(holders, Change{Epoch: 7, Floor: 2})
		eventually(t, "the folder was claimed", holders[0].Inventory.Claimed)
		bucket.Put(key, "depths")
		next := holders[1]
		eventually(t, "the next has heard so", next.claim.madeElsewhere.Load)
		var found marks
		if err := next.spareUnexplained(t.Context(), "pool/7/", []Name{name}, &found); err != nil || found.doubts != nil {
			t.Errorf("it doubts %v: %v", found.doubts, err)
		}
	})
}

func TestABucketAsksForAFloorAboveWhatWasJustDropped(t *testing.T) {
	v, name := NewInventory(), NameOf(2, []byte("depths"))
	v.useShelfPerEpoch()
	v.Follow(Change{Floor: 2, Added: []Name{name}})
	v.Follow(Change{Floor: 2, Dropped: []Name{name}})
	if !v.HasDroppedFrom(2) || v.HasDroppedFrom(3) || len(v.unexplainedAmong([]Name{name})) > 0 {
		t.Error("it has forgotten the object")
	}
	if v.Follow(Change{Floor: 3}); v.HasDroppedFrom(2) {
		t.Error("the floor would rise for ever")
	}
}
