// Package fitness says when a leader should give way, though Raft would keep it.
//
// Raft keeps a leader for as long as its heartbeats arrive, and those are small, touch no disk, and use old connections.
// So a [Judge] goes by the leader's real work. The caller tells it at each tick how that stands, and it has three reasons to end a
// leadership: the disk or the machine has stalled, the work keeps failing, or the leader is far from the rest. The caller
// chooses the successor.
package fitness

import (
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
)

const second = protocol.TicksPerSecond

// A Judge watches one member's leaderships. The zero value is ready for use, and all times are in ticks.
type Judge struct {
	// These are of the present leadership.
	stalls    stalls
	work      work
	placement placement

	// These are what the member remembers of having given way.
	unfitUntil, farUntil int64
	doublings            int
}

// EndLeadership starts the counts afresh.
func (j *Judge) EndLeadership() { j.stalls, j.work, j.placement = stalls{}, work{}, placement{} }

// lasted counts one more tick of something, or ends the count.
func lasted(ticks *int64, lasts bool) int64 {
	*ticks++
	if !lasts {
		*ticks = 0
	}
	return *ticks
}
