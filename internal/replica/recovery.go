package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/replica/apply"
	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/folder"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
)

// Raft is safe only while every member remembers what it promised. So a disk
// that may have forgotten never speaks under its id again. Its coordinator asks
// the leader to admit a new id, and only then starts afresh, as a learner.

var (
	errCopied   = errors.New("its files are copies, which may be from an earlier time")
	errOld      = errors.New("its disk is older than a peer remembers")
	errReplaced = errors.New("the group has removed or replaced it")
	// A member that has diverged keeps its disk, and stays up to say so. Only an operator can choose between the two histories.
	errDiverged = errors.New("it holds confirmed writes that the others have lost, since most disks went back in time: " +
		"restore the pool from its data folder, or accept the loss by emptying that folder")
)

func (n *Node) standing() protocol.Standing {
	switch {
	case errors.Is(n.condemned, errCopied):
		return protocol.Copied
	case n.condemned != nil:
		return protocol.Unfit
	case n.state.Group == 0:
		return protocol.Blank
	}
	return protocol.Fit
}

// condemn gives up the disk. Its files stay until a leader admits a successor.
func (n *Node) condemn(why error) {
	if n.standing() == protocol.Unfit || n.stopped != nil {
		return
	}
	n.cfg.Logger.Warn("this coordinator will not vote until it has caught up from its peers", "because", why)
	if n.condemned == nil {
		n.joining = n.newID()
	}
	n.condemned = why
	n.leaveRaft()
	n.greetAll()
}

// foundOld records the verdict, as the accuser may be gone after the next boot.
func (n *Node) foundOld(accuser string) {
	n.state.Doubt = folder.DoubtOld
	n.addWrite(write{sync: true})
	n.condemn(fmt.Errorf("%w (%s)", errOld, accuser))
}

func (n *Node) diverged() bool { return errors.Is(n.condemned, errDiverged) }

func (n *Node) wantedID() uint64 {
	if n.differences >= maxDifferences || n.diverged() {
		return 0
	}
	switch n.standing() {
	case protocol.Fit:
		return 0
	case protocol.Blank:
		return n.state.ID
	}
	return n.joining
}

// recover takes the next step toward being a trusted member, if the peers allow one.
func (n *Node) recover() {
	if n.moving || n.stopped != nil {
		return
	}
	n.checkHistory()
	for _, p := range n.peers.All() {
		if n.state.Doubt < folder.DoubtOld && n.sharesHistory(p) && n.stamp().Behind(p.Hello.Seen) {
			n.foundOld(p.Name)
		}
	}
	standing := n.standing()
	if standing == protocol.Fit {
		n.checkStillMember()
		n.vet()
		return
	}
	for _, p := range n.peers.All() {
		if n.peers.Present(p) && p.Group != 0 && n.mayJoin(p) && n.forkWith(p) == 0 && p.Hello.Roster.Holds(n.wantedID()) && !n.foundingFailed(p.Group, p.Hello.Roster) {
			n.enter(p.Group, p.Hello.Roster, n.wantedID())
			return
		}
	}
	switch {
	case standing == protocol.Copied && n.movedTogether():
		n.cfg.Logger.Warn("most coordinators' files are copies, and none is known to be old: taking the pool as moved")
		n.moving, n.fromCopies = true, true
		n.state.Doubt = folder.NoDoubt
		n.addWrite(write{sync: true, then: n.resume})
	default:
		n.retakeVote()
	}
}

func (n *Node) checkStillMember() {
	// A leader that removes itself first applies that, so that it can answer the operator.
	if !n.leads() && n.peers.Roster().At.Index > n.state.AdmittedAt && !n.peers.Roster().Holds(n.state.ID) {
		n.condemn(errReplaced)
	}
	// A disk lost during the founding can leave a minority in a group of its own, which commits nothing. That another
	// group has a leader does not show this, since an unused restore leads too. Only that group's roster does, or the founders' disks.
	for _, p := range n.peers.All() {
		if n.raft != nil && n.peers.Roster().At == roster.Founding && n.peers.Present(p) && p.Hello.Leads && p.Group != n.state.Group && p.Hello.Roster.Holds(n.state.ID) {
			n.leaveRaft()
			n.enter(p.Group, p.Hello.Roster, n.state.ID)
		}
	}
	if n.raft != nil && n.state.NeverLed() && n.foundingFailed(n.state.Group, n.peers.Roster()) {
		n.leaveRaft()
		n.enter(0, roster.Roster{}, n.state.ID)
	}
}

