//go:build knownbugs

package objects

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// The hosts went back whole, so nothing shows that they are copies. The later state's floor never rose.
func TestKnownBug_rollback_deletes_last_second_from_bucket(t *testing.T) {
	bucket := startMockBucket(t)
	key := "pool/7/" + NameOf(2, []byte("depths")).String()
	bucket.Put(key, "depths")
	s := startHolders(t, 1, bucket.config("pool"))[0].restarted(t, Change{Epoch: 7, Floor: 2}, false)
	eventually(t, "the folder was claimed", s.Inventory.Claimed)
	s.gatherReports(t.Context())
	s.Inventory.Follow(Change{Epoch: 7, Floor: 3})
	if s.deleteDead(t.Context()); !bucket.Has(key) {
		t.Error("the earlier state has deleted what the later one stored")
	}
}

type hungSource struct{ Source }

func (hungSource) Read(ctx context.Context, _ Name, _ Range) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestKnownBug_stuck_copy_is_noticed_late(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pace Pace
		var began time.Time
		crate := Name{Size: 16 << 20}
		for range 4 {
			began = time.Now()
			pace.Do(t.Context(), patienceFor(crate.Size), func(ctx context.Context) bool {
				_, err := readPart(ctx, hungSource{}, crate, crate.Whole())
				return err != nil
			})
		}
		if took := time.Since(began); took > 5*time.Minute {
			t.Errorf("a copy that never moved was given %v", took)
		}
	})
}
