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
