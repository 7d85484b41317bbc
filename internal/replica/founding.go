package replica

import (
	"errors"

	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
)

// A blank disk only joins. Nothing in it tells a new pool from one whose other disks are away, so a group is founded only when an operator says so.

// Found founds the group now, if every founder is here and blank. It returns nil once a group
// is known to exist, whoever founded it. Until then it says what is missing, and nothing is remembered of the call.
func (n *Node) Found() (err error) {
	n.do(func() {
		if n.cfg.Founded != "" || n.state.Commit > roster.Founding.Index {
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

// AwaitsFounding reports that only the operator's command is missing.
func (n *Node) AwaitsFounding() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.mayFound()
}

// wouldFound names the group of the founders' present disks if all of them are blank, and is otherwise 0.
func (n *Node) wouldFound() uint64 {
	if _, founder := n.cfg.Peers[n.cfg.Name]; !founder || n.cfg.Founded != "" || n.standing() != protocol.Blank {
		return 0
	}
	group := n.state.ID
	for _, p := range n.peers.All() {
		_, founder := n.cfg.Peers[p.Name]
		_, expected := n.cfg.Others[p.Name]
		if p.Group != 0 || (founder || expected) && !n.peers.Is(p, protocol.Blank) {
			return 0
		}
		if founder {
			group ^= p.Stamp.ID
		}
	}
	return group
}

// mayFound requires every founder to name the same disks. So each was still blank
// after the last of them was emptied, and no majority can have held a write.
func (n *Node) mayFound() bool {
	group := n.wouldFound()
	for _, p := range n.peers.All() {
		if _, founder := n.cfg.Peers[p.Name]; founder && p.Hello.Founding != group {
			return false
		}
	}
	// A lone founder's group may have grown since, and would then be calling.
	return group != 0 && (len(n.cfg.Peers) > 1 || n.now >= graceTicks)
}

// found starts the group of all founders. The others enter once they hear of a roster that holds their ids.
func (n *Node) found() {
	members := roster.Roster{At: roster.Founding}
	for name, address := range n.cfg.Peers {
		id := n.state.ID
		if p := n.peers.Named(name); p != nil {
			id = p.Stamp.ID
		}
		members = members.WithSeat(roster.Seat{Name: name, Address: address, Voter: id})
	}
	n.enter(n.wouldFound(), members, n.state.ID)
}

// foundingFailed reports that most of a group's founders have other disks or groups
// by now, so that it will never have a leader. Its members become blank again.
func (n *Node) foundingFailed(group uint64, members roster.Roster) bool {
	return members.At == roster.Founding && !members.Majority(func(s roster.Seat) bool {
		p := n.peers.Named(s.Name)
		return !n.peers.Present(p) || p.Stamp.ID == s.Voter && (p.Group == group || p.Group == 0)
	})
}
