package ledger

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A paired job takes any two trusted owners for a quorum, whatever their class and however they were found. It judges
// their votes as any others, so liars are caught and searched for. But colluders may gamble on it as often as they like.
//
// So such a pair counts for a seal as the first two of three votes. The block is screened and not accepted. Once
// the job is asked to seal, it needs one more vote, and nobody may give that with a ticket from before the request.

func endsScreened(a schema.Assurance) bool {
	return a == schema.Assurance_ASSURANCE_SCREENING || a == schema.Assurance_ASSURANCE_PAIRED
}

// asksLess reports whether one assurance takes fewer votes than another.
func asksLess(a, b schema.Assurance) bool {
	order := []schema.Assurance{
		schema.Assurance_ASSURANCE_SCREENING, schema.Assurance_ASSURANCE_PAIRED, schema.Assurance_ASSURANCE_STANDARD, schema.Assurance_ASSURANCE_STRICT,
	}
	return slices.Index(order, a) < slices.Index(order, b)
}

// allowAnyPair takes the limits on a quorum of two off a block's votes, which are as [voteCounter.appendVotes] gives them.
func (counter *voteCounter) allowAnyPair(votes []quorum.Vote, b *block) {
	for i, v := range b.Votes {
		if votes[i].Dominant, votes[i].MixedPairs = true, false; counter.mayStandAlone(v) {
			votes[i].Budget = math.MaxInt32
		}
	}
}

// castWhilePaired reports whether a vote is from a time when its job had no risk budget.
func (j *Job) castWhilePaired(v vote) bool { return j.Paired() || v.Index < j.record.RaisedAt }

// suitsASeal reports whether a block that has its job's quorum has that of a standard job too.
func (counter *voteCounter) suitsASeal(j *Job, b *block) bool {
	var space [quorum.Full]quorum.Vote
	return !j.Paired() || quorum.Count(counter.appendVotes(space[:0], j, b), termsOf(j, b)).Reached()
}

// awaitsThirdVote reports whether a pair had settled the block, in a job that has since been asked to seal.
func (j *Job) awaitsThirdVote(b *block) bool {
	return j.record.RaisedAt != 0 && b.Screened && !b.Accepted
}

// AwaitsThirdVote reports whether a pair had settled the block, in a job that has since been asked to seal.
func (b Block) AwaitsThirdVote() bool { return b.job.awaitsThirdVote(b.record) }

// Proven reports whether the block has ever had a quorum of its job for a value, so that probation can be judged by it.
func (b Block) Proven() bool { return b.record.Accepted || b.job.Paired() && b.record.Screened }

// unlessHoarded has a third vote confirm nothing if it was drawn before the request to seal.
func (j *Job) unlessHoarded(b *block, v *schema.Vote) *schema.Vote {
	if v.Drawn == 0 || v.Drawn >= j.record.RaisedAt || !j.awaitsThirdVote(orUncut(b)) {
		return v
	}
	v = v.CloneVT()
	v.Drawn = 0
	return v
}
