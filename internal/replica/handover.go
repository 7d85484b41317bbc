package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidepool-compute/tidepool/internal/replica/peers"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
)

// HandOver asks the best-placed voter to lead, once proposals have drained. It
// reports false if this member does not lead, or no other could.
func (n *Node) HandOver() (started bool) {
	n.do(func() { started = n.leads() && (n.leadership.successor != raft.None || n.handOver()) })
	return started
}

func (n *Node) handOver() bool { return n.handOverTo(func(*peers.Peer) bool { return true }) }

func (n *Node) handOverTo(suits func(*peers.Peer) bool) bool {
	o := &n.leadership
	if o.successor != raft.None {
		return false
	}
	var furthest uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		seat := n.applied.Roster.SeatOf(id)
		if seat.Voter == id && progress.Match > furthest && n.keepsUp(id, progress) && n.maySucceed(n.peerWithID(id)) && suits(n.peerWithID(id)) {
			o.successor, furthest = id, progress.Match
		}
	})
	o.drainUntil = n.now + drainTicks
	return o.successor != raft.None
}

// maySucceed reports that a peer votes, and would not hand the lead straight back.
func (n *Node) maySucceed(p *peers.Peer) bool {
	return p.Hello.Differences == 0 && p.Hello.Damage.Harm <= n.harm() && n.applied.Roster.SeatOf(p.Stamp.ID).Voter == p.Stamp.ID
}

// keepsUp reports that another member is present, and has nearly the whole log.
func (n *Node) keepsUp(id uint64, progress tracker.Progress) bool {
	p := n.peerWithID(id)
	return n.peers.Is(p, protocol.Fit) && p.Stamp.ID == id && progress.Match >= max(n.leadership.recentCommit, n.applied.Roster.At.Index)
}
