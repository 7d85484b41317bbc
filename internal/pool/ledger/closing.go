package ledger

import (
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Once a small pool has nobody left to ask about a block, the leader closes its vote. If no answer could win by that, it
// has the block rerun: each voter may then take back its own vote. Until it does, that vote counts as before, so a rerun
// mends a passing fault, and rids a liar of nobody's dissent.
//
// No closing upholds a sealed answer, or else the friends of a banned liar would confirm their own lie for good. There a
// closing is only a waiver. It ends the recheck, but the block stays in doubt, and the next owner who comes runs it. A job that rests
// on the block goes on, since its own blocks are closed by the same owners. It shares the doubt, and any dispute that this ends in.

func (book *voteBook) closeVote(j *Job, request *schema.Close) error {
	span := reduce.Block{Start: request.Start, Level: uint8(request.Level)}
	b, _ := j.lookup(span)
	if b != nil && request.Engine != 0 {
		return book.closeTrial(j, span, request)
	}
	if b == nil || b.Inherited || b.Votes[len(b.Votes)-1].Index > request.Seen {
		return ErrStale
	}
	t := book.tally(j, b)
	if t.Closable == request.Rerun || t.Reached() {
		return ErrStale
	}
	closing := &schema.Closing{RerunAt: book.index}
	if !request.Rerun {
		closing = &schema.Closing{Answer: b.Votes[t.First].Answer, Backers: uint32(t.Backers), Index: book.index}
		closing.Waiver = upholdsSeal(j, b, closing.Answer) && book.RulesVersion() >= 4
	}
	p := j.pageOf(span.Start)
	book.thaw(p)
	b, _ = j.lookup(span)
	p.count(b, -1)
	b.Closing = closing
	p.count(b, +1)
	book.toReview = append(book.toReview, BlockRef{j, span})
	return nil
}

func upholdsSeal(j *Job, b *block, answer uint32) bool { return j.Sealed() && answer == b.Winner-1 }

// mayWaive is for a block whose sealed answer leads. One that has a dissent is better rerun, unless a job waits for it.
// One that has its waiver may be rerun too, so that a worker who has served its probation can settle it.
func (counter *voteCounter) mayWaive(j *Job, b *block, t quorum.Tally) bool {
	if counter.RulesVersion() < 6 || t.Contested() {
		return t.Closable && counter.Awaited(j)
	}
	return t.Backers >= quorum.Trusted && t.MissingVouched == 0 && !b.Closing.GetWaiver()
}

func closingOf(b *block) quorum.Closing {
	return quorum.Closing{Answer: b.Closing.GetAnswer(), Backers: int(b.Closing.GetBackers()), Index: b.Closing.GetIndex()}
}

// dropStaleWaiver ends a waiver once its block is settled, has a new dissent or has lost a backer.
func (counter *voteCounter) dropStaleWaiver(j *Job, b *block) {
	if !b.Closing.GetWaiver() {
		return
	}
	terms := termsOf(j, b)
	terms.Closing, terms.Strict = closingOf(b), terms.Strict && counter.RulesVersion() < 6
	if b.Settled || !quorum.Count(counter.appendVotes(nil, j, b), terms).Reached() {
		b.Closing = nil
	}
}

// mayRecast reports whether a vote is from before the block's rerun, and its worker has yet to answer that.
func mayRecast(b *block, v vote) bool { return max(v.Index, v.Drawn) < b.Closing.GetRerunAt() }
