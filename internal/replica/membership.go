package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A rosterRequest is an operator's wish. Its step returns the next roster on the
// way there, or nil once the wish holds.
type rosterRequest struct {
	step func(Roster) (*Roster, error)
	done func(error)
}

// AddMember makes a seat for a coordinator, or changes its address. done runs
// once the seat is committed. The coordinator then joins by itself.
func (n *Node) AddMember(name, address string, done func(error)) {
	n.request(done, func(r Roster) (*Roster, error) {
		if err := checkSeat(name, address); err != nil {
			return nil, err
		}
		if err := n.checkAddress(r, name, address); err != nil {
			return nil, err
		}
		switch i := r.find(name); {
		case i < 0:
			return new(r.withSeat(Seat{Name: name, Address: address})), nil
		case r.Seats[i].Address != address:
			return new(r.edited(i, func(s *Seat) { s.Address = address })), nil
		}
		return nil, nil
	})
}

var errRunning = errors.New("is running")

// checkAddress goes by what running coordinators say of themselves. One that is down may pass its address on.
func (n *Node) checkAddress(r Roster, name, address string) error {
	switch own := n.announced(name); {
	case own == address:
		return nil
	case own != "":
		return fmt.Errorf("%s %w, and its settings give its address as %s, not %s", name, errRunning, own, address)
	}
	for _, s := range r.Seats {
		if n.announced(s.Name) == address {
			return fmt.Errorf("%s is the address of %s, which %w", address, s.Name, errRunning)
		}
	}
	return nil
}

// announced returns the address that a coordinator gives as its own, or "" unless it is present.
func (n *Node) announced(name string) string {
	if name == n.cfg.Name {
		return n.cfg.Address
	}
	if p := n.peerNamed(name); n.present(p) {
		return p.hello.Address
	}
	return ""
}

// RemoveMember takes a coordinator's seat away, unless the rest could not go on.
func (n *Node) RemoveMember(name string, done func(error)) {
	started := false
	n.request(done, func(r Roster) (*Roster, error) {
		i := r.find(name)
		if i < 0 && started {
			return nil, nil
		} else if i < 0 {
			return nil, fmt.Errorf("no coordinator is named %q", name)
		}
		started = true
		next := r.enteringJoint().edited(i, func(s *Seat) { s.Voter, s.Learner, s.Leaving = 0, 0, true })
		if !next.majority(n.votesNow) {
			return nil, fmt.Errorf("without %s, no majority of the coordinators would be up", name)
		} else if !next.majority(func(s Seat) bool { return n.votesNow(s) && n.damageOf(s.Name).Harm == Unharmed }) {
			return nil, fmt.Errorf("without %s, no majority of the coordinators would have sound stores: see `tidepool doctor`", name)
		}
		return &next, nil
	})
}

func (n *Node) votesNow(s Seat) bool {
	p := n.peerNamed(s.Name)
	return s.Voter == n.state.ID || n.fellow(p, Fit) && p.stamp.ID == s.Voter
}

func (n *Node) request(done func(error), step func(Roster) (*Roster, error)) {
	n.do(func() {
		if !n.office.open() {
			n.addTask(func() { done(ErrNotLeader) })
			return
		}
		n.office.requests = append(n.office.requests, rosterRequest{step, done})
		n.govern()
	})
}

func (n *Node) changedRoster() {
	n.learnRoster(n.applied.Roster)
	n.office.changing = false
	n.askAgainForReads()
	n.greetAll()
	n.addWrite(write{sync: true}) // with the commit index, which an election may need
}

// govern does a leader's housekeeping: one change of roster at a time.
func (n *Node) govern() {
	if !n.leads() {
		return
	}
	n.startServing()
	if n.office.changing || n.applied.Applied.Term != n.state.Term {
		return
	}
	if next := n.nextRoster(); next != nil {
		// It fails during a handover, and is then tried again.
		n.office.changing = n.raft.ProposeConfChange(n.applied.Roster.changeTo(*next)) == nil
	}
}

func (n *Node) nextRoster() *Roster {
	r := n.applied.Roster
	if r.joint() {
		return new(r.leavingJoint())
	}
	if r.staged() {
		return nil
	}
	if n.confirmationLapsed(r) {
		n.cfg.Logger.Warn("this restore waits for `tidepool recover` again", "because", "a coordinator has shown other data since it was confirmed")
		r.Confirmed = false
		return &r
	}
	for o := &n.office; len(o.requests) > 0; {
		request := o.requests[0]
		next, err := request.step(r)
		if next != nil {
			return next
		}
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrRefused, err)
		}
		o.requests = slices.Delete(o.requests, 0, 1)
		n.addTask(func() { request.done(err) })
	}
	for i, s := range r.Seats {
		if next := n.refill(r, i, n.peerNamed(s.Name)); next != nil {
			return next
		}
	}
	return n.withOtherPools(r)
}

// refill brings the address and the disk that a coordinator has now into its seat: the disk first as a
// learner, and then in one joint change, in place of the old voter.
func (n *Node) refill(r Roster, i int, p *peer) *Roster {
	seat := r.Seats[i]
	has := n.state.ID
	if seat.Name != n.cfg.Name {
		if !n.present(p) || n.forkWith(p) != 0 {
			return nil
		}
		has = p.hello.Joining
		if n.fellow(p, Fit) {
			has = p.stamp.ID
		}
	}
	switch address := n.announced(seat.Name); {
	case has == 0:
	case address != seat.Address:
		n.cfg.Logger.Info("a coordinator has a new address", "coordinator", seat.Name, "address", address)
		return new(r.edited(i, func(s *Seat) { s.Address = address }))
	case seat.Learner != 0 && seat.Learner != has:
		return new(r.edited(i, func(s *Seat) { s.Learner = 0 }))
	case !seat.holds(has) && n.harm() != Unharmed && p.hello.Standing != Blank:
		// It would delete its old files, which may be the last to have what this store lacks.
	case !seat.holds(has) && has == p.hello.Joining:
		n.cfg.Logger.Info("admitting a learner", "coordinator", seat.Name, "disk", p.hello.Standing)
		return new(r.edited(i, func(s *Seat) { s.Learner = has }))
	case seat.Learner == has && n.caughtUp(has) && (has == n.state.ID || p.stamp.ID == has && p.hasAllAsOf(r)):
		n.cfg.Logger.Info("a learner has caught up, and will vote", "coordinator", seat.Name)
		return new(r.enteringJoint().edited(i, func(s *Seat) { s.Voter, s.Learner = has, 0 }))
	}
	return nil
}

// hasAllAsOf reports that the peer has all data from before the roster was made. That was stored on a majority of fewer
// voters, perhaps, and two of three are no majority once two more have their votes.
func (p *peer) hasAllAsOf(r Roster) bool { return !p.hello.Incomplete && p.hello.Applied >= r.At.Index }

func (n *Node) caughtUp(learner uint64) (caughtUp bool) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		caughtUp = caughtUp || id == learner && n.keepsUp(id, progress)
	})
	return caughtUp
}
