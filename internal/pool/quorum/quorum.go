// Package quorum counts the votes of one block. It knows nothing of jobs or
// workers: the caller says what was true of each vote when it was committed.
//
// An answer wins when enough different owners have given it:
//
//   - [Full] votes are enough from anyone.
//   - [Trusted] votes are enough if both voters are trusted, and the second was
//     found within the chances that the job had left. See [Vote.Chances].
//   - Each owner who gave another answer adds one to the number.
//
// Only votes that were drawn after the answer's first vote count towards it.
// See [Vote.Drawn].
package quorum

import "slices"

// The sizes of a quorum that nobody contests.
const (
	Trusted = 2
	Full    = 3
)

// A Vote is one worker's answer on a block.
type Vote struct {
	// Answer is the same for votes that agree.
	Answer uint32
	// Owner is who answers for the worker. An owner counts once for an answer, and once against it.
	Owner uint32
	// Void is set if its worker has since been caught or banned. A void vote counts for nothing.
	Void bool
	// Trusted says whether its worker was trusted when it voted.
	Trusted bool

	// Index is where the vote is in the log.
	Index uint64
	// Drawn is how far the log had come when its worker was drawn to confirm, or zero.
	//
	// A vote confirms only a vote that was committed before it was drawn. Otherwise
	// two friends who found that they held the same block could lie together, and be
	// honest on every other, at no risk. As it is, a liar must commit itself before
	// it can know who will check it, and is caught unless that turns out to be a friend.
	Drawn uint64

	// Looks is how many agents the block's draws had looked at when its worker was picked.
	Looks int
	// Chances matters for a first vote. It is how many looks the job could still
	// afford at a quorum of two, and is zero if only a full quorum will do.
	//
	// A draw that passes over slow or busy agents favours plotters, who can be fast and
	// idle. But a lie can be confirmed only if one of the agents that the draw looked at
	// is the liar's friend. So the job's risk is bounded by counting looks. With three
	// chances left, a trusted worker found at the third look makes a quorum of two, and
	// one found at the fourth does not.
	Chances int
}

// confirms reports whether v backs the first vote for its answer.
func (v *Vote) confirms(first *Vote) bool { return v.Answer == first.Answer && v.Drawn >= first.Index }

// A Tally is how near a block's leading answer is to winning.
type Tally struct {
	// First is the place of the earliest standing vote for the answer, or -1 if no vote stands.
	First int
	// Missing is how many more matching votes would make a quorum.
	Missing int
	// If Chances is positive, so few will do only if one is from a trusted worker
	// whom the block's draws found within that many looks.
	Chances int
	// Contested says that a vote for another answer stands.
	Contested bool
	// NeedsFreshDraw says that enough have agreed, but none was drawn after the last dissent.
	//
	// However many have agreed, they may be plotters who hold the block between them. If
	// they outvoted each dissenter on the spot, its vote would be void before the next
	// came, and honest dissents would never add up. So a dissent convicts nobody until
	// someone who was drawn after it has answered. That may be a backer once more, or a
	// dissent that came last would stop a small pool for ever.
	NeedsFreshDraw bool
}

// Reached reports whether the answer has a quorum.
func (t Tally) Reached() bool { return t.Missing == 0 }

// Count returns the tally of the answer that is nearest to a quorum. Of two that are as near,
// it takes the lower number. The votes are in the order that they were committed.
func Count(votes []Vote) Tally {
	best := Tally{First: -1, Missing: 1}
	for at := range votes {
		v := &votes[at]
		if v.Void || slices.ContainsFunc(votes[:at], func(earlier Vote) bool { return !earlier.Void && earlier.Answer == v.Answer }) {
			continue
		}
		t := countAnswer(votes, at)
		if best.First < 0 || t.Missing < best.Missing || t.Missing == best.Missing && v.Answer < votes[best.First].Answer {
			best = t
		}
	}
	return best
}

// countAnswer tallies the answer whose first standing vote is at a place.
func countAnswer(votes []Vote, place int) Tally {
	first := &votes[place]
	var backerSpace, dissenterSpace [8]uint32
	backers, dissenters := append(backerSpace[:0], first.Owner), dissenterSpace[:0]
	trustedBacker := false
	var lastDissent, lastDraw uint64
	for at := range votes {
		switch v := &votes[at]; {
		case v.Void || at == place:
		case v.Answer != first.Answer:
			if lastDissent = v.Index; !slices.Contains(dissenters, v.Owner) {
				dissenters = append(dissenters, v.Owner)
			}
		case v.confirms(first):
			if lastDraw = max(lastDraw, v.Drawn); !slices.Contains(backers, v.Owner) {
				backers = append(backers, v.Owner)
				trustedBacker = trustedBacker || v.Trusted && max(v.Looks, 1) <= first.Chances
			}
		}
	}

	t := Tally{First: place, Contested: len(dissenters) > 0}
	size := Full
	switch {
	case trustedBacker:
		size = Trusted
	case first.Chances > 0 && len(backers) == 1:
		size, t.Chances = Trusted, first.Chances
	}
	t.Missing = max(0, size+len(dissenters)-len(backers))
	if t.Missing == 0 && lastDraw < lastDissent {
		t.Missing, t.NeedsFreshDraw = 1, true
	}
	return t
}

// A Role is what a vote means for who may be drawn next.
type Role uint8

// The roles.
const (
	// Uncounted votes agree, but were drawn too early. Their workers may be drawn again.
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
	switch v := &votes[place]; {
	case v.Void:
		return Voided
	case place == t.First || v.Answer != votes[t.First].Answer:
		return Counted
	case !v.confirms(&votes[t.First]):
		return Uncounted
	case t.NeedsFreshDraw:
		return Reserve
	}
	return Counted
}
