package replica

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A flush slows the log's syncs. All members apply the same entries, so they
// would flush together: each shifts its flushes by its seat's share of the period.
func (r Roster) turnOf(name string, period int) int {
	return period * max(r.find(name), 0) / max(len(r.Seats), 1)
}

// flushRound goes up when enough has been applied for another flush.
func (r *runner) flushRound() int {
	period := r.n.cfg.Sizes.Flush
	return (r.appliedBytes + r.at.Roster.turnOf(r.n.cfg.Name, period)) / period
}

// tickStore takes the checkpoints and flushes that are due by time.
func (n *Node) tickStore() {
	if n.now%checkpointTicks != 0 {
		return
	}
	if int(n.now/checkpointTicks%checkpointsPerFlush) == n.applied.Roster.turnOf(n.cfg.Name, checkpointsPerFlush) {
		n.addTask(n.runner.flush)
	} else {
		n.addTask(n.runner.checkpoint)
	}
}

func (r *runner) checkpoint() {
	if r.sound && r.checkpointed != r.at.Applied.Index {
		batch := r.store.NewBatch()
		r.machine.Checkpoint(machineWriter{batch})
		r.at.writeTo(batch)
		r.check(r.commit(batch))
		r.checkpointed = r.at.Applied.Index
	}
}

// flush takes a checkpoint, and has the chore lane make it durable and compact the log.
func (r *runner) flush() {
	r.checkpoint()
	if !r.sound {
		return
	}
	n, store, at, needed := r.n, r.store, r.at, r.flushed != r.checkpointed
	n.do(func() {
		if n.flushing {
			return
		}
		n.flushing, r.flushed = true, at.Applied.Index
		n.addChore(func() error {
			var err error
			held := store.acquire()
			if held {
				defer store.release()
			}
			if held && needed {
				err = store.Flush()
			}
			usage, unknown := n.cfg.FS.GetDiskUsage(n.cfg.Dir)
			n.do(func() {
				n.flushing = false
				if held && err == nil && n.raft != nil && store.number == n.state.Store && !n.trimLog(at) {
					n.compact(at, n.cfg.Sizes.keepOn(usage, unknown), unknown != nil || usage.AvailBytes > spareBytes)
				}
			})
			if err != nil {
				n.StoreFailed(n.cfg.storeDir(store.number), err)
			}
			return nil
		})
	})
}

// keepOn is less than Keep on a small disk that runs short, where the log alone would take more than the reserve.
func (s Sizes) keepOn(usage vfs.DiskUsage, unknown error) int {
	const freeShare, diskShare = 4, 32
	if unknown != nil {
		return s.Keep
	}
	return int(min(uint64(s.Keep), max(uint64(s.Segment), usage.AvailBytes/freeShare, usage.TotalBytes/diskShare)))
}

// compact drops flushed entries, but for those that a member may soon need.
func (n *Node) compact(flushed checkpoint, keep int, roomy bool) {
	if n.harm() != Unharmed && roomy && !n.alone() {
		keep = n.cfg.Sizes.Hold // it can give a sound member that lags nothing but entries, and its new store will need them too
	}
	index := min(flushed.Applied.Index, n.log.IndexKeeping(keep))
	if n.leads() && roomy {
		oldest := n.log.IndexKeeping(n.cfg.Sizes.Hold)
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			has := progress.Next - 1
			if progress.State == tracker.StateReplicate {
				has = progress.Match
			}
			if p := n.peerWithID(id); n.heardLately(p) && p.stamp.ID == id && has >= oldest {
				index = min(index, has)
			}
		})
	}
	if first, _ := n.log.FirstIndex(); index >= first {
		n.addCompaction(write{compact: index}, flushed)
	}
}

func (n *Node) addCompaction(w write, flushed checkpoint) {
	w.at, n.compactedTo = flushed, max(n.compactedTo, w.compact)
	n.addWrite(w)
}
