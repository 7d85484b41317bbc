package quorum

// A Vote is one worker's answer on a block.
type Vote struct {
	// Answer is the same for votes that agree.
	Answer uint32
	// Owner is who answers for the worker. An owner counts once for an answer, and once against it.
	Owner uint32
	// Worker and Engine matter only in a [Trial]. They say who ran it, and on what.
	Worker uint32
	Engine Engine
	// Void is set if its worker has since been caught or banned. A void vote counts for nothing.
	Void bool
	// Trusted says whether its worker was trusted when it voted.
	Trusted bool
	// Doubted matters for a first vote. Its worker may have gambled before, so it needs one backer more than a full quorum.
	Doubted bool

	// Index is where the vote is in the log.
	Index uint64
	// Drawn is how far the log had come when its worker was drawn to confirm, or zero.
	//
	// A vote confirms only a vote that was committed before it was drawn. Otherwise
	// two friends who found that they held the same block could lie together, and be
	// honest on every other, at no risk. As it is, a liar must commit itself before
	// it can know who will check it, and is caught unless that turns out to be a friend.
	Drawn uint64
	// Panel is positive if its worker has a seat on the block's one panel, which was drawn before any vote. It confirms nothing
	// by itself. But so many owners of those count as a full quorum: colluders hold so many seats less often than they are three in a row.
	Panel int

	// Spent is what the block's draws had spent on candidates when they found its worker. It is positive.
	Spent int
	// Budget matters for a first vote. It is how much the job could still spend
	// at a quorum of two, and is zero if only a full quorum will do.
	//
	// A draw that passes over slow or busy agents favours colluders, who can be fast and
	// idle. But a lie can be confirmed only if one of the draw's candidates is the
	// liar's friend. So the job's risk is bounded by charging for candidates. With a
	// budget for three, a trusted worker who is the third makes a quorum of two, and
	// one who is the fourth does not.
	Budget int

	// Class stands for its worker's processor, system and engine version together.
	//
	// Real bugs are shared by a whole class. Its machines then agree on a wrong answer in
	// good faith, and more votes from them prove nothing. So an answer needs votes from
	// two classes, unless one of its votes is Dominant.
	Class uint32
	// Dominant says that its class had most of the capacity that could run the job. There
	// are then too few others to check every block, and the class may confirm itself.
	Dominant bool
	// MixedPairs matters for a first vote. It says that two backers of one class are too few, even if that class is dominant.
	//
	// A rare bug is found out when one of its machines is outvoted, unless they first fill a quorum between
	// them. If one machine in 500 has it, two do so in up to one job of 3,000, and three in one of two million.
	MixedPairs bool

	// Vouched says that the operator vouched for its worker.
	//
	// Counting owners fails when most of them lie: they outvote the honest, who are then
	// marked as liars. So an answer with more vouched votes than all others needs only a
	// second owner, however many volunteers dissent, and no other answer can win. A vouched
	// machine can be faulty too. Other vouched machines outvote it, or [Overrule] owners do.
	Vouched bool
	// ArbiterAtHand says that a vouched machine could have been drawn for the block when this
	// vote was cast. While that holds of the latest vote, a contested block waits for one.
	ArbiterAtHand bool
	// Owners is how many could have been asked when it was cast, if its job was sealed by then. That of the latest vote counts.
	Owners int
}

// confirms reports whether v backs the first vote for its answer.
func (v *Vote) confirms(first *Vote) bool { return v.Answer == first.Answer && v.Drawn >= first.Index }

// Terms are what a block's job and pool add to the rules.
type Terms struct {
	// Strict jobs never take fewer than [Full] backers.
	Strict bool
	// Vouched jobs take no answer unless most of the block's vouched votes are for it.
	Vouched bool
	// Sealed is one more than the block's answer in a sealed job, and otherwise zero. See [DisputeLead].
	Sealed uint32
	// Closing is the zero value unless the block has been closed.
	Closing Closing
}

// A Closing records that every owner who could vote on a block had done so.
//
// With three owners, one wrong vote would ask for four backers, and stop the job for
// good. So once nobody is left to ask, the leader closes the vote, and the answer with
// more owners than any other wins, if it has at least two. It stands for as long as it
// keeps those backers, and nobody else dissents.
type Closing struct {
	Answer  uint32
	Backers int
	// Index is where the closing is in the log.
	Index uint64
}

// covers reports whether the closing was for the answer whose first vote is at a place, and those backers still stand.
func (c Closing) covers(votes []Vote, place int) bool {
	for len(votes) > 0 && votes[len(votes)-1].Index > c.Index {
		votes = votes[:len(votes)-1]
	}
	return place < len(votes) && votes[place].Answer == c.Answer && weigh(votes, place).backers >= c.Backers
}
