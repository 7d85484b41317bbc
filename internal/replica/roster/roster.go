// Package roster says who belongs to a group of coordinators, and turns a change of that into one of Raft's configuration.
//
// Raft knows only ids, and an id names a disk: a coordinator that loses its disk comes back under a new one. So a [Roster]
// has a [Seat] for each coordinator's name, which its disks fill in turn, first as a learner and then as the voter.
//
// A Roster is a value. No method changes one, so messages on their way may share its slices and maps.
package roster

import (
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A Roster is the group's membership. Each change carries the whole new roster,
// and Raft's own configuration is derived from it.
type Roster struct {
	// At is the entry that made this roster.
	At wal.Position `json:"at"`
	// KnownIn is a term by which that entry was committed.
	KnownIn uint64 `json:"known_in"`
	Seats   []Seat `json:"seats"` // by name
	// Restored holds back a restored group until a majority of its seats vote.
	Restored bool `json:"restored,omitempty"`
	// Confirmed says that an operator has let the restored group begin. Until then it admits nobody.
	Confirmed bool `json:"confirmed,omitempty"`
	// GivenUp says how far the coordinators with other data were known to have come by then, by name.
	GivenUp map[string]uint64 `json:"given_up,omitempty"`
	// Former has the addresses of the group that was restored, by name, while it is held back.
	Former map[string]string `json:"former,omitempty"`
	// Replaces says, for as long, that the operator has given up the coordinators which the restore leaves out.
	Replaces bool `json:"replaces,omitempty"`
}

// FoundingTerm is the term before a new group's first election.
const FoundingTerm = 1

// Founding is where a new group's first roster stands. The group starts as if from a snapshot, so every later member gets one.
var Founding = wal.Position{Index: 1, Term: FoundingTerm}

// Staged reports a restore that no operator has confirmed.
func (r Roster) Staged() bool { return r.Restored && !r.Confirmed }

// A Seat is one coordinator's place, and the ids of the disks that fill it.
type Seat struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Voter   uint64 `json:"voter,omitempty"`
	Learner uint64 `json:"learner,omitempty"`
	// Outgoing is the voter from before the joint change under way, if any.
	Outgoing uint64 `json:"outgoing,omitempty"`
	// Leaving seats go when that change ends.
	Leaving bool `json:"leaving,omitempty"`
}

// Holds reports that a disk fills the seat, in any role.
func (s Seat) Holds(id uint64) bool {
	return id != 0 && (id == s.Voter || id == s.Learner || id == s.Outgoing)
}

// Votes reports that a disk fills the seat, and is no learner.
func (s Seat) Votes(id uint64) bool { return s.Holds(id) && id != s.Learner }

// Find returns the index of a coordinator's seat, or -1.
func (r Roster) Find(name string) int {
	return slices.IndexFunc(r.Seats, func(s Seat) bool { return s.Name == name })
}

// SeatOf returns the seat that id fills, or the zero Seat.
func (r Roster) SeatOf(id uint64) Seat {
	for _, s := range r.Seats {
		if s.Holds(id) {
			return s
		}
	}
	return Seat{}
}

// Holds reports that a disk fills some seat.
func (r Roster) Holds(id uint64) bool { return r.SeatOf(id).Name != "" }

// Addresses returns the seats', by name.
func (r Roster) Addresses() map[string]string {
	addresses := map[string]string{}
	for _, s := range r.Seats {
		addresses[s.Name] = s.Address
	}
	return addresses
}

// Joint reports that a change of voters is under way, so that both the old and the new ones need a majority.
func (r Roster) Joint() bool {
	return slices.ContainsFunc(r.Seats, func(s Seat) bool { return s.Outgoing != 0 })
}

