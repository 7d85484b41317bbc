package replica

import (
	"errors"

	"github.com/tidepool-compute/tidepool/internal/replica/folder"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/snapshot"
)

// A member builds a snapshot beside its own store, which holds what it has acknowledged. If both do
// not fit, it gives up its disk as if that were damaged. The group then admits it under a new id,
// and only after that are its old store and log deleted.

// noRoomTicks is how long a member then takes no snapshot. By the next one the pool's state may have shrunk.
const noRoomTicks = 5 * second

func (n *Node) makeRoom() {
	n.snapshot.refusesUntil = n.now + noRoomTicks
	if n.state.Store != 0 && (n.harm() == protocol.Unharmed || n.peers.OthersAreMajority()) {
		n.condemn(snapshot.ErrNoRoom)
	}
}

// retakeVote ends a wait for a leader that cannot come without this member. Nothing is wrong with its
// disk, so it goes on under its old id as it would after a restart, and tries the snapshot again.
func (n *Node) retakeVote() {
	if !errors.Is(n.condemned, snapshot.ErrNoRoom) || n.state.Doubt != folder.NoDoubt || n.now < n.snapshot.refusesUntil || n.leaderPeer() != nil || n.diskBusy() {
		return
	}
	n.moving = true
	n.addTask(func() { // behind the entries that the machine was still applying
		n.do(func() {
			if n.moving = false; n.stopped == nil {
				n.applied, n.dispatched = n.runner.At(), n.runner.At().Applied.Index
				n.resume()
			}
		})
	})
}
