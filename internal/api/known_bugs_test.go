//go:build knownbugs

package api_test

import (
	"testing"

	"github.com/tidepool-compute/tidepool/client"
)

// No contract shows how many rows a concat gets. Unless the submitter says, room is kept for one from each shard.
func TestKnownBug_accepted_jobs_lack_room(t *testing.T) {
	p := startPool(t, smallPool(0))
	refusedInTime(p, submitRows(p, 1, client.SubmitOptions{}))
}

// In a bucket, a pack is kept whole while any job needs one of its chunks.
func TestKnownBug_shared_pack_keeps_deleted_files(t *testing.T) {
	const size = 1 << 20
	if _, after := deleteInABucket(t, size); keyOf(noise(size, 1), after) != "" {
		t.Error("the deleted job's own file is still in the bucket")
	}
}
