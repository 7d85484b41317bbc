package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/tidepool-compute/tidepool/internal/replica/peers"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
)

// readHistory takes the history on from the store's checkpoint to all that the log knows to be committed.
// A disk in doubt applies none of that, and may yet be the only one that has it.
func (n *Node) readHistory() error {
	at, err := n.applied.Through(n.log, n.state.Commit, n.state.Term)
	n.bootHistory = at.History()
	return err
}

func (n *Node) history() rollback.History {
	if n.bootHistory.Through > n.applied.Applied.Index {
		return n.bootHistory
	}
	return n.applied.History()
}

// forkWith is [History.compare] for a peer in this group. It goes by the last hello, however old, as the marks do.
func (n *Node) forkWith(p *peers.Peer) int {
	if p == nil || p.Group != n.state.Group {
		return 0
	}
	return n.history().Compare(p.Hello.History)
}

// sharesHistory reports whether marks and rosters can be compared with the peer's. It
// shows enough of its history only once it has heard of this boot, which takes a moment.
func (n *Node) sharesHistory(p *peers.Peer) bool {
	return (n.peers.Present(p) || n.now >= graceTicks) && n.forkWith(p) == 0
}

// checkHistory marks this member as diverged if the group follows another history, or is likely to.
func (n *Node) checkHistory() {
	for _, p := range n.peers.All() {
		if fork := n.forkWith(p); fork != 0 && n.peers.Is(p, protocol.Fit) && (p.Hello.Leads || fork < 0 && n.election.Leader() == raft.None) {
			n.noteDivergence()
		}
	}
}

// noteDivergence keeps the disk, whatever else is against it.
func (n *Node) noteDivergence() {
	if n.standing() == protocol.Unfit && !n.diverged() {
		n.condemned = errDiverged
	}
	n.condemn(errDiverged)
}
