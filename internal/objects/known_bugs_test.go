//go:build knownbugs

package objects

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// The later state has confirmed a put at floor 2, and has stopped before it marked that floor.
func TestKnownBug_rollback_deletes_last_second_from_bucket(t *testing.T) {
	bucket := startMockBucket(t)
	h, name := startHolders(t, 1, bucket.config("pool"))[0], NameOf(2, []byte("depths"))
	h.Inventory.Replace(Change{Floor: 1})
	eventually(t, "the folder was claimed", h.Inventory.Claimed)
	must(0, h.Put(t.Context(), name, []byte("depths")))
	h.Inventory.Follow(Change{Added: []Name{name}})

	h.Inventory.Replace(Change{Floor: 1})
	eventually(t, "the folder was claimed again", h.Inventory.Claimed)
	h.Inventory.Follow(Change{Floor: 3})
	if h.deleteDead(t.Context()); !bucket.Has("pool/0/" + name.String()) {
		t.Error("the earlier state has deleted what the later one stored")
	}
}

func TestKnownBug_half_failing_leader_stays(t *testing.T) {
	var puts streak
	began := time.Now()
	for second := range 3600 {
		err, at := errors.New("the bucket refuses"), began.Add(time.Duration(second)*time.Second)
		if second%10 == 0 {
			err = nil
		}
		if puts.notePut(at, at.Add(time.Second/2), err); puts.failing != nil {
			return
		}
	}
	t.Error("nine puts in ten have failed for an hour, and that never counted against the leader")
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
