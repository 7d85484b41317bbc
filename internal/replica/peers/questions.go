package peers

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
)

// HeardLately reports that a peer, which may be nil, is not absent.
func (t *Table) HeardLately(p *Peer) bool {
	return p != nil && p.heardAt != never && t.self.Now()-p.heardAt < t.absentTicks
}

// Present reports that the peer is up, and has heard of this boot.
func (t *Table) Present(p *Peer) bool { return t.HeardLately(p) && p.Hello.Echo == t.self.Nonce }

// Is reports that the peer is present, in this group, with that standing.
func (t *Table) Is(p *Peer, standing protocol.Standing) bool {
	return t.Present(p) && p.Group == t.self.Group() && p.Hello.Standing == standing
}

// Alone reports that no peer could mend this member's disk.
func (t *Table) Alone() bool {
	if seats := t.roster.Seats; len(seats) > 0 {
		return len(seats) == 1 && seats[0].Name == t.self.Name
	}
	return len(t.all) == 0
}

// SomeFit reports that some fit peer of this group is present, and passes a test.
func (t *Table) SomeFit(is func(*Peer) bool) bool {
	return slices.ContainsFunc(t.all, func(p *Peer) bool { return t.Is(p, protocol.Fit) && is(p) })
}

// IsFit reports that a seat's coordinator is a fit peer of this group, and present.
func (t *Table) IsFit(s roster.Seat) bool { return t.Is(t.Named(s.Name), protocol.Fit) }

// VotesNow reports that a seat's voter is this member, or is fit and present.
func (t *Table) VotesNow(s roster.Seat) bool {
	p := t.Named(s.Name)
	return t.IsOwnVote(s) || t.Is(p, protocol.Fit) && p.Stamp.ID == s.Voter
}

// OthersAreMajority reports that the others that vote now are enough for a majority.
func (t *Table) OthersAreMajority() bool {
	return t.roster.Majority(func(s roster.Seat) bool { return s.Name != t.self.Name && t.VotesNow(s) })
}

// AbsentVoters names the peers that have a vote, and are not present.
func (t *Table) AbsentVoters() (names []string) {
	for _, s := range t.roster.Seats {
		if s.Voter != 0 && s.Name != t.self.Name && !t.Present(t.Named(s.Name)) {
			names = append(names, s.Name)
		}
	}
	return names
}

// Distance is the round trip to the nearest majority, or 0 if there is none.
func (t *Table) Distance() (nearest int64) {
	for _, p := range t.all {
		within := func(s roster.Seat) bool {
			other := t.Named(s.Name)
			return s.Name == t.self.Name || t.Is(other, protocol.Fit) && other.roundTrip != 0 && other.roundTrip <= p.roundTrip
		}
		if p.roundTrip != 0 && (nearest == 0 || p.roundTrip < nearest) && t.roster.Majority(within) {
			nearest = p.roundTrip
		}
	}
	return nearest
}

// WithOtherData returns the peers that are heard on a disk of another group.
func (t *Table) WithOtherData() []*Peer {
	return slices.DeleteFunc(slices.Clone(t.all), func(p *Peer) bool { return !t.HeardLately(p) || p.Group == 0 || p.Group == t.self.Group() })
}

// Strays reports that the peer has a seat here, and runs on a disk of another group.
func (t *Table) Strays(p *Peer) bool {
	return t.roster.Find(p.Name) >= 0 && t.HeardLately(p) && p.Group != 0 && p.Group != t.self.Group()
}

// IsOwnVote reports that a seat's voter is this member's present disk.
func (t *Table) IsOwnVote(s roster.Seat) bool { return s.Voter == t.self.Disk() }
