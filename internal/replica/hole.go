package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
)

// A hole among the entries that the store lacks can leave the log's end and its state sound. The member has then forgotten no
// vote, and knows how far it has acknowledged. But Raft needs a committed entry to start from, with its roster, and those were in the hole.
//
// Such a member rejoins like any damaged one if the others can elect a leader. If they cannot, it borrows a fellow's
// checkpoint. Two logs that share an entry share all before it, so if that is committed the hole holds no promise
// that is still open. The member then votes as one with a broken store does, until a leader sends it another.

// A holeError is such damage.
type holeError struct{ error }

func (e holeError) Unwrap() error { return e.error }

func (n *Node) wantsCheckpoint() bool {
	_, holed := errors.AsType[holeError](n.condemned)
	return holed && n.state.Doubt == noDoubt && n.now >= absentTicks && n.leaderPeer() == nil && !n.canBeSpared()
}

// checkpointFor returns this member's, if the peer has asked for it.
func (n *Node) checkpointFor(p *peer) []byte {
	if !p.hello.WantsCheckpoint || n.raft == nil {
		return nil
	}
	at := n.applied
	at.KnownIn = max(at.KnownIn, n.state.Term)
	return at.encode()
}

func (n *Node) borrowCheckpoint() {
	if !n.wantsCheckpoint() || n.diskBusy() {
		return
	}
	for _, p := range n.peers {
		if !n.fellow(p, Fit) || p.hello.Checkpoint == nil {
			continue
		}
		at, err := decodeCheckpoint(p.hello.Checkpoint)
		_, end := n.log.Span()
		isAhead := at.Applied.Index > end.Index && at.Applied.Term >= end.Term
		if err == nil && at.Roster.holds(n.state.ID) && (isAhead || n.log.Holds(at.Applied)) {
			n.goOnFrom(at, isAhead)
			return
		}
	}
}

// goOnFrom takes a committed checkpoint as Raft takes a snapshot: one that is past the log's end replaces the log.
func (n *Node) goOnFrom(at checkpoint, replacesLog bool) {
	n.cfg.Logger.Warn("the others cannot go on without this coordinator, so it bridges the hole in its log", "through", at.Applied.Index)
	damage := n.condemned
	n.moving, n.state.Commit = true, max(n.state.Commit, at.Applied.Index)
	if n.state.Term < at.KnownIn {
		n.state.Term, n.state.Vote = at.KnownIn, raft.None
	}
	w := write{sync: true, then: func() {
		n.adopt(nil, at)
		n.noteHarm(Broken, damage)
		n.resume()
	}}
	if replacesLog {
		w.reset = &at
	}
	n.addWrite(w)
}
