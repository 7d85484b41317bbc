package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// An election times this member's campaigns. Raft's own timer is never ticked:
// it cannot be seeded, nor hurried when the leader's connection closes.
type election struct {
	leader  uint64
	heardAt int64
	ledTerm uint64 // the last term with a known leader
	standAt int64
	// pledgedUntil is when the lost leader may be followed again, or 0 if no candidate has asked since.
	pledgedUntil int64
}

func (n *Node) leads() bool { return n.raft != nil && n.election.leader == n.state.ID }

func (n *Node) tickElection() {
	switch e := &n.election; {
	case e.leader != raft.None:
		if n.now-e.heardAt >= silenceTicks {
			n.forgetLeader("it is silent")
		}
	case n.now >= max(e.standAt, n.record.abstainsUntil):
		n.standLater()
		n.learnCommit()
		_ = n.raft.Campaign() // a learner, for one, does not stand
	}
}

// pledge stays away from a lost leader for as long as a candidate needs. If that
// leader's late messages won this member back between the candidate's two rounds,
// the group would be split over two terms until the leader had heard of it.
func (n *Node) pledge() {
	if e := &n.election; e.leader == raft.None && e.pledgedUntil == 0 {
		e.pledgedUntil = n.now + 2*turnTicks
	}
}

// hearLeader reports whether to take a leader's message of that term.
func (n *Node) hearLeader(term uint64) bool {
	e := &n.election
	if term == e.ledTerm && n.now < e.pledgedUntil {
		return false
	}
	e.heardAt, e.pledgedUntil = n.now, 0
	return true
}

// Lost says that the connections from a peer have closed, as when it is killed.
func (n *Node) Lost(name string) {
	n.do(func() { n.suspect(n.peerNamed(name), "its connections have closed") })
}

// suspect starts an election early. That is harmless if the leader is well: the
// others refuse to vote while they hear it.
func (n *Node) suspect(p *peer, why string) {
	if p != nil && n.raft != nil && n.election.leader != raft.None && p.stamp.ID == n.election.leader {
		n.forgetLeader(why)
	}
}

func (n *Node) forgetLeader(why string) {
	lost := n.election.leader
	n.cfg.Logger.Info("lost the leader", "leader", n.newest.seatOf(lost).Name, "because", why)
	_ = n.raft.ForgetLeader() // it cannot fail
	n.election.leader = raft.None
	n.standInTurn(lost)
}

// standInTurn avoids a split vote: members stand in the order of their names,
// but one that would not serve stands last.
func (n *Node) standInTurn(lost uint64) {
	const noticeTicks = 2 // for the others to notice the loss too
	n.election.standAt = n.now + noticeTicks
	for _, s := range n.newest.Seats {
		if (s.Name < n.cfg.Name || n.differences > 0 || n.harm() != Unharmed) && s.Voter != lost && n.fellow(n.peerNamed(s.Name), Fit) {
			n.election.standAt += turnTicks
		}
	}
}

// standLater waits longer after each failed term, so that slow disks or links still elect someone.
func (n *Node) standLater() {
	const firstWaitTicks, maxDoublings = 2 * turnTicks, 3
	wait := int64(firstWaitTicks) << min(n.state.Term-n.election.ledTerm, maxDoublings)
	n.election.standAt = n.now + wait + n.env.Rand.Int64N(wait)
}

func (n *Node) changeLeader(leader uint64) {
	was := n.election.leader
	n.election.leader = leader
	if leader == was {
		return
	}
	if leader == raft.None {
		n.standLater()
	} else if n.election.ledTerm != n.state.Term {
		n.election.ledTerm = n.state.Term
		n.cfg.Logger.Info("new leader", "leader", n.newest.seatOf(leader).Name, "term", n.state.Term)
	}
	if was == n.state.ID {
		n.leaveOffice()
	}
	if was == n.state.ID || leader == n.state.ID {
		n.greetAll()
	}
}

// learnCommit takes a peer's word that a change of roster is committed. Without
// a leader Raft never spreads that, and the member with the longest log could
// wait for ever on a voter that is gone.
func (n *Node) learnCommit() {
	at, id := n.newest.At, n.state.ID
	if at.Index <= n.state.Commit || n.diskBusy() || !n.log.Holds(at) {
		return
	}
	nobody, term := id+1, max(n.state.Term, n.newest.KnownIn)
	_ = n.raft.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &nobody, To: &id, Term: &term, Commit: &at.Index})
	_ = n.raft.ForgetLeader()
}
