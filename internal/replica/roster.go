package replica

import (
	"cmp"
	"encoding/json"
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
	// Replaces is as in [Config], for as long.
	Replaces bool `json:"replaces,omitempty"`
	// Replaced has the addresses of all coordinators that the pool was known to have had when it was last restored, and of each other pool that it has met.
	Replaced []string `json:"replaced,omitempty"`
	// ReplacedEpochs has the epochs that the restores of this data have given up.
	ReplacedEpochs []uint64 `json:"replaced_epochs,omitempty"`
}

// staged reports a restore that no operator has confirmed.
func (r Roster) staged() bool { return r.Restored && !r.Confirmed }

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

func (s Seat) holds(id uint64) bool {
	return id != 0 && (id == s.Voter || id == s.Learner || id == s.Outgoing)
}

func (s Seat) votes(id uint64) bool { return s.holds(id) && id != s.Learner }

func (r Roster) find(name string) int {
	return slices.IndexFunc(r.Seats, func(s Seat) bool { return s.Name == name })
}

// seatOf returns the seat that id fills, or the zero Seat.
func (r Roster) seatOf(id uint64) Seat {
	for _, s := range r.Seats {
		if s.holds(id) {
			return s
		}
	}
	return Seat{}
}

func (r Roster) holds(id uint64) bool { return r.seatOf(id).Name != "" }

// addresses returns the seats', by name.
func (r Roster) addresses() map[string]string {
	addresses := map[string]string{}
	for _, s := range r.Seats {
		addresses[s.Name] = s.Address
	}
	return addresses
}

func (r Roster) joint() bool {
	return slices.ContainsFunc(r.Seats, func(s Seat) bool { return s.Outgoing != 0 })
}

// majority reports whether more than half of the voting seats pass the test.
func (r Roster) majority(test func(Seat) bool) bool {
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

// edited returns a copy in which edit has changed the i-th seat.
func (r Roster) edited(i int, edit func(*Seat)) Roster {
	r.Seats = slices.Clone(r.Seats)
	edit(&r.Seats[i])
	return r
}

func (r Roster) withSeat(s Seat) Roster {
	r.Seats = append(slices.Clone(r.Seats), s)
	slices.SortFunc(r.Seats, func(a, b Seat) int { return strings.Compare(a.Name, b.Name) })
	return r
}

// enteringJoint returns a copy that needs a majority of today's voters too.
func (r Roster) enteringJoint() Roster {
	r.Seats = slices.Clone(r.Seats)
	for i := range r.Seats {
		r.Seats[i].Outgoing = r.Seats[i].Voter
	}
	return r
}

func (r Roster) leavingJoint() Roster {
	r.Seats = slices.DeleteFunc(slices.Clone(r.Seats), func(s Seat) bool { return s.Leaving })
	for i := range r.Seats {
		r.Seats[i].Outgoing = 0
	}
	return r.releasedIfMostVote()
}

// union returns a sorted copy of a list that also has more.
func union[T cmp.Ordered](list []T, more ...T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(list, more))))
}

func (r Roster) releasedIfMostVote() Roster {
	if 2*len(r.confState().Voters) > len(r.Seats) {
		r.Restored, r.GivenUp, r.Former, r.Replaces = false, nil, nil, false
	}
	return r
}

func (r Roster) confState() *pb.ConfState {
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

// changeTo tells Raft how next differs. Unless next is joint, at most one learner may.
func (r Roster) changeTo(next Roster) *pb.ConfChangeV2 {
	change := &pb.ConfChangeV2{Context: mustJSON(next)}
	if r.joint() {
		return change // no changes: leave the joint configuration
	}
	if next.joint() {
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
	}
	each := func(kind pb.ConfChangeType, ids, except []uint64) {
		for _, id := range ids {
			if !slices.Contains(except, id) {
				change.Changes = append(change.Changes, &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(id)})
			}
		}
	}
	from, to := r.confState(), next.confState()
	each(pb.ConfChangeAddLearnerNode, to.Learners, from.Learners)
	each(pb.ConfChangeAddNode, to.Voters, from.Voters)
	each(pb.ConfChangeRemoveNode, slices.Concat(from.Voters, from.Learners), slices.Concat(to.Voters, to.Learners))
	if len(change.Changes) == 0 {
		each(pb.ConfChangeUpdateNode, []uint64{0}, nil) // Raft ignores id 0
	}
	return change
}

func (r Roster) members() []Member {
	var members []Member
	for _, s := range r.Seats {
		if s.Voter != 0 {
			members = append(members, Member{ID: s.Voter, Name: s.Name, Address: s.Address, Voter: true})
		}
		if s.Outgoing != 0 && s.Outgoing != s.Voter {
			members = append(members, Member{ID: s.Outgoing, Name: s.Name, Address: s.Address, Voter: true})
		}
		if s.Learner != 0 || s.Voter == 0 && s.Outgoing == 0 {
			members = append(members, Member{ID: s.Learner, Name: s.Name, Address: s.Address})
		}
	}
	return members
}

// mustJSON encodes one of this package's plain structs, which cannot fail.
func mustJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}
