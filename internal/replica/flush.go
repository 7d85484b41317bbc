package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
)

// tickStore takes the checkpoints and flushes that are due by time.
func (n *Node) tickStore() {
	if n.now%checkpointTicks != 0 {
		return
	}
	if int(n.now/checkpointTicks%checkpointsPerFlush) == n.applied.Roster.TurnOf(n.cfg.Name, checkpointsPerFlush) {
		n.addTask(n.flush)
	} else {
		n.addTask(func() { n.runner.Checkpoint() })
	}
}

// flush runs on the machine lane. It takes a checkpoint, and has the chore lane make it durable and compact the log.
func (n *Node) flush() {
	store, at := n.runner.Checkpoint(), n.runner.At()
	if store == nil {
		return
	}
	n.do(func() {
		if n.flushing {
			return
		}
		n.flushing = true
		needed := n.runner.BeginFlush()
		n.addChore(func() error {
			var err error
			held := store.Acquire()
			if held {
				defer store.Release()
			}
			if held && needed {
				err = store.Flush()
			}
			usage, unknown := n.cfg.FS.GetDiskUsage(n.cfg.Dir)
			n.do(func() {
				n.flushing = false
				if held && err == nil && n.raft != nil && store.Number == n.state.Store && !n.trimLog(at) {
					n.compact(at, n.cfg.Sizes.KeepOn(usage, unknown), unknown != nil || usage.AvailBytes > spareBytes)
				}
			})
			if err != nil {
				n.StoreFailed(n.folder.StoreDir(store.Number), err)
			}
			return nil
		})
	})
}

// compact drops flushed entries, but for those that a member may soon need.
func (n *Node) compact(flushed checkpoint.Checkpoint, keep int, roomy bool) {
	if n.harm() != protocol.Unharmed && roomy && !n.peers.Alone() {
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
			if p := n.peerWithID(id); n.peers.HeardLately(p) && p.Stamp.ID == id && has >= oldest {
				index = min(index, has)
			}
		})
	}
	if first, _ := n.log.FirstIndex(); index >= first {
		n.addCompaction(write{compact: index}, flushed)
	}
}

func (n *Node) addCompaction(w write, flushed checkpoint.Checkpoint) {
	w.at, n.compactedTo = flushed, max(n.compactedTo, w.compact)
	n.addWrite(w)
}
