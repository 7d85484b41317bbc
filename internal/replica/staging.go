package replica

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/replica/peers"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
)

// A restore only stages data. The pool may be alive on disks that are down, or on another restore, and a restore that is
// meant looks the same as one that was left behind. So its group admits nobody, and serves nothing, until an operator
// has seen what every coordinator holds, and has confirmed it.

// A Holding is what a coordinator has of a pool.
type Holding struct {
	Standing protocol.Standing
	Group    uint64
	// Staged says that it is a restore which waits to be confirmed, and Serving that it leads a group at work.
	Staged, Serving bool
	// Applied is the last entry that its machine holds.
	Applied uint64
	// Epoch is the latest that its machine or its note knows of.
	Epoch uint64
	// Members are its group's addresses, by name. Former are more such lists, of coordinators that the pool has had.
	Members map[string]string
	Former  []map[string]string
	// Replaces is as in [restore.Target].
	Replaces bool
}

// Holding says what this member has.
func (n *Node) Holding() Holding {
	n.mu.Lock()
	defer n.mu.Unlock()
	return Holding{
		Standing: n.standing(), Group: n.state.Group, Staged: n.peers.Roster().Staged(), Serving: n.leadership.serving, Applied: n.history().Through,
		Epoch:   max(n.note.Epoch, n.cfg.Timeline().Epoch),
		Members: n.peers.Roster().Addresses(), Former: []map[string]string{n.peers.Roster().Former, n.note.Members, n.otherCoordinators()}, Replaces: n.peers.Roster().Replaces,
	}
}

// Confirm lets a staged restore begin, with an entry by which the machine can tell. It returns nil once
// that is durable, and [ErrNotLeader] until then: call it again. The group serves once most seats vote.
func (n *Node) Confirm(first []byte) (err error) {
	n.do(func() {
		r := n.applied.Roster
		if !r.Staged() && n.durable.Commit >= r.At.Index {
			return
		}
		// A confirmation can lapse once the restore has more voters, and the operator cannot know which of them leads.
		if r.Staged() && n.raft != nil && !n.leads() {
			n.raft.TransferLeader(n.state.ID)
		}
		if err = ErrNotLeader; r.Staged() && n.settled() && n.raft.Propose(first) == nil {
			next := r
			next.Confirmed, next.GivenUp = true, map[string]uint64{}
			for _, p := range n.peers.WithOtherData() {
				next.GivenUp[p.Name] = p.Hello.History.Through
			}
			n.leadership.changing = n.raft.ProposeConfChange(r.ChangeTo(next.ReleasedIfMostVote())) == nil
		}
	})
	return err
}

// confirmationLapsed reports that a restore has yet to begin, and hears of data that its operator has not seen. A
// coordinator that was given up has come back, or gone on. So the pool may be alive, and must not lose its next empty disk to this.
func (n *Node) confirmationLapsed(r roster.Roster) bool {
	return r.Restored && slices.ContainsFunc(n.peers.WithOtherData(), func(p *peers.Peer) bool { return p.Hello.History.Through > r.GivenUp[p.Name] })
}

// otherCoordinators has those that call with other data. A host without a note also goes by the plan, which keeps retired ones too.
func (n *Node) otherCoordinators() map[string]string {
	others := map[string]string{}
	for name, address := range n.cfg.Others {
		if address != "" && len(n.note.Members) == 0 && n.peers.Roster().Staged() && n.peers.Roster().Find(name) < 0 {
			others[name] = address
		}
	}
	for _, p := range n.peers.WithOtherData() {
		others[p.Name] = p.Address
	}
	return others
}

func (n *Node) whyHeldBack() string {
	if n.applied.Roster.Staged() {
		return "it was restored from a backup, and waits for `tidepool recover` on its host" + n.aboutPeers() +
			". If the pool has gone on without this restore, move its data folder away instead, so that it rejoins"
	}
	return "it was restored from a backup, and waits for most coordinators to catch up" + n.aboutPeers()
}
