package quorum

import "slices"

// The sizes of a quorum that nobody contests.
const (
	Trusted = 2
	Full    = 3
)

// afterSeat is the quorum of an answer whose first vote is a seat's, while its panel lacks some. Colluders get
// a seat far more easily than a first vote, and may be able to make the panel fail. So they need two more friends.
const afterSeat = Full + 2

// Overrule is how many backers an answer needs against the vouched machines. If one volunteer
// in five is honest, so many liars are drawn before any of those less than one time in 1,000.
const Overrule = 32

// DisputeLead is how many more owners than the sealed answer another needs, while more can be asked.
//
// A dispute costs a whole job, and only an operator can lift it. If a tenth of the fleet goes wrong alike, thousands of sealed blocks
// are rechecked by machines that are not caught yet, and each block gives them a chance of one in 9 to the power of this lead.
const DisputeLead = 7

// A Tally is how near a block's leading answer is to winning.
type Tally struct {
	// First is the place of the earliest standing vote for the answer, or -1 if no vote stands.
	First int
	// Backers and Dissenters count the owners for the answer, and for any other.
	Backers, Dissenters int

	// Missing is how many more matching votes would make a quorum. Of those, MissingOwners
	// must be from new backers, and MissingVouched from vouched machines.
	Missing, MissingOwners, MissingVouched int
	// Seats counts the owners who have given it on the block's panel.
	Seats int
	// If Budget is positive, so few will do only if one is from a trusted worker
	// whom the block's draws found within it.
	Budget int
	// MixedPairs is that of its first vote.
	MixedPairs bool
	// OneClass says that the backers' votes are all from one class, and NeedsClass that this will not do.
	OneClass, NeedsClass bool
	// NeedsFreshDraw says that enough have agreed, but none was drawn after the last dissent.
	//
	// However many have agreed, they may be colluders who hold the block between them. If
	// they outvoted each dissenter on the spot, its vote would be void before the next
	// came, and honest dissents would never add up. So a dissent convicts nobody until
	// someone who was drawn after it has answered. That may be a backer once more, or a
	// dissent that came last would stop a small pool for ever.
	NeedsFreshDraw bool
	// Vouched says that the answer has most of the vouched votes.
	Vouched bool
	// Closable says that the answer lacks nothing that a [Closing] would not excuse.
	Closable bool
	// Unproven is how many more owners the answer needs for a [DisputeLead], if it contradicts a seal.
	Unproven int
}

// Reached reports whether the answer has a quorum.
func (t Tally) Reached() bool { return t.Missing == 0 }

// Contested reports whether a vote for another answer stands.
func (t Tally) Contested() bool { return t.Dissenters > 0 }

// Count returns the tally of the answer that is nearest to a quorum. Of two that are as near,
// it takes the lower number. The votes are in the order that they were committed.
func Count(votes []Vote, terms Terms) Tally {
	best := Tally{First: -1, Missing: 1, MissingOwners: 1}
	var space [4]int
	for _, place := range firstVotes(space[:0], votes) {
		t, answer := countAnswer(votes, place, terms), votes[place].Answer
		if best.First < 0 || t.Missing < best.Missing || t.Missing == best.Missing && answer < votes[best.First].Answer {
			best = t
		}
	}
	// That comes last, so that an answer which is ahead of the sealed one leads, and can be closed if nobody is left to ask.
	if best.Unproven > 0 && !terms.Vouched {
		best.MissingOwners, best.Budget, best.NeedsFreshDraw = max(best.MissingOwners, best.Unproven), 0, false
		best.Missing = max(best.Missing, best.MissingOwners)
	}
	return best
}

// unproven returns how many owners an answer lacks to contradict a seal. It lacks none if all have been asked, or vouched machines back it.
func (s *support) unproven(votes []Vote, answer uint32, terms Terms) int {
	if terms.Sealed == 0 || terms.Sealed == answer+1 || s.vouchedLead > 0 {
		return 0
	}
	var heard []uint32
	for _, v := range votes {
		heard = append(heard, v.Owner)
	}
	if s.ownersAtHand <= distinct(heard) {
		return 0
	}
	return max(0, DisputeLead+s.dissenters-s.backers)
}

// Contradicts reports whether an answer has the lead that a dispute of a seal needs, or need not have one.
func Contradicts(votes []Vote, answer uint32, terms Terms) bool {
	place := slices.IndexFunc(votes, func(v Vote) bool { return !v.Void && v.Answer == answer })
	if place < 0 {
		return false
	}
	s := weigh(votes, place)
	return s.unproven(votes, answer, terms) == 0
}

// firstVotes appends the place of each answer's earliest standing vote.
func firstVotes(places []int, votes []Vote) []int {
	for place := range votes {
		v := &votes[place]
		if !v.Void && !slices.ContainsFunc(places, func(first int) bool { return votes[first].Answer == v.Answer }) {
			places = append(places, place)
		}
	}
	return places
}

