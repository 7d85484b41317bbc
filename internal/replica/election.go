package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/peers"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
)

func (n *Node) leads() bool { return n.raft != nil && n.election.Leader() == n.state.ID }

func (n *Node) tickElection() {
	switch {
	case n.election.Leader() != raft.None:
		if n.election.LeaderIsSilent(n.now) {
			n.forgetLeader("it is silent")
		}
	case n.election.IsDue(n.now) && n.now >= n.abstainsUntil:
		n.standLater()
		n.learnCommit()
		_ = n.raft.Campaign() // a learner, for one, does not stand
	}
}

// Lost says that the connections from a peer have closed, as when it is killed.
func (n *Node) Lost(name string) {
	n.do(func() { n.suspect(n.peers.Named(name), "its connections have closed") })
}

// suspect starts an election early. That is harmless if the leader is well: the
// others refuse to vote while they hear it.
func (n *Node) suspect(p *peers.Peer, why string) {
	if p != nil && n.raft != nil && n.election.Leader() != raft.None && p.Stamp.ID == n.election.Leader() {
		n.forgetLeader(why)
	}
}

func (n *Node) forgetLeader(why string) {
	lost := n.election.Leader()
	n.cfg.Logger.Info("lost the leader", "leader", n.peers.Roster().SeatOf(lost).Name, "because", why)
	_ = n.raft.ForgetLeader() // it cannot fail
	n.election.SetLeader(raft.None, n.state.Term)
	n.standInTurn(lost)
}

// standInTurn avoids a split vote: members stand in the order of their names,
// but one that would not serve stands last.
func (n *Node) standInTurn(lost uint64) {
	earlier := 0
	for _, s := range n.peers.Roster().Seats {
		if (s.Name < n.cfg.Name || n.differences > 0 || n.harm() != protocol.Unharmed) && s.Voter != lost && n.peers.Is(n.peers.Named(s.Name), protocol.Fit) {
			earlier++
		}
	}
	n.election.StandInTurn(n.now, earlier)
}

func (n *Node) standLater() { n.election.StandLater(n.now, n.state.Term, n.env.Rand) }

func (n *Node) changeLeader(leader uint64) {
	was := n.election.Leader()
	if leader == was {
		return
	}
	isNew := n.election.SetLeader(leader, n.state.Term)
	if leader == raft.None {
		n.standLater()
	} else if isNew {
		n.cfg.Logger.Info("new leader", "leader", n.peers.Roster().SeatOf(leader).Name, "term", n.state.Term)
	}
	if was == n.state.ID {
		n.endLeadership()
	}
	if was == n.state.ID || leader == n.state.ID {
		n.greetAll()
	}
}

// learnCommit takes a peer's word that a change of roster is committed. Without
// a leader Raft never spreads that, and the member with the longest log could
// wait for ever on a voter that is gone.
func (n *Node) learnCommit() {
	at, id := n.peers.Roster().At, n.state.ID
	if at.Index <= n.state.Commit || n.diskBusy() || !n.log.Holds(at) {
		return
	}
	nobody, term := id+1, max(n.state.Term, n.peers.Roster().KnownIn)
	_ = n.raft.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &nobody, To: &id, Term: &term, Commit: &at.Index})
	_ = n.raft.ForgetLeader()
}
