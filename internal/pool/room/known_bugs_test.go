//go:build knownbugs

package room

import "testing"

func TestKnownBug_paused_job_keeps_borrowed_room(t *testing.T) { checkQueueBehindAPausedJob(t, "ann") }
