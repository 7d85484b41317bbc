package quorum

import "slices"

// A Role is what a vote means for who may be drawn next.
type Role uint8

// The roles.
const (
	// Uncounted votes were drawn too early to back their answer. Their workers may be drawn again.
	Uncounted Role = iota
	// Voided votes are from workers who were caught. Others of the same owner may be drawn.
	Voided
	// Counted votes are from owners who have had their say.
	Counted
	// Reserve votes are counted too, but their owners may give the fresh draw's vote if nobody else can.
	Reserve
)

// RoleOf returns the role of the vote at a place, among the votes that were counted.
func (t Tally) RoleOf(votes []Vote, place int) Role {
	v := &votes[place]
	if v.Void {
		return Voided
	}
	switch first := slices.IndexFunc(votes, func(other Vote) bool { return !other.Void && other.Answer == v.Answer }); {
	case place == first:
		return Counted
	case !v.confirms(&votes[first]):
		return Uncounted
	case first == t.First && t.NeedsFreshDraw:
		return Reserve
	}
	return Counted
}
