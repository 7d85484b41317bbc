//go:build knownbugs

package objects

import (
	"context"
	"net/http"
	"testing"
	"time"
)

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
