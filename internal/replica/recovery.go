package replica

import (
	"errors"
	"fmt"
)

// Raft is safe only while every member remembers what it promised. So a disk
// that may have forgotten never speaks under its id again. Its coordinator asks
// the leader to admit a new id, and only then starts afresh, as a learner.

var (
	errCopied   = errors.New("its files are copies, which may be from an earlier time")
	errOld      = errors.New("its disk is older than a peer remembers")
	errReplaced = errors.New("the group has removed or replaced it")
	// A witness keeps its disk, and stays up to say so. Only an operator can choose between the two histories.
	errWitness = errors.New("it holds confirmed writes that the others have lost, since most disks went back in time: " +
		"restore the pool from its data folder, or accept the loss by emptying that folder")
)

func (n *Node) standing() Standing {
	switch {
	case errors.Is(n.condemned, errCopied):
		return Copied
	case n.condemned != nil:
		return Unfit
	case n.state.Group == 0:
		return Blank
	}
	return Fit
}

// condemn gives up the disk. Its files stay until a leader admits a successor.
func (n *Node) condemn(why error) {
	if n.standing() == Unfit || n.stopped != nil {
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

// foundOld records the verdict, as the witness may be gone after the next boot.
func (n *Node) foundOld(witness string) {
	n.state.Doubt = doubtOld
	n.addWrite(write{sync: true})
	n.condemn(fmt.Errorf("%w (%s)", errOld, witness))
}

func (n *Node) witness() bool { return errors.Is(n.condemned, errWitness) }

func (n *Node) wantedID() uint64 {
	if n.differences >= maxDifferences || n.witness() {
		return 0
	}
	switch n.standing() {
	case Fit:
		return 0
	case Blank:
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
	for _, p := range n.peers {
		if n.state.Doubt < doubtOld && n.sharesHistory(p) && n.stamp().behind(p.hello.Seen) {
			n.foundOld(p.name)
		}
	}
	if n.standing() == Fit {
		n.checkStillMember()
		n.vet()
		return
	}
	for _, p := range n.peers {
		if n.present(p) && p.group != 0 && n.mayJoin(p) && n.forkWith(p) == 0 && p.hello.Roster.holds(n.wantedID()) && !n.stillborn(p.group, p.hello.Roster) {
			n.enter(p.group, p.hello.Roster, n.wantedID())
			return
		}
	}
	n.retakeVote()
	n.borrowCheckpoint()
}

func (n *Node) checkStillMember() {
	// A leader that removes itself first applies that, so that it can answer the operator.
	if !n.leads() && n.newest.At.Index > n.state.AdmittedAt && !n.newest.holds(n.state.ID) {
		n.condemn(errReplaced)
	}
	// A disk lost during the founding can leave a minority in a group of its own, which commits nothing. That another
	// group has a leader does not show this, since an unused restore leads too. Only that group's roster does, or the founders' disks.
	for _, p := range n.peers {
		if n.raft != nil && n.newest.At == founding && n.present(p) && p.hello.Leads && p.group != n.state.Group && p.hello.Roster.holds(n.state.ID) {
			n.leaveRaft()
			n.enter(p.group, p.hello.Roster, n.state.ID)
		}
	}
	if n.raft != nil && n.state.neverLed() && n.stillborn(n.state.Group, n.newest) {
		n.leaveRaft()
		n.enter(0, Roster{}, n.state.ID)
	}
}

// vet lets a member speak once every peer has had the chance to find it old. So
// that a bare majority can restart, absent peers get only a moment.
func (n *Node) vet() {
	if n.vetted || n.raft == nil {
		return
	}
	vouches := func(s Seat) bool { return s.Name == n.cfg.Name || n.fellow(n.peerNamed(s.Name), Fit) }
	// One that knows no peer may have had some since, who would then be calling.
	if n.newest.majority(vouches) && (n.now >= graceTicks || len(n.absentVoters()) == 0 && !n.alone()) {
		n.vetted = true
		n.standInTurn(0)
	}
}

func (n *Node) absentVoters() (names []string) {
	for _, s := range n.newest.Seats {
		if s.Voter != 0 && s.Name != n.cfg.Name && !n.present(n.peerNamed(s.Name)) {
			names = append(names, s.Name)
		}
	}
	return names
}

func (n *Node) isFit(s Seat) bool { return n.fellow(n.peerNamed(s.Name), Fit) }

// enter starts afresh in a group whose roster holds id, or blank if the group is 0.
func (n *Node) enter(group uint64, roster Roster, id uint64) {
	n.cfg.Logger.Info("joining the group", "id", id, "founding", roster.At == founding)
	n.moving = true
	next := state{Group: group, ID: id, AdmittedAt: roster.At.Index, Boots: n.state.Boots}
	reset := func(store *sharedStore, at checkpoint) {
		n.state, n.newest = next, Roster{}
		n.learnRoster(roster)
		n.addWrite(write{reset: &at, store: store, then: func() {
			n.writesAtBoot = 0
			n.resume()
		}})
	}
	if roster.At != founding {
		reset(nil, checkpoint{})
		return
	}
	next.Store, next.Term, next.Commit = n.newID(), founding.Term, founding.Index
	n.addChore(func() error {
		at := checkpoint{Applied: founding, Roster: roster}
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
