package replica

import (
	"encoding/json"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A runner is the machine lane's own state. It never holds the node's lock while
// it calls the machine, so the machine may call the node.
type runner struct {
	n       *Node
	machine Machine
	store   *sharedStore
	sound   bool       // the machine is loaded, and the store has had all its writes
	at      checkpoint // what a checkpoint taken now would say

	checkpointed, flushed uint64 // indexes
	unflushedBytes        int
}

// load replaces the store and the machine's memory. The store may be nil.
func (r *runner) load(store *sharedStore, at checkpoint) {
	old := r.store
	*r = runner{n: r.n, machine: r.machine, store: store, at: at, checkpointed: at.Applied.Index}
	r.n.served.Store(store)
	old.release()
	if store == nil {
		return
	}
	r.sound = true
	if err := r.machine.Load(machineReader{store}); err != nil {
		r.check(fmt.Errorf("loading %s: %w", r.n.cfg.storeDir(store.number), err))
	}
}

func (r *runner) check(err error) {
	if err != nil {
		r.sound = false
		r.n.check(err)
	}
}

// queueApply hands committed entries to the machine lane, with their proposals.
func (n *Node) queueApply(m *pb.Message) {
	entries, owner, term := m.GetEntries(), n.raft, n.state.Term
	n.dispatched = entries[len(entries)-1].GetIndex()
	proposals := n.office.takeCommitted(entries)
	n.addTask(func() {
		n.runner.at.KnownIn = term
		changes := n.runner.applyAll(entries, proposals)
		if n.runner.sound {
			n.do(func() { n.finishApply(owner, n.runner.at, changes, m.GetResponses()) })
		}
		if len(changes) > 0 || n.runner.unflushedBytes >= n.cfg.Sizes.Flush {
			n.runner.flush()
		}
	})
	n.releaseReads()
}

func (r *runner) applyAll(entries []*pb.Entry, proposals []proposal) (changes []*pb.ConfChangeV2) {
	for _, e := range entries {
		var result any
		at := wal.Position{Index: e.GetIndex(), Term: e.GetTerm()}
		switch {
		case !r.sound:
		case e.GetType() == pb.EntryConfChangeV2:
			changes = append(changes, r.applyChange(at, e.GetData()))
		case len(e.GetData()) > 0:
			result = r.apply(at.Index, e.GetData())
		}
		r.at.Applied = at
		r.unflushedBytes += len(e.GetData())
		if len(proposals) > 0 && proposals[0].index == at.Index {
			if r.sound {
				proposals[0].done(result, nil)
			} else {
				proposals[0].done(nil, ErrUnknown)
			}
			proposals = proposals[1:]
		}
	}
	return changes
}

func (r *runner) apply(index uint64, entry []byte) any {
	batch := r.store.NewBatch()
	r.n.applying.Lock()
	result := r.machine.Apply(index, entry, machineWriter{batch})
	err := batch.Commit()
	r.n.applying.Unlock()
	r.check(err)
	return result
}

func (r *runner) applyChange(at wal.Position, data []byte) *pb.ConfChangeV2 {
	change := new(pb.ConfChangeV2)
	var roster Roster
	err := proto.Unmarshal(data, change)
	if err == nil {
		err = json.Unmarshal(change.GetContext(), &roster)
	}
	if err != nil {
		r.check(fmt.Errorf("log entry %d is no change of roster that this program reads: %w", at.Index, err))
	}
	roster.At, roster.KnownIn = at, r.at.KnownIn
	r.at.Roster = roster
	return change
}

func (n *Node) finishApply(owner *raft.RawNode, at checkpoint, changes []*pb.ConfChangeV2, responses []*pb.Message) {
	if owner != n.raft {
		return
	}
	// A snapshot may have overtaken these entries, and brought its own roster.
	if at.Applied.Index > n.snapshot.restored {
		n.applied = at
		for _, change := range changes {
			n.raft.ApplyConfChange(change)
		}
	} else {
		changes = nil
	}
	n.respond(responses)
	n.office.stalledTicks = 0
	if len(changes) > 0 {
		n.changedRoster()
	}
	n.govern()
}

func (r *runner) periodicCheckpoint(flush bool) func() {
	if flush {
		return r.flush
	}
	return r.checkpoint
}

func (r *runner) checkpoint() {
	if r.sound && r.checkpointed != r.at.Applied.Index {
		batch := r.store.NewBatch()
		r.machine.Checkpoint(machineWriter{batch})
		r.check(r.at.writeTo(batch))
		r.checkpointed = r.at.Applied.Index
	}
}

// flush takes a checkpoint, and has the chore lane make it durable and compact the log.
func (r *runner) flush() {
	r.checkpoint()
	if !r.sound {
		return
	}
	n, store, index, needed := r.n, r.store, r.checkpointed, r.flushed != r.checkpointed
	r.unflushedBytes = 0
	n.do(func() {
		if n.flushing {
			return
		}
		n.flushing, r.flushed = true, index
		n.addChore(func() (err error) {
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
				if held && err == nil && n.raft != nil && store.number == n.state.Store {
					n.compact(index, unknown != nil || usage.AvailBytes > spareBytes)
				}
			})
			return err
		})
	})
}

// compact drops flushed entries, but for those that a member may soon need.
func (n *Node) compact(flushed uint64, roomy bool) {
	index := min(flushed, n.log.IndexKeeping(n.cfg.Sizes.Keep))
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
		n.addWrite(write{compact: index})
	}
}
