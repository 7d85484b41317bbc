//go:build knownbugs

package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// Each reader keeps its room until its download ends, however slow that is.
func TestKnownBug_slow_readers_block_large_outputs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := newReadingRoom()
		for _, slow := range []string{"ana", "ana", "bo", "bo"} {
			leave, _ := room.enter(t.Context(), slow, readingBytes/4)
			defer leave()
		}
		ctx, giveUp := context.WithTimeout(t.Context(), 10*time.Minute)
		defer giveUp()
		if _, err := room.enter(ctx, "cy", modestBytes+1); err != nil {
			t.Errorf("a third analyst's read waited for ten minutes: %v", err)
		}
	})
}

// The count of accepted shards leaves out the jobs that have been deleted.
func TestKnownBug_page_misstates_small_things(t *testing.T) {
	const before, deleted, done = 5000, 3000, 1000
	var s samples
	s.add(sample{Time: time.Unix(0, 0), accepted: before})
	s.add(sample{Time: time.Unix(10, 0), accepted: before - deleted + done})
	if rate := s.kept[1].ShardsPerSecond; rate == 0 {
		t.Errorf("the pool accepted %d shards in ten seconds, and shows %v a second", done, rate)
	}
}
