package ledger

import (
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Once a small pool has nobody left to ask about a block, the leader closes its vote. If no answer could win by that, it
// has the block rerun: each voter may then take back its own vote. Until it does, that vote counts as before, so a rerun
// mends a passing fault, and rids a liar of nobody's dissent.

func (book *voteBook) closeVote(j *Job, request *schema.Close) error {
	span := reduce.Block{Start: request.Start, Level: uint8(request.Level)}
	b, _ := j.lookup(span)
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
	}
	book.thaw(j.pageOf(span.Start))
	b, _ = j.lookup(span)
	b.Closing = closing
	book.toReview = append(book.toReview, BlockRef{j, span})
	return nil
}

// mayRecast reports whether a vote is from before the block's rerun, and its worker has yet to answer that.
func mayRecast(b *block, v vote) bool { return max(v.Index, v.Drawn) < b.Closing.GetRerunAt() }
