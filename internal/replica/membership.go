package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidepool-compute/tidepool/internal/replica/peers"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
)

// A rosterRequest is an operator's wish. Its step returns the next roster on the
// way there, or nil once the wish holds.
type rosterRequest struct {
	step func(roster.Roster) (*roster.Roster, error)
	done func(error)
}

// AddMember makes a seat for a coordinator, or changes its address. done runs
// once the seat is committed. The coordinator then joins by itself.
func (n *Node) AddMember(name, address string, done func(error)) {
	n.request(done, func(r roster.Roster) (*roster.Roster, error) {
		if err := roster.CheckSeat(name, address); err != nil {
			return nil, err
		}
		if err := n.checkAddress(r, name, address); err != nil {
			return nil, err
		}
		switch i := r.Find(name); {
		case i < 0:
			return new(r.WithSeat(roster.Seat{Name: name, Address: address})), nil
		case r.Seats[i].Address != address:
			return new(r.Edited(i, func(s *roster.Seat) { s.Address = address })), nil
		}
		return nil, nil
	})
}

// ErrRunning refuses an address that a running coordinator contradicts. After [AbsenceTime] one that has stopped no longer does.
var ErrRunning = errors.New("is running")

// checkAddress goes by what running coordinators say of themselves. One that is down may pass its address on.
func (n *Node) checkAddress(r roster.Roster, name, address string) error {
	switch own := n.announced(name); {
	case own == address:
		return nil
	case own != "":
		return fmt.Errorf("%s %w, and its settings give its address as %s, not %s", name, ErrRunning, own, address)
	}
	for _, s := range r.Seats {
		if n.announced(s.Name) == address {
			return fmt.Errorf("%s is the address of %s, which %w", address, s.Name, ErrRunning)
		}
	}
	return nil
}

// announced returns the address that a coordinator gives as its own, or "" unless it is present.
func (n *Node) announced(name string) string {
	if name == n.cfg.Name {
		return n.cfg.Address
	}
	if p := n.peers.Named(name); n.peers.Present(p) {
		return p.Hello.Address
	}
	return ""
}

// RemoveMember takes a coordinator's seat away, unless the rest could not go on.
func (n *Node) RemoveMember(name string, done func(error)) {
	started := false
	n.request(done, func(r roster.Roster) (*roster.Roster, error) {
		i := r.Find(name)
		if i < 0 && started {
			return nil, nil
		} else if i < 0 {
			return nil, fmt.Errorf("no coordinator is named %q", name)
		}
		started = true
		next := r.EnteringJoint().Edited(i, func(s *roster.Seat) { s.Voter, s.Learner, s.Leaving = 0, 0, true })
		if !next.Majority(n.peers.VotesNow) {
			return nil, fmt.Errorf("without %s, no majority of the coordinators would be up", name)
		} else if !next.Majority(func(s roster.Seat) bool { return n.peers.VotesNow(s) && n.damageOf(s.Name).Harm == protocol.Unharmed }) {
			return nil, fmt.Errorf("without %s, no majority of the coordinators would have sound stores: see `tidepool doctor`", name)
		}
		return &next, nil
	})
}

func (n *Node) request(done func(error), step func(roster.Roster) (*roster.Roster, error)) {
	n.do(func() {
		if !n.leadership.open() {
			n.addTask(func() { done(ErrNotLeader) })
			return
		}
		n.leadership.requests = append(n.leadership.requests, rosterRequest{step, done})
		n.govern()
	})
}

func (n *Node) changedRoster() {
	n.learnRoster(n.applied.Roster)
	n.leadership.changing = false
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
	if n.leadership.changing || n.applied.Applied.Term != n.state.Term {
		return
	}
	if next := n.nextRoster(); next != nil {
		// It fails during a handover, and is then tried again.
		n.leadership.changing = n.raft.ProposeConfChange(n.applied.Roster.ChangeTo(*next)) == nil
	}
}

func (n *Node) nextRoster() *roster.Roster {
	r := n.applied.Roster
	if r.Joint() {
		return new(r.LeavingJoint())
	}
	if r.Staged() {
		return nil
	}
	if n.confirmationLapsed(r) {
		n.cfg.Logger.Warn("this restore waits for `tidepool recover` again", "because", "a coordinator has shown other data since it was confirmed")
		r.Confirmed = false
		return &r
	}
	for o := &n.leadership; len(o.requests) > 0; {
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
		if next := n.refill(r, i, n.peers.Named(s.Name)); next != nil {
			return next
		}
	}
	return nil
}

// refill brings the address and the disk that a coordinator has now into its seat: the disk first as a
// learner, and then in one joint change, in place of the old voter.
func (n *Node) refill(r roster.Roster, i int, p *peers.Peer) *roster.Roster {
	seat := r.Seats[i]
	has := n.state.ID
	if seat.Name != n.cfg.Name {
		if !n.peers.Present(p) || n.forkWith(p) != 0 {
			return nil
		}
		has = p.Hello.Joining
		if n.peers.Is(p, protocol.Fit) {
			has = p.Stamp.ID
		}
	}
	switch address := n.announced(seat.Name); {
	case has == 0:
	case address != seat.Address:
		n.cfg.Logger.Info("a coordinator has a new address", "coordinator", seat.Name, "address", address)
		return new(r.Edited(i, func(s *roster.Seat) { s.Address = address }))
	case seat.Learner != 0 && seat.Learner != has:
		return new(r.Edited(i, func(s *roster.Seat) { s.Learner = 0 }))
	case !seat.Holds(has) && n.harm() != protocol.Unharmed && p.Hello.Standing != protocol.Blank:
		// It would delete its old files, which may be the last to have what this store lacks.
	case !seat.Holds(has) && has == p.Hello.Joining:
		n.cfg.Logger.Info("admitting a learner", "coordinator", seat.Name, "disk", p.Hello.Standing)
		return new(r.Edited(i, func(s *roster.Seat) { s.Learner = has }))
	case seat.Learner == has && n.caughtUp(has) && (has == n.state.ID || p.Stamp.ID == has && hasAllAsOf(p, r)):
		n.cfg.Logger.Info("a learner has caught up, and will vote", "coordinator", seat.Name)
		return new(r.EnteringJoint().Edited(i, func(s *roster.Seat) { s.Voter, s.Learner = has, 0 }))
	}
	return nil
}

// hasAllAsOf reports that the peer has all data from before the roster was made. That was stored on a majority of fewer
// voters, perhaps, and two of three are no majority once two more have their votes.
func hasAllAsOf(p *peers.Peer, r roster.Roster) bool {
	return !p.Hello.Incomplete && p.Hello.Applied >= r.At.Index
}

func (n *Node) caughtUp(learner uint64) (caughtUp bool) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		caughtUp = caughtUp || id == learner && n.keepsUp(id, progress)
	})
	return caughtUp
}
