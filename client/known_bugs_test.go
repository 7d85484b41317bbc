//go:build knownbugs

package client

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestKnownBug_receipts_miss_a_rollback(t *testing.T) {
	var kept receipts
	now := time.Now()
	kept.keepJob(Job{State: Sealed, Ended: now.Add(time.Hour), Receipt: "by-a-fast-clock"})
	kept.keepJob(Job{State: Sealed, Ended: now, Receipt: "newest-seal"})
	kept.keepJob(Job{State: Sealed, Ended: now.Add(-time.Hour), Receipt: "old-job"})
	header := http.Header{}
	if kept.show(header); !slices.Contains(header.Values(ReceiptHeader), "newest-seal") {
		t.Errorf("the client shows only %v, so the pool could lose its newest seal unseen", header.Values(ReceiptHeader))
	}
}