// vet lets a member speak once every peer has had the chance to find it old. So
// that a bare majority can restart, absent peers get only a moment.
func (n *Node) vet() {
	if n.vetted || n.raft == nil {
		return
	}
	vouches := func(s roster.Seat) bool {
		return s.Name == n.cfg.Name || n.peers.Is(n.peers.Named(s.Name), protocol.Fit)
	}
	// One that knows no peer may have had some since, who would then be calling.
	if n.peers.Roster().Majority(vouches) && (n.now >= graceTicks || len(n.peers.AbsentVoters()) == 0 && !n.peers.Alone()) {
		n.vetted = true
		n.standInTurn(0)
	}
}

// movedTogether tells a pool whose folders were moved from one that was partly
// restored: every voter is here, none is known to be old, and too many are
// copies for the rest ever to elect a leader. An empty disk may have been the only current one, unless most of the others have returned.
func (n *Node) movedTogether() bool {
	mostReturned := n.peers.Roster().Majority(n.hasReturned)
	for _, s := range n.peers.Roster().Seats {
		p := n.peers.Named(s.Name)
		emptied := mostReturned && n.peers.Present(p) && p.Hello.Standing == protocol.Blank
		if s.Voter != 0 && s.Name != n.cfg.Name && !n.peers.Is(p, protocol.Fit) && !n.peers.Is(p, protocol.Copied) && !emptied {
			return false
		}
	}
	if len(n.laterMembers()) > 0 || n.peers.Alone() && n.now < callTicks {
		return false
	}
	return n.peers.Roster().Holds(n.state.ID) && !n.peers.Roster().Majority(n.peers.IsFit)
}

func (n *Node) hasReturned(s roster.Seat) bool {
	if s.Name == n.cfg.Name {
		return n.counters.Returned() && s.Voter == n.state.ID
	}
	p := n.peers.Named(s.Name)
	return n.peers.Present(p) && p.Hello.Returned && s.Voter == p.Stamp.ID
}

// laterMembers returns coordinators that the roster lacks, and that may have gone on without it. Without a note of
// the members, a lone copy goes by who was planned after it. A larger pool does not, since plans keep retired hosts too.
func (n *Node) laterMembers() []string {
	if n.peers.Roster().Restored {
		return nil // an operator must answer for them
	}
	names := slices.Sorted(maps.Keys(n.cfg.Noted.Members))
	if len(names) == 0 && n.peers.Alone() {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(n.cfg.Others)), func(name string) bool {
			_, earlier := n.cfg.Peers[name]
			return earlier || n.peers.Present(n.peers.Named(name))
		})
	}
	return slices.DeleteFunc(names, func(name string) bool { return n.peers.Roster().Find(name) >= 0 })
}

// enter starts afresh in a group whose roster holds id, or blank if the group is 0.
func (n *Node) enter(group uint64, members roster.Roster, id uint64) {
	n.cfg.Logger.Info("joining the group", "id", id, "founding", members.At == roster.Founding)
	n.moving = true
	next := folder.State{Group: group, ID: id, AdmittedAt: members.At.Index, Boots: n.state.Boots}
	reset := func(store *apply.Store, at checkpoint.Checkpoint) {
		n.state = next
		n.peers.ForgetRoster()
		n.learnRoster(members)
		n.addWrite(write{reset: &at, store: store, then: func() {
			n.writesAtBoot = 0
			n.resume()
		}})
	}
	if members.At != roster.Founding {
		reset(nil, checkpoint.Checkpoint{})
		return
	}
	next.Store, next.Term, next.Commit = n.newID(), roster.Founding.Term, roster.Founding.Index
	n.addChore(func() error {
		at := checkpoint.Checkpoint{Applied: roster.Founding, Roster: members}
		store, err := n.buildStore(next.Store, at, func(Store) error { return nil })
		if err == nil {
			n.withStore(store, func() bool { reset(store, at); return true })
		}
		return err
	})
}

// resume runs Raft on a disk that is now known to be sound.
func (n *Node) resume() {
	n.moving, n.condemned = false, nil
	if n.state.Group != 0 {
		n.startRaft()
	}
	n.addChore(n.removeUnused)
	n.greetAll()
	n.recover()
}

// countHalt is for a member that is in Raft. One that has returned needs the copy's halt at each start, until it has promised something.
func (n *Node) countHalt() {
	if n.counters.Returned() && n.state.Writes == n.writesAtBoot {
		return
	}
	if write := n.counters.SetHalted(n.cfg.Halted != nil && n.cfg.Halted()); write != nil {
		n.addChore(func() error { write(); return nil })
	}
}
