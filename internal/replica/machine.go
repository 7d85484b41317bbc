package replica

import (
	"encoding/json"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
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

	checkpointed, flushed uint64        // indexes
	appliedBytes          int           // of entries, since the load
	fingerprints          []Fingerprint // that the node has yet to hear of
}

// load replaces the store and the machine's memory. The store may be nil.
func (r *runner) load(store *sharedStore, at checkpoint) {
	old := r.store
	*r = runner{n: r.n, machine: r.machine, store: store, at: at, checkpointed: at.Applied.Index}
	r.n.served.Store(store)
	r.n.machineAt.Store(0)
	old.release()
	if store == nil {
		return
	}
	r.sound = true
	if err := r.machine.Load(liveReader{r.n, store}); err != nil {
		r.check(fmt.Errorf("loading %s: %w", r.n.cfg.storeDir(store.number), err))
	}
	r.n.machineAt.Store(at.Applied.Index)
}

func (r *runner) check(err error) {
	if err != nil {
		r.sound = false
		r.n.StoreFailed(r.n.cfg.storeDir(r.store.number), err)
	}
}

// incomplete believes the machine only once it has applied this disk's admission. A snapshot counts as applied before it is loaded.
func (n *Node) incomplete() bool {
	return n.cfg.Incomplete != nil && (!n.applied.Roster.holds(n.state.ID) || n.machineAt.Load() < n.applied.Applied.Index || n.cfg.Incomplete())
}

// queueApply hands committed entries to the machine lane, with their proposals.
func (n *Node) queueApply(m *pb.Message) {
	entries, owner, term := m.GetEntries(), n.raft, n.state.Term
	n.dispatched = entries[len(entries)-1].GetIndex()
	proposals := n.office.takeCommitted(entries)
	n.addTask(func() {
		n.runner.at.KnownIn = term
		flushRound := n.runner.flushRound()
		changes := n.runner.applyAll(entries, proposals)
		if n.runner.sound {
			n.machineAt.Store(n.runner.at.Applied.Index)
		}
		n.do(func() {
			n.finishApply(owner, n.runner.at, changes, m.GetResponses())
			n.noteFingerprints(owner, n.runner.fingerprints)
		})
		n.runner.fingerprints = nil
		if len(changes) > 0 || n.runner.flushRound() != flushRound {
			n.runner.flush()
		}
	})
}

func (r *runner) applyAll(entries []*pb.Entry, proposals []proposal) (changes []*pb.ConfChangeV2) {
	for _, e := range entries {
		var result any
		at := wal.Position{Index: e.GetIndex(), Term: e.GetTerm()}
		switch {
		case e.GetType() == pb.EntryConfChangeV2:
			changes = append(changes, r.applyChange(e))
		case len(e.GetData()) > 0 && r.sound:
			result = r.apply(at.Index, e.GetData())
		}
		r.at.noteReign(e)
		r.at.Applied = at
		r.n.hasApplied.Store(true)
		r.appliedBytes += len(e.GetData())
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
	err := r.commit(batch)
	r.n.applying.Unlock()
	r.check(err)
	switch result := result.(type) {
	case NotUnderstood:
		r.check(fmt.Errorf("cannot apply log entry %d: %w", index, result.Reason))
	case Digest:
		r.fingerprints = append(r.fingerprints, Fingerprint{index, result})
	}
	return result
}

func (r *runner) commit(batch Batch) error {
	r.n.storing.Store(true)
	defer r.n.storing.Store(false)
	return batch.Commit()
}

func (r *runner) applyChange(e *pb.Entry) *pb.ConfChangeV2 {
	change, err := r.at.noteChange(e)
	if err != nil {
		r.sound = false
		r.n.check(err)
	}
	return change
}

// noteChange takes an entry that changes the roster.
func (c *checkpoint) noteChange(e *pb.Entry) (*pb.ConfChangeV2, error) {
	change := new(pb.ConfChangeV2)
	var roster Roster
	err := proto.Unmarshal(e.GetData(), change)
	if err == nil {
		err = json.Unmarshal(change.GetContext(), &roster)
	}
	if err != nil {
		return change, fmt.Errorf("log entry %d is no change of roster that this program reads: %w", e.GetIndex(), err)
	}
	roster.At, roster.KnownIn = wal.Position{Index: e.GetIndex(), Term: e.GetTerm()}, c.KnownIn
	c.Roster = roster
	return change, nil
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
	n.office.stalledTicks, n.office.storingTicks = 0, 0
	if len(changes) > 0 {
		n.changedRoster()
	}
	n.govern()
}
