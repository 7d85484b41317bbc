//go:build knownbugs

package objects

import (
	"context"
	"net/http"
	"testing"
	"time"
)

// The hosts went back with their memory, so no coordinator has restarted. The later state's floor never rose.
func TestKnownBug_rollback_deletes_last_second_from_bucket(t *testing.T) {
	bucket := startMockBucket(t)
	s := startHolders(t, 1, bucket.config("pool"))[0].restarted(t, Change{Epoch: 7, Floor: 2}, false)
	eventually(t, "the folder was claimed", s.Inventory.Claimed)
	key := "pool/7/" + NameOf(2, []byte("depths")).String()
	bucket.Put(key, "depths")
	s.Inventory.Follow(Change{Epoch: 7, Floor: 3})
	must(0, s.survey(t.Context()))
	if s.deleteDead(t.Context()); !bucket.Has(key) {
		t.Error("the earlier state has deleted what the later one stored")
	}
}

func TestKnownBug_stuck_copy_is_noticed_late(t *testing.T) {
	bucket, released := startMockBucket(t), make(chan struct{})
	defer close(released)
	bucket.SetFault(func(http.ResponseWriter, *http.Request) bool { <-released; return true })
	b := must(OpenBucket(*bucket.config("pool")))
	b.silencePatience = 50 * time.Millisecond
	ctx, stop := context.WithTimeout(context.WithValue(t.Context(), doublingsKey{}, mostDoublings), 40*b.silencePatience)
	defer stop()
	if _ = b.Write(ctx, NameOf(1, []byte("depths")), []byte("depths")); ctx.Err() != nil {
		t.Error("a write that stands still is given all the time of a slow one")
	}
}
