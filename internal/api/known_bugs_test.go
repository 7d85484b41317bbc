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
