package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/apply"
	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
)

// incomplete believes the machine only once it has applied this disk's admission. A snapshot counts as applied before it is loaded.
func (n *Node) incomplete() bool {
	return n.cfg.Incomplete != nil && (!n.applied.Roster.Holds(n.state.ID) || n.runner.Index() < n.applied.Applied.Index || n.cfg.Incomplete())
}

// turnBytes of entries take some tens of milliseconds to apply. No more are added to a task that has as many.
const turnBytes = 512 << 10

// committed are entries that the machine applies in one turn.
type committed struct {
	owner     *raft.RawNode
	term      uint64
	entries   []*pb.Entry
	bytes     int
	proposals []apply.Proposal
	responses []*pb.Message
}

// queueApply hands committed entries to the machine lane, with their proposals. They join those that still wait there.
func (n *Node) queueApply(m *pb.Message) {
	entries, c := m.GetEntries(), n.unapplied
	if c == nil || c.owner != n.raft || c.term != n.state.Term || c.bytes >= turnBytes || entries[0].GetIndex() != c.entries[len(c.entries)-1].GetIndex()+1 {
		c = &committed{owner: n.raft, term: n.state.Term}
		n.addTask(func() { n.applyCommitted(c) })
		n.unapplied = c
	}
	n.dispatched = entries[len(entries)-1].GetIndex()
	c.entries, c.responses = append(c.entries, entries...), append(c.responses, m.GetResponses()...)
	c.proposals = append(c.proposals, n.leadership.takeCommitted(entries)...)
	for _, e := range entries {
		c.bytes += len(e.GetData())
	}
}

// applyCommitted runs on the machine lane. That never holds the node's lock while it calls the machine, so the machine may call the node.
func (n *Node) applyCommitted(c *committed) {
	n.mu.Lock()
	if n.unapplied == c {
		n.unapplied = nil
	}
	n.mu.Unlock()
	outcome := n.runner.Apply(c.entries, c.term, c.proposals)
	n.do(func() {
		n.finishApply(c.owner, outcome.At, outcome.Changes, c.responses)
		n.noteFingerprints(c.owner, outcome.Fingerprints)
	})
	if outcome.FlushDue {
		n.flush()
	}
}

func (n *Node) finishApply(owner *raft.RawNode, at checkpoint.Checkpoint, changes []*pb.ConfChangeV2, responses []*pb.Message) {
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
	n.fitness.BatchApplied()
	if len(changes) > 0 {
		n.changedRoster()
	}
	n.govern()
}