// countAnswer tallies the answer whose first standing vote is at a place.
func countAnswer(votes []Vote, place int, terms Terms) Tally {
	s := weigh(votes, place)
	t := Tally{First: place, Backers: s.backers, Dissenters: s.dissenters, OneClass: !s.twoClasses, Vouched: s.vouchedLead > 0}
	t.NeedsClass, t.MixedPairs = t.OneClass && !s.dominant, votes[place].MixedPairs
	t.Seats = s.seats
	owed, wished := s.vouchedLacking(terms)
	t.MissingVouched = max(owed, wished)

	// If the vouched machines are for the answer, or will have to be, volunteers' dissent weighs nothing.
	decisive := s.vouchedLead > 0 || t.MissingVouched > 0
	first, size := &votes[place], Full
	unmixed := first.MixedPairs && t.OneClass && s.backers >= Trusted
	switch {
	case s.seats < first.Panel && terms.Sealed == 0 && !decisive:
		size = afterSeat
	case first.Doubted && !decisive:
		size = Full + 1
	case terms.Strict || unmixed:
	case decisive || s.trustedBacker:
		size = Trusted
	case first.Budget > 0 && s.backers == 1:
		size, t.Budget = Trusted, first.Budget
	}
	if !decisive {
		size += s.dissenters
	}
	t.MissingOwners = max(0, size-s.backers)
	t.NeedsFreshDraw = t.MissingOwners == 0 && !decisive && s.lastDraw < s.lastDissent

	t.Closable = s.backers >= Trusted && (s.backers >= Full || !terms.Strict) && owed == 0 &&
		(s.backers > s.dissenters || t.Vouched && unmixed || s.backers > strongestRival(votes, first.Answer))
	t.Unproven = s.unproven(votes, first.Answer, terms)
	if t.Closable && s.lastDissent < terms.Closing.Index && terms.Closing.covers(votes, place) {
		t.MissingOwners, t.MissingVouched, t.Unproven, t.NeedsClass, t.NeedsFreshDraw = 0, 0, 0, false, false
	}
	if terms.Vouched && s.vouchedLead > 0 && s.backers == 1 && s.dissenters >= Overrule {
		t.MissingOwners, t.MissingVouched = 0, 1 // to ask the rest of the fleet would be in vain
	}

	t.Missing = max(t.MissingOwners, t.MissingVouched)
	if t.NeedsClass || t.NeedsFreshDraw || s.backers < Trusted {
		t.Missing = max(t.Missing, 1)
	}
	return t
}

// support is what a block's standing votes say for and against one answer.
type support struct {
	backers, dissenters int
	// seats counts the owners who gave it on a panel.
	seats int
	// trustedBacker says that a trusted worker confirmed it within its first vote's budget.
	trustedBacker        bool
	twoClasses, dominant bool
	// vouchedLead is the vouched votes for it, less those against.
	vouchedLead   int
	arbiterAtHand bool
	ownersAtHand  int
	// The log indexes of the last dissent, and of the last draw that found a backer.
	lastDissent, lastDraw uint64
}

func weigh(votes []Vote, place int) (s support) {
	first, hasSeats := &votes[place], false
	var backerSpace, dissenterSpace [8]uint32
	backers, dissenters := backerSpace[:0], dissenterSpace[:0]
	for at := range votes {
		v := &votes[at]
		if v.Void {
			continue
		}
		s.arbiterAtHand, s.ownersAtHand, hasSeats = v.ArbiterAtHand, v.Owners, hasSeats || v.Panel > 0
		switch {
		case v.Answer != first.Answer:
			s.lastDissent, dissenters = v.Index, append(dissenters, v.Owner)
			s.vouchedLead -= oneIf(v.Vouched)
		case at == place || v.confirms(first):
			if at != place {
				s.lastDraw = max(s.lastDraw, v.Drawn)
				mayPair := v.Trusted && v.Spent <= first.Budget && (v.Class != first.Class || !first.MixedPairs)
				s.trustedBacker = s.trustedBacker || mayPair && !slices.Contains(backers, v.Owner)
			}
			backers = append(backers, v.Owner)
			s.twoClasses, s.dominant = s.twoClasses || v.Class != first.Class, s.dominant || v.Dominant
			s.vouchedLead += oneIf(v.Vouched)
		}
	}
	s.backers, s.dissenters = distinct(backers), distinct(dissenters)
	if hasSeats {
		s.weighPanel(votes, first)
	}
	return s
}

// weighPanel lets a panel that has agreed stand in for the confirmers of a full quorum. No owner counts twice for that.
func (s *support) weighPanel(votes []Vote, first *Vote) {
	var seatSpace, ownerSpace [16]uint32
	seats, owners, needed, twoClasses, dominant := seatSpace[:0], ownerSpace[:0], Full, false, false
	for at := range votes {
		v := &votes[at]
		if v.Void || v.Answer != first.Answer {
			continue
		}
		if owners = append(owners, v.Owner); v.Panel > 0 {
			seats, needed = append(seats, v.Owner), max(needed, v.Panel)
			twoClasses, dominant = twoClasses || v.Class != first.Class, dominant || v.Dominant
		}
	}
	if s.seats = distinct(seats); s.seats >= needed {
		s.backers = min(s.backers+Full-1, distinct(owners))
		s.twoClasses, s.dominant = s.twoClasses || twoClasses, s.dominant || dominant
	}
}

// vouchedLacking returns how many more vouched votes the answer must have, and how many it waits for while they can be had.
func (s *support) vouchedLacking(terms Terms) (owed, wished int) {
	switch {
	case s.vouchedLead > 0:
		return 0, 0
	case terms.Vouched || s.vouchedLead < 0 && s.backers < Overrule:
		return 1 - s.vouchedLead, 0
	}
	return 0, oneIf(s.dissenters > 0 && s.arbiterAtHand)
}

// strongestRival returns the most owners that any other answer has.
func strongestRival(votes []Vote, answer uint32) (most int) {
	for _, place := range firstVotes(nil, votes) {
		first := &votes[place]
		if first.Answer == answer {
			continue
		}
		var owners []uint32
		for _, v := range votes[place:] {
			if !v.Void && v.Answer == first.Answer {
				owners = append(owners, v.Owner)
			}
		}
		most = max(most, distinct(owners))
	}
	return most
}

func distinct(owners []uint32) int {
	if len(owners) < 2 {
		return len(owners)
	}
	slices.Sort(owners)
	return len(slices.Compact(owners))
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
