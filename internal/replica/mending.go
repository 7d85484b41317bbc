package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// mendPause lets a member say that it is mended, before it is sent another copy.
	mendPause = 2 * second
	// mendingVersion is the first [Config.Version] whose leaders mend a member that keeps its id.
	mendingVersion = 5
)

// A mending is a leader's sending of its store to members with damaged ones, one at a time.
type mending struct {
	sending bool
	nextAt  int64
}

// tickMending leaves the work to a sounder member if there is one, since that will soon lead.
func (n *Node) tickMending() {
	if !n.leads() {
		n.rejoinUnderOlderLeader()
		return
	}
	if n.mending.sending || n.now < n.mending.nextAt || !n.maySendSnapshot() || n.harm() == Flawed && n.someFellow(n.isSounder) {
		return
	}
	var damaged []uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := n.peerWithID(id); n.fellow(p, Fit) && p.stamp.ID == id && p.hello.Damage.Harm != Unharmed && progress.State != tracker.StateSnapshot {
			damaged = append(damaged, id)
		}
	})
	if len(damaged) == 0 {
		return
	}
	n.mending.sending = true
	to := damaged[n.env.Rand.IntN(len(damaged))] // so that one which has no room holds up no other
	n.sendSnapshot(&pb.Message{Type: pb.MsgSnap.Enum(), From: new(n.state.ID), To: &to, Term: new(n.state.Term)}, func(error) {
		n.mending = mending{nextAt: n.now + mendPause}
	})
}

func (n *Node) someFellow(is func(*peer) bool) bool {
	return slices.ContainsFunc(n.peers, func(p *peer) bool { return n.fellow(p, Fit) && is(p) })
}

func (n *Node) isSounder(p *peer) bool {
	return p.hello.Damage.Harm < n.harm() && n.maySucceed(p)
}

// rejoinUnderOlderLeader is for an upgrade, during which the leader may send a store only to a new id.
func (n *Node) rejoinUnderOlderLeader() {
	leader := n.leaderPeer()
	if n.harm() != Unharmed && n.present(leader) && leader.hello.Version < min(n.cfg.Version, mendingVersion) && n.canBeSpared() {
		n.condemn(errors.New(n.damage().Why))
	}
}

// canBeSpared reports that the others that vote now are enough for a majority.
func (n *Node) canBeSpared() bool {
	return n.newest.majority(func(s Seat) bool { return s.Name != n.cfg.Name && n.votesNow(s) })
}

// takeInPlaceOfDamaged takes a snapshot that Raft has left, as the log already reaches past it. The log stays
// as it is, with all that the member has acknowledged, and Raft starts again from the new store as it would after a crash.
func (n *Node) takeInPlaceOfDamaged(store *sharedStore, at checkpoint) bool {
	inLog := n.log.Holds(at.Applied) && at.Applied.Index <= n.state.Commit && at.Applied.Index >= n.compactedTo
	if n.harm() == Unharmed || n.raft == nil || !inLog {
		return false
	}
	n.cfg.Logger.Info("replacing the damaged store")
	n.leaveRaft()
	n.moving, n.state.Store = true, store.number
	n.addWrite(write{sync: true, store: store, at: at, then: func() {
		if n.moving = false; n.condemned == nil {
			n.resume()
		}
	}})
	return true
}
