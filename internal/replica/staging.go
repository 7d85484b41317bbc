package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A restore only stages data. The pool may be alive on disks that are down, or on another restore, and a restore that is
// meant looks the same as one that was left behind. So its group admits nobody, and serves nothing, until an operator
// has seen what every coordinator holds, and has confirmed it.

// A Holding is what a coordinator has of a pool.
type Holding struct {
	Standing Standing
	Group    uint64
	// Staged says that it is a restore which waits to be confirmed, and Serving that it leads a group at work.
	Staged, Serving bool
	// Votes says that its disk has a vote in its group, or had one when it was copied.
	Votes bool
	// WentBack says that its files are copies, and that its tally shows later writes than they have.
	WentBack bool
	// Has is where its log ends, and Had where its tally says that it did.
	Has, Had Reach
	// History is that of the entries which it knows to be committed.
	History History
	// Applied is the last entry that its machine holds.
	Applied uint64
	// Epoch is the latest that its machine or its note knows of.
	Epoch uint64
	// Members are its group's addresses, by name. Former are more such lists, of coordinators that the pool has had.
	Members map[string]string
	Former  []map[string]string
	// Voters are the members that vote, at the addresses where they are now.
	Voters map[string]string
	// Replaces is as in [Config].
	Replaces bool
}

// WaitsForOperator reports that the coordinator has a restore or copied files, for which an operator's word may be needed.
func (h Holding) WaitsForOperator() bool { return h.Staged || h.Standing == Copied }

// Holding says what this member has.
func (n *Node) Holding() Holding {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, end := n.log.Span()
	return Holding{
		Has: Reach{n.state.Group, end}, Had: n.talliedReach(), History: n.history(),
		Standing: n.standing(), Group: n.state.Group, Staged: n.newest.staged(), Serving: n.office.serving, Applied: n.history().Through,
		Votes: n.newest.seatOf(n.state.ID).votes(n.state.ID), WentBack: n.wentBack && n.standing() == Copied,
		Epoch: max(n.note.Epoch, n.cfg.Timeline().Epoch), Voters: n.voters(),
		Members: n.newest.addresses(), Former: []map[string]string{n.newest.Former, n.note.Members, n.otherCoordinators()}, Replaces: n.newest.Replaces,
	}
}

// Surveyed is what an operator has answered for, and gives up for a restore.
type Surveyed struct {
	// Addresses are the coordinators', and Epochs all that any node was in.
	Addresses []string
	Epochs    []uint64
}

// Confirm lets a staged restore begin, with an entry by which the machine can tell. It returns nil once
// that is durable, and [ErrNotLeader] until then: call it again. The group serves once most seats vote.
func (n *Node) Confirm(first []byte, surveyed Surveyed) (err error) {
	n.do(func() {
		r := n.applied.Roster
		if !r.staged() && n.durable.Commit >= r.At.Index {
			return
		}
		// A confirmation can lapse once the restore has more voters, and the operator cannot know which of them leads.
		if r.staged() && n.raft != nil && !n.leads() {
			n.raft.TransferLeader(n.state.ID)
		}
		if err = ErrNotLeader; r.staged() && n.settled() && n.raft.Propose(first) == nil {
			next := r
			next.Confirmed, next.GivenUp = true, map[string]uint64{}
			for _, p := range n.withOtherData() {
				next.GivenUp[p.name] = p.hello.History.Through
			}
			next.Replaced = union(next.Replaced, surveyed.Addresses...)
			own := n.cfg.Claim()
			next.ReplacedEpochs = union(next.ReplacedEpochs, slices.Concat(surveyed.Epochs, own.GivenUp, []uint64{own.Epoch})...)
			n.office.changing = n.raft.ProposeConfChange(r.changeTo(next.releasedIfMostVote())) == nil
		}
	})
	return err
}

// withOtherData returns the peers that are heard on a disk of another group.
func (n *Node) withOtherData() []*peer {
	return slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool { return !n.heardLately(p) || p.group == 0 || p.group == n.state.Group })
}

// confirmationLapsed reports that a restore has yet to begin, and hears of data that its operator has not seen. A
// coordinator that was given up has come back, or gone on. So the pool may be alive, and must not lose its next empty disk to this.
func (n *Node) confirmationLapsed(r Roster) bool {
	return r.Restored && slices.ContainsFunc(n.withOtherData(), func(p *peer) bool { return p.hello.History.Through > r.GivenUp[p.name] })
}

// otherCoordinators has those that call with other data. A host without a note also goes by the plan, which keeps retired ones too.
func (n *Node) otherCoordinators() map[string]string {
	others := map[string]string{}
	for name, address := range n.cfg.Others {
		if address != "" && len(n.note.Members) == 0 && (n.newest.staged() || n.standing() == Copied) && n.newest.find(name) < 0 {
			others[name] = address
		}
	}
	for _, p := range n.withOtherData() {
		others[p.name] = p.address
	}
	return others
}

// Holding is [Node.Holding].
func (h *Host) Holding() Holding { return h.node.Holding() }

// Confirm is [Node.Confirm], and waits until that is done.
func (h *Host) Confirm(ctx context.Context, first []byte, surveyed Surveyed) error {
	return h.insist(ctx, func() error { return h.node.Confirm(first, surveyed) })
}

// insist repeats an operator's request at each tick, until it is done.
func (h *Host) insist(ctx context.Context, request func() error) error {
	for request() != nil {
		if !wait.For(ctx, TickInterval) {
			return fmt.Errorf("%w: %s", ctx.Err(), h.Status().Why)
		}
	}
	return nil
}

// strays reports that the peer has a seat here, and runs on a disk of another group.
func (n *Node) strays(p *peer) bool {
	return n.newest.find(p.name) >= 0 && n.heardLately(p) && p.group != 0 && p.group != n.state.Group
}

func (n *Node) whyHeldBack() string {
	if n.applied.Roster.staged() {
		return "it was restored from a backup, and waits for `tidepool recover` on its host" + n.aboutPeers() +
			". If the pool has gone on without this restore, move its data folder away instead, so that it rejoins"
	}
	return "it was restored from a backup, and waits for most coordinators to catch up" + n.aboutPeers()
}
