package replica

import (
	"errors"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/replica/ballast"
)

// A member builds a snapshot beside its own store, which holds what it has acknowledged. If both do
// not fit, it gives up its disk as if that were damaged. The group then admits it under a new id,
// and only after that are its old store and log deleted.

var errNoRoom = errors.New("its disk has no room for a snapshot")

// noRoomTicks is how long a member then takes no snapshot. By the next one the pool's state may have shrunk.
const noRoomTicks = 5 * second

// A roomGuard ends the filling of a store before the disk is full. After that, its writes
// would wait for room, and the store could be neither closed nor deleted.
type roomGuard struct {
	cfg       Config
	store     Store
	unflushed uint64 // at most
}

// copyOf returns what fills a store with records, as far as there is room.
func (c Config) copyOf(records recordScan, lack func(keyvalue.Gap, error) error) func(Store) error {
	return func(store Store) error {
		guard, batch, bytes := &roomGuard{cfg: c, store: store}, store.NewBatch(), 0
		commit := func() error {
			if err := guard.admit(bytes); err != nil {
				return err
			}
			return batch.Commit()
		}
		err := records(func(key, value []byte) (err error) {
			machineWriter{batch}.Set(key, value)
			if bytes += len(key) + len(value); bytes >= chunkBytes {
				err = commit()
				batch, bytes = store.NewBatch(), 0
			}
			return err
		}, lack)
		if err != nil || bytes == 0 {
			return err
		}
		return commit()
	}
}

// admit is asked before so many more bytes are stored.
func (g *roomGuard) admit(bytes int) error {
	if g.unflushed += uint64(bytes); g.fits() {
		return nil
	}
	if err := g.store.Flush(); err != nil {
		return err
	}
	if g.unflushed = uint64(bytes); g.fits() {
		return nil
	}
	return errNoRoom
}

// fits allows for a compaction to copy what is flushed, and leaves the log a segment.
func (g *roomGuard) fits() bool {
	usage, unknown := g.cfg.FS.GetDiskUsage(g.cfg.Dir)
	return unknown != nil || usage.AvailBytes >= 2*g.unflushed+min(uint64(g.cfg.Sizes.Segment), usage.TotalBytes/ballast.Share)
}

func (n *Node) makeRoom() {
	n.snapshot.refusesUntil = n.now + noRoomTicks
	if n.state.Store != 0 && (n.harm() == Unharmed || n.canBeSpared()) {
		n.condemn(errNoRoom)
	}
}

// retakeVote ends a wait for a leader that cannot come without this member. Nothing is wrong with its
// disk, so it goes on under its old id as it would after a restart, and tries the snapshot again.
func (n *Node) retakeVote() {
	if !errors.Is(n.condemned, errNoRoom) || n.state.Doubt != noDoubt || n.now < n.snapshot.refusesUntil || n.leaderPeer() != nil || n.diskBusy() {
		return
	}
	n.moving = true
	n.addTask(func() { // behind the entries that the machine was still applying
		n.do(func() {
			if n.moving = false; n.stopped == nil {
				n.applied, n.dispatched = n.runner.at, n.runner.at.Applied.Index
				n.resume()
			}
		})
	})
}
