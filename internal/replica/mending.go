package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidepool-compute/tidepool/internal/replica/apply"
	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/peers"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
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
	if n.mending.sending || n.now < n.mending.nextAt || !n.maySendSnapshot() || n.harm() == protocol.Flawed && n.peers.SomeFit(n.isSounder) {
		return
	}
	var damaged []uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := n.peerWithID(id); n.peers.Is(p, protocol.Fit) && p.Stamp.ID == id && p.Hello.Damage.Harm != protocol.Unharmed && progress.State != tracker.StateSnapshot {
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

func (n *Node) isSounder(p *peers.Peer) bool {
	return p.Hello.Damage.Harm < n.harm() && n.maySucceed(p)
}

// rejoinUnderOlderLeader is for an upgrade, during which the leader may send a store only to a new id.
func (n *Node) rejoinUnderOlderLeader() {
	leader := n.leaderPeer()
	if n.harm() != protocol.Unharmed && n.peers.Present(leader) && leader.Hello.Version < min(n.cfg.Version, mendingVersion) && n.peers.OthersAreMajority() {
		n.condemn(errors.New(n.damage().Why))
	}
}

// takeInPlaceOfDamaged takes a snapshot that Raft has left, as the log already reaches past it. The log stays
// as it is, with all that the member has acknowledged, and Raft starts again from the new store as it would after a crash.
func (n *Node) takeInPlaceOfDamaged(store *apply.Store, at checkpoint.Checkpoint) bool {
	inLog := n.log.Holds(at.Applied) && at.Applied.Index <= n.state.Commit && at.Applied.Index >= n.compactedTo
	if n.harm() == protocol.Unharmed || n.raft == nil || !inLog {
		return false
	}
	n.cfg.Logger.Info("replacing the damaged store")
	n.leaveRaft()
	n.moving, n.state.Store = true, store.Number
	n.addWrite(write{sync: true, store: store, at: at, then: func() {
		if n.moving = false; n.condemned == nil {
			n.resume()
		}
	}})
	return true
}
