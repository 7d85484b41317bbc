package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// holdsGroupBack finds a leader whose heartbeats flow while its work does not, and says why.
func (n *Node) holdsGroupBack() (why string) {
	const slowWeight, slowLimit, storeLimit = 4, 4 * second, 2 * second
	// A machine that is only busy would be as busy on the next leader.
	const hungLimit = 15 * second
	o := &n.office
	// Only what the followers have committed without it shows that they are faster.
	if stored, _ := n.log.LastIndex(); n.writeDue != idle && n.now > n.writeDue && n.state.Commit > stored {
		o.slowDisk += slowWeight
	} else {
		o.slowDisk = max(o.slowDisk-1, 0)
	}
	// Also while it does not serve: it cannot start to, after a failed handover or an election, until it has applied its log.
	if n.dispatched > n.applied.Applied.Index {
		o.stalledTicks++
		if n.storing.Load() {
			o.storingTicks++
		}
	}
	// A busy machine may take long over one batch, but it is not hung while entries get through.
	progressed := n.hasApplied.Swap(false)
	if progressed {
		o.stalledTicks = 0
	}
	switch {
	case n.differences > 0:
		return "this coordinator's state has differed from the others'"
	case o.slowDisk >= slowLimit:
		return "this coordinator's disk is slow or full"
	case o.storingTicks >= storeLimit:
		return "this coordinator's store has stalled"
	case o.stalledTicks >= hungLimit:
		return "this coordinator has stopped applying its log"
	}
	return ""
}

// HandOver asks the best-placed voter to lead, once proposals have drained. It
// reports false if this member does not lead, or no other could.
func (n *Node) HandOver() (started bool) {
	n.do(func() { started = n.leads() && (n.office.successor != raft.None || n.handOver()) })
	return started
}

func (n *Node) handOver() bool { return n.handOverTo(func(*peer) bool { return true }) }

func (n *Node) handOverTo(suits func(*peer) bool) bool {
	o := &n.office
	if o.successor != raft.None {
		return false
	}
	var furthest uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		seat := n.applied.Roster.seatOf(id)
		if seat.Voter == id && progress.Match > furthest && n.keepsUp(id, progress) && n.maySucceed(n.peerWithID(id)) && suits(n.peerWithID(id)) {
			o.successor, furthest = id, progress.Match
		}
	})
	o.drainUntil = n.now + drainTicks
	return o.successor != raft.None
}

// maySucceed reports that a peer votes, and would not hand the lead straight back.
func (n *Node) maySucceed(p *peer) bool {
	return p.hello.Differences == 0 && p.hello.Damage.Harm <= n.harm() && n.applied.Roster.seatOf(p.stamp.ID).Voter == p.stamp.ID
}

// keepsUp reports that another member is present, and has nearly the whole log.
func (n *Node) keepsUp(id uint64, progress tracker.Progress) bool {
	p := n.peerWithID(id)
	return n.fellow(p, Fit) && p.stamp.ID == id && progress.Match >= max(n.office.recentCommit, n.applied.Roster.At.Index)
}
