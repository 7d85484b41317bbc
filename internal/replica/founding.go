package replica

import (
	"errors"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A blank disk only joins. Nothing in it tells a new pool from one whose other disks are away, so a group is founded only when an operator says so.

// A founded group starts as if from a snapshot, so every later member gets one.
const foundingTerm = 1

var founding = wal.Position{Index: 1, Term: foundingTerm}

// Found founds the group now, if every founder is here and blank. It returns nil once a group
// is known to exist, whoever founded it. Until then it says what is missing, and nothing is remembered of the call.
func (n *Node) Found() (err error) {
	n.do(func() {
		if n.cfg.Founded != "" || n.state.Commit > founding.Index {
			return
		}
		if !n.moving && n.stopped == nil && n.mayFound() {
			n.found()
		}
		if err = errors.New("it is being founded" + n.aboutPeers()); n.state.Group == 0 && !n.moving {
			err = errors.New(n.whyOutside(n.leaderPeer()))
		}
	})
	return err
}

// Found is [Node.Found].
func (h *Host) Found() error { return h.node.Found() }

// AwaitsFounding reports that only the operator's word is missing.
func (h *Host) AwaitsFounding() bool {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.node.mayFound()
}

// wouldFound names the group of the founders' present disks if all of them are blank, and is otherwise 0.
func (n *Node) wouldFound() uint64 {
	if _, founder := n.cfg.Peers[n.cfg.Name]; !founder || n.cfg.Founded != "" || n.standing() != Blank {
		return 0
	}
	group := n.state.ID
	for _, p := range n.peers {
		_, founder := n.cfg.Peers[p.name]
		_, expected := n.cfg.Others[p.name]
		if p.group != 0 || (founder || expected) && !n.fellow(p, Blank) {
			return 0
		}
		if founder {
			group ^= p.stamp.ID
		}
	}
	return group
}

// mayFound requires every founder to name the same disks. So each was still blank
// after the last of them was emptied, and no majority can have held a write.
func (n *Node) mayFound() bool {
	group := n.wouldFound()
	for _, p := range n.peers {
		if _, founder := n.cfg.Peers[p.name]; founder && p.hello.Founding != group {
			return false
		}
	}
	// A lone founder's group may have grown since, and would then be calling.
	return group != 0 && (len(n.cfg.Peers) > 1 || n.now >= graceTicks)
}

// found starts the group of all founders. The others enter once they hear of a roster that holds their ids.
func (n *Node) found() {
	roster := Roster{At: founding}
	for name, address := range n.cfg.Peers {
		id := n.state.ID
		if p := n.peerNamed(name); p != nil {
			id = p.stamp.ID
		}
		roster = roster.withSeat(Seat{Name: name, Address: address, Voter: id})
	}
	n.enter(n.wouldFound(), roster, n.state.ID)
}

// stillborn reports that most of a group's founders have other disks or groups
// by now, so that it will never have a leader. Its members become blank again.
func (n *Node) stillborn(group uint64, roster Roster) bool {
	return roster.At == founding && !roster.majority(func(s Seat) bool {
		p := n.peerNamed(s.Name)
		return !n.present(p) || p.stamp.ID == s.Voter && (p.group == group || p.group == 0)
	})
}