// Majority reports whether more than half of the voting seats pass the test.
func (r Roster) Majority(test func(Seat) bool) bool {
	balance := 0
	for _, s := range r.Seats {
		switch {
		case s.Voter == 0:
		case test(s):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// Edited returns a copy in which edit has changed the i-th seat.
func (r Roster) Edited(i int, edit func(*Seat)) Roster {
	r.Seats = slices.Clone(r.Seats)
	edit(&r.Seats[i])
	return r
}

// WithSeat returns a copy with one more seat.
func (r Roster) WithSeat(s Seat) Roster {
	r.Seats = append(slices.Clone(r.Seats), s)
	slices.SortFunc(r.Seats, func(a, b Seat) int { return strings.Compare(a.Name, b.Name) })
	return r
}

// EnteringJoint returns a copy that needs a majority of today's voters too.
func (r Roster) EnteringJoint() Roster {
	r.Seats = slices.Clone(r.Seats)
	for i := range r.Seats {
		r.Seats[i].Outgoing = r.Seats[i].Voter
	}
	return r
}

// LeavingJoint returns the copy that ends a joint change.
func (r Roster) LeavingJoint() Roster {
	r.Seats = slices.DeleteFunc(slices.Clone(r.Seats), func(s Seat) bool { return s.Leaving })
	for i := range r.Seats {
		r.Seats[i].Outgoing = 0
	}
	return r.ReleasedIfMostVote()
}

// ReleasedIfMostVote returns a copy that is no longer held back as restored, if most seats vote.
func (r Roster) ReleasedIfMostVote() Roster {
	if 2*len(r.ConfState().Voters) > len(r.Seats) {
		r.Restored, r.GivenUp, r.Former, r.Replaces = false, nil, nil, false
	}
	return r
}

// ConfState is the roster as Raft sees it.
func (r Roster) ConfState() *pb.ConfState {
	add := func(ids []uint64, id uint64) []uint64 {
		if id == 0 {
			return ids
		}
		return append(ids, id)
	}
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, s := range r.Seats {
		state.Voters = add(state.Voters, s.Voter)
		state.Learners = add(state.Learners, s.Learner)
		state.VotersOutgoing = add(state.VotersOutgoing, s.Outgoing)
	}
	return state
}

// ChangeTo tells Raft how next differs. Unless next is joint, at most one learner may.
func (r Roster) ChangeTo(next Roster) *pb.ConfChangeV2 {
	encoded, _ := json.Marshal(next) // a plain struct cannot fail
	change := &pb.ConfChangeV2{Context: encoded}
	if r.Joint() {
		return change // no changes: leave the joint configuration
	}
	if next.Joint() {
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
	}
	each := func(kind pb.ConfChangeType, ids, except []uint64) {
		for _, id := range ids {
			if !slices.Contains(except, id) {
				change.Changes = append(change.Changes, &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(id)})
			}
		}
	}
	from, to := r.ConfState(), next.ConfState()
	each(pb.ConfChangeAddLearnerNode, to.Learners, from.Learners)
	each(pb.ConfChangeAddNode, to.Voters, from.Voters)
	each(pb.ConfChangeRemoveNode, slices.Concat(from.Voters, from.Learners), slices.Concat(to.Voters, to.Learners))
	if len(change.Changes) == 0 {
		each(pb.ConfChangeUpdateNode, []uint64{0}, nil) // Raft ignores id 0
	}
	return change
}

// OtherVoter returns any voter but one, or 0 if there is none.
func (r Roster) OtherVoter(id uint64) uint64 {
	for _, s := range r.Seats {
		if s.Voter != 0 && s.Voter != id {
			return s.Voter
		}
	}
	return 0
}

// TurnOf spreads the seats evenly over a period, and returns one's offset in it. Members thus take turns at slow work.
func (r Roster) TurnOf(name string, period int) int {
	return period * max(r.Find(name), 0) / max(len(r.Seats), 1)
}

// CheckSeat refuses a name or an address that no seat can have.
func CheckSeat(name, address string) error {
	const maxNameBytes = 255 // its length is one byte on the wire
	if name == "" || len(name) > maxNameBytes {
		return fmt.Errorf("a coordinator's name has 1 to %d bytes, and %q does not", maxNameBytes, name)
	}
	if _, _, err := net.SplitHostPort(address); err != nil {
		return fmt.Errorf("coordinator %s needs an address of the form host:port, not %q", name, address)
	}
	return nil
}
